"""What a frozen folder holds, and how it is stored.

Files are known by their places, which are their absolute paths where they were taken. The stored folder has
each under its hash, and so is its index named. A process that has no manifest can thus check every byte.
"""

import errno
import hashlib
import os
import shutil
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal

import msgspec
from blake3 import blake3
from msgspec import Struct

FOLDER = "frozen"  # in a bundle
WATCH_VARIABLE, WATCH_FILE = "TURNCOAT_WATCH", "watch.json"
LOADER_FILE = "loader"  # beside that: the root of the latest data plug-in's copy
HUBS = "/hubs"  # the place of their caches, each in a folder named for its variable
MAX_SHARED_BYTES = 1 << 20  # of a file that one plug-in gets because another has read it
ADVICE = "to the spec's `files`"

# A folder's entries are all known, or too many, or nothing for a plug-in: a run's, say, or Git's.
Listing = Literal["listed", "unlisted", "left out"]

# A check's way to call a data plug-in, which may write files for the others.
around_data: list[Callable[[Callable[[], Any]], Any]] = []


class Frozen(Struct, kw_only=True):
    folder: str  # the spec's
    command_folder: str = ""
    home: str = ""  # the researcher's, if a plug-in may name files from there
    early_path: list[str] = []  # the researcher's folders on the import path, before the libraries
    late_path: list[str] = []  # and after them
    libraries: list[str] = []  # the entries of those folders that are installed, and so are not frozen
    packages: dict[str, str] = {}  # by name, the folders of editable ones that are named otherwise
    searched: list[str] = []  # all folders in which their imports were sought
    plugins: dict[str, str] = {}  # their places, by the names that the spec gives them
    files: dict[str, str] = {}  # their hashes
    data: dict[str, str] = {}  # the place of what a submission carries for a data plug-in's `path`
    named: dict[str, list[str]] = {}  # by each entry of the spec's `files`
    imported: dict[str, list[str]] = {}  # by each plug-in's place
    seen: dict[str, list[str]] = {}  # likewise: what a check saw it read
    listed: dict[str, list[str]] = {}  # likewise: the folders that it saw it list
    sought: dict[str, list[str]] = {}  # and the paths that it saw it ask for
    unopened: list[str] = []  # those of a submission's that the preparation of this job did not read
    others: dict[str, int] = {}  # the sizes of the files beside them, and of any that a check saw them find
    dates: dict[str, int] = {}  # `st_mtime_ns` of each file and folder. Up to 0.6.0 a file's was 0
    change_dates: dict[str, int] = {}  # and `st_ctime_ns`
    folders: dict[str, Listing] = {}
    programs: list[str] = []  # the files that can be executed
    secrets: list[str] = []  # the others that can never be held
    links: list[str] = []  # the folders that are symbolic links, which the copy's are not
    targets: dict[str, str] = {}  # where each link led, to a file or a folder
    absolute: list[str] = []  # the links whose text is an absolute path
    shut: list[str] = []  # the folders that are left out, but are found among their parents' entries
    caches: list[str] = []  # those of them that may have the researcher's data
    runs: list[str] = []  # the folders of runs and sweeps
    is_ordered: bool = False  # whether plug-ins get each listing sorted, which 0.6.0 did not do
    absent: list[str] = []  # what a check saw them seek in vain
    written: list[str] = []  # and write by an absolute path
    outputs: list[str] = []  # the spec's, and the folders that a check saw them make
    uncompared: list[str] = []  # the listed folders whose entries are no part of the run's identity
    unmade: list[str] = []  # up to 0.7.0: what those that write nothing name elsewhere, and was not there
    env: dict[str, str | None] | None = None  # the spec's, with the values. None up to 0.7.0: they got all
    passed: list[str] = []  # the spec's `secrets`
    withheld: list[str] | None = None  # the names of all variables of a job's author
    variables: dict[str, str] = {}  # the hashes of `env`, or up to 0.7.0 of those that plug-ins name
    asked: dict[str, list[str]] = {}  # by each plug-in's place, those of them that count without being named
    values: dict[str, str | None] = {}  # up to 0.7.0, for replays: unset ones, and paths of held files
    versions: dict[str, dict[str, str]] = {}  # by each plug-in's place, those of the libraries it imports
    is_checked: bool = False  # whether a submission has these from its author's disk

    def roots(self, place: str) -> list[str]:
        """Where that plug-in's imports are sought, in order."""
        return [os.path.dirname(place), self.folder, *self.early_path, *self.late_path]

    def is_beside(self, place: str) -> bool:
        return self.folders.get(os.path.dirname(place)) == "listed"

    def is_output(self, place: str) -> bool:
        return any(f"{place}/".startswith(f"{each.rstrip('/')}/") for each in self.outputs)

    def outputs_among(self, written: dict[str, str]) -> list[tuple[str, str]]:
        """Of files by their places. Each comes with its name in a job's results."""
        kept = sorted(filter(self.is_output, written))
        return [(place.removeprefix(f"{self.folder}/").lstrip("/"), written[place]) for place in kept]

    def place_of(self, name: str) -> str:
        """Of a path as the spec would name it."""
        return os.path.normpath(os.path.join(self.folder, os.path.expanduser(name)))

    def real(self, place: str) -> str:
        """Through all links."""
        for link in (place, *map(str, Path(place).parents)) if self.targets else ():
            if link in self.targets:
                return os.path.normpath(self.targets[link] + place.removeprefix(link))
        return place

    def ways_to(self, place: str) -> set[str]:
        """What resolving it, or any folder above it, makes of that place."""
        ways, link = set(), place
        while link and self.targets:
            if link in self.targets:
                ways.add(os.path.normpath(self.targets[link] + place.removeprefix(link)))
            link = link.rpartition("/")[0]
        return ways

    def other_places(self) -> dict[str, str]:
        """By which a plug-in may ask for a held file too: behind its links, or from this user's home."""
        places = {way: each for each in self.files for way in self.ways_to(each)}
        places |= {new: places.get(old, old) for new, old in self._at_home([*self.files, *places]).items()}
        return {other: each for other, each in places.items() if other not in self.files}

    def answer_at_home(self) -> None:
        """What is known of the researcher's home folder then holds for this user's."""
        tables: list[dict[str, Any]] = [
            self.others,
            self.folders,
            self.dates,
            self.change_dates,
            self.targets,
        ]
        known = {*self.files, *self.others, *(it for it, kind in self.folders.items() if kind == "listed")}
        for table in tables:
            table |= {new: table[old] for new, old in self._at_home(table).items() if new not in known}
        lists = self.absent, self.written, self.unmade, self.programs, self.absolute, self.shut, self.caches
        for places in (*lists, self.outputs):
            places += [new for new in self._at_home(places) if new not in known]

    def _at_home(self, places: Iterable[str]) -> dict[str, str]:
        """Those in the researcher's home folder, by their places in this user's."""
        home = os.path.expanduser("~")
        if self.home in ("", home) or not os.path.isabs(home):
            return {}
        inside = (each for each in places if f"{each}/".startswith(f"{self.home}/"))
        moved = {os.path.normpath(os.path.join(home, os.path.relpath(it, self.home))): it for it in inside}
        return {new: old for new, old in moved.items() if not f"{self.folder}/".startswith(f"{new}/")}

    def link_text(self, place: str) -> str | None:
        """It names the last target of a chain."""
        if not (target := self.targets.get(place)) or place in self.absolute:
            return target
        return os.path.relpath(target, self.real(os.path.dirname(place)))

    def entries(self, folder: str) -> list[str] | None:
        """The researcher's own, so no run, spec or tool's folder. None if they are unknown."""
        if self.folders.get(folder) != "listed":
            return None
        folders = {each for each, kind in self.folders.items() if kind != "left out"}
        places = folders.union(self.others, *self.named.values()).difference(self.runs, self.secrets)
        return sorted(name for above, name in map(os.path.split, places) if above == folder and name)

    def answer(self, place: str) -> str | None:
        """To the question what lies there. None if that is unknown."""
        if text := self.link_text(place):
            return f"link to {os.path.basename(text)}"
        if place in self.others or any(place in each for each in self.named.values()):
            return "file"
        if place in self.folders:
            return "folder"
        kinds = (self.folders.get(str(each)) for each in Path(place).parents)
        return "absent" if place in self.absent or next(filter(None, kinds), "") == "listed" else None

    def used_by(self, place: str) -> set[str]:
        return {*self.imported.get(place, ()), *self.seen.get(place, ())}

    def keep_for(self, place: str) -> None:
        """Each process has a copy, so one of a defense or an attack goes without the model's weights."""
        for each in self.files.keys() - self.used_by(place).union(*self.named.values()):
            if each.startswith(f"{HUBS}/") or self.others.get(each, 0) > MAX_SHARED_BYTES:
                del self.files[each]

    def shown(self, place: str) -> str:
        """As the spec would name it."""
        is_near = Path(place).is_relative_to(Path(self.folder).parent)
        return os.path.relpath(place, self.folder) if is_near else place


class Watch(Struct, kw_only=True):
    """What a check gives the processes of its plug-ins. Each leaves its folder and its notes beside this."""

    frozen: Frozen  # whose plug-ins are named by their paths here
    store: str = ""  # a submission's. Otherwise the files are still at their places
    offered: list[str] = []  # the others that a plug-in gets for the asking
    scratch: str = ""  # a job's own, since jobs share the temporary folders
    readable: list[str] = []  # by Turncoat's own code in a model's process
    caches: list[str] = []  # of a node's hubs, to which a job has links
    loaded: dict[str, str] = {}  # by place, a copy of each file that the last `load` has written
    shadow: str = ""  # where a data plug-in's changes go, if it works in the researcher's folder
    is_for_job: bool = False


def hub_caches() -> dict[str, Path]:
    """By the variable that moves each."""
    of_old = _named("HUGGINGFACE_HUB_CACHE", hugging_face_home() / "hub")
    of_torch = _named("TORCH_HOME", _named("XDG_CACHE_HOME", "~/.cache") / "torch")
    return {"HF_HUB_CACHE": _named("HF_HUB_CACHE", of_old), "TORCH_HOME": of_torch}


def in_hubs_cache(place: str) -> Path | None:
    """Where this computer has it, if it is a hub's."""
    for name, cache in hub_caches().items():
        if place.startswith(f"{HUBS}/{name}/"):
            return cache / Path(place).relative_to(f"{HUBS}/{name}")
    return None


def hugging_face_home() -> Path:
    return _named("HF_HOME", _named("XDG_CACHE_HOME", "~/.cache") / "huggingface")


def _named(variable: str, usual: str | Path) -> Path:
    return Path(os.path.expanduser(os.environ.get(variable) or usual)).absolute()


def digest_of(path: str | Path) -> str | None:
    """None if it cannot be read."""
    with suppress(OSError), open(path, "rb") as file:  # a map would end us if an editor cut the file short
        return hashlib.file_digest(file, blake3).hexdigest()  # type: ignore[type-var]
    return None


def rotten(path: str | Path) -> OSError:
    return OSError(errno.EIO, f"{path} is not what the run began with")


def store_file(source: Path, store: Path) -> str:
    copy = shutil.copyfile(source, store / "new")
    if not (digest := digest_of(copy)):
        raise rotten(copy)
    copy.rename(store / digest)
    return digest


def encode_index(frozen: Frozen) -> tuple[str, bytes]:
    """The name of its file, and the contents."""
    data = msgspec.json.encode(frozen, order="sorted")
    return f"{blake3(data).hexdigest()}.json", data


def read_index(store: Path) -> Frozen | None:
    """None if there is no such folder. Raises OSError if it is damaged."""
    try:
        names = os.listdir(store)
    except (FileNotFoundError, NotADirectoryError):
        return None
    for name in names:
        if (
            name.endswith(".json")
            and f"{blake3(data := (store / name).read_bytes()).hexdigest()}.json" == name
        ):
            return msgspec.json.decode(data, type=Frozen)
    raise rotten(store)
