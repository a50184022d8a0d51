"""Finds what a frozen folder is to hold, and what lies beside that. No plug-in runs for it."""

import os
import re
import tomllib
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from turncoat.spec.errors import SpecError
from turncoat.spec.frozen.index import Frozen
from turncoat.spec.frozen.modules import imported_by
from turncoat.spec.load import NOT_TOML, check_path
from turncoat.spec.schema import Spec
from turncoat.system.installation import libraries_in, own_folders, renamed_packages

MAX_FILES, MAX_BYTES = 2000, 2 << 30
MAX_LISTED = 2000  # files and folders beside them
MAX_IN_RUNS = 10_000  # and in the folders of runs among those, if a plug-in may list them
LISTS = re.compile(rb"\b([ir]?glob|listdir|scandir|iterdir|f?walk)\(")
ASKS_FOR_HOME = re.compile(rb"expanduser|\bhome\(|\bHOME\b|~/")
OF_RUNS, OF_A_DRAFT = ("bundle/manifest.json", "planned.json"), ".bundle.partial"
MARKS = (*OF_RUNS, OF_A_DRAFT, "cluster.toml", "machine.json")  # of Turncoat's own folders
IN_RUNS = ("bundle", "machines", "scratch", "keys", "node")
OF_TOOLS = ("__pycache__", ".git", ".hg", ".svn", ".ipynb_checkpoints", ".tox", ".cache", ".ssh")
CACHES = (".cache", ".ipynb_checkpoints")  # of those, the ones that may have the researcher's data
WITH_KEYS = ("manifest.json", "planned.json", "submission.json", "keys", "machines", "node", "admin.token")


def survey(base: Path, plugins: Iterable[str], named: Iterable[str], data: Iterable[str] = ()) -> Frozen:
    """Without any hash. `data` is for a job, as `carried_paths` gives it."""
    frozen = Frozen(folder=str(base.resolve()), is_ordered=True)
    with suppress(FileNotFoundError):
        frozen.command_folder = str(Path.cwd())
    for name in named:
        check_path("files", name)
        place = frozen.place_of(name)
        if os.path.isdir(place):
            inside = Frozen(folder=place)
            _list(inside, [place], 2 * MAX_FILES)
            if "unlisted" in inside.folders.values():
                raise SpecError(
                    "files", f"accepts at most {MAX_FILES:,} files, and all of {place} cannot be listed."
                )
            frozen.folders |= {
                it: kind for it, kind in inside.folders.items() if frozen.folders.get(it) != "listed"
            }
            frozen.shut += inside.shut
            frozen.named[name] = [each for each in inside.others if not is_secret(each)]
        elif not os.path.isfile(place) or not os.access(place, os.R_OK):
            raise SpecError("files", f"{place} is no file or folder that can be read.")
        elif is_secret(place):
            raise SpecError("files", f"accepts no spec, manifest or key, which {place} is or may hold.")
        else:
            frozen.named[name] = [place]
    frozen.early_path, frozen.late_path = own_folders()
    frozen.plugins = {file: os.path.normpath(os.path.join(frozen.folder, file)) for file in plugins}
    far = {*frozen.early_path, *frozen.late_path} - {
        frozen.folder,
        *map(os.path.dirname, frozen.plugins.values()),
    }
    frozen.libraries = [each for folder in sorted(far) for each in libraries_in(folder)]
    frozen.packages = renamed_packages()
    for place in frozen.plugins.values():
        frozen.imported[place] = imported_by([place], frozen.roots(place), added := set[str](), frozen)
        frozen.searched = sorted(added.union(frozen.searched, frozen.roots(place)))
    _list(frozen, [*map(os.path.dirname, frozen.imported), frozen.folder], MAX_LISTED)
    modules = set[str]().union(*frozen.imported.values())
    beside = {os.path.dirname(each) for each in (*modules, *map(os.path.realpath, filter(_is_link, modules)))}
    _list(frozen, [each for each in sorted(beside) if frozen.folders.get(each) != "listed"], MAX_LISTED // 4)
    frozen.data = {it: frozen.place_of(it) for it in data}
    around = {*frozen.data.values(), *map(os.path.dirname, frozen.data.values())}
    unlisted = (each for each in sorted(around) if frozen.folders.get(each) != "listed")
    _list(frozen, [each for each in unlisted if os.path.isdir(each) and not _is_ours(each)], MAX_LISTED)
    _list_runs(frozen, MAX_IN_RUNS * _any_has(modules, LISTS))
    frozen.home = os.path.expanduser("~") if _any_has(modules, ASKS_FOR_HOME) else ""
    for above in Path(frozen.folder).parents:  # where Git seeks its repository
        if os.path.isdir(git := str(above / ".git")) and git not in frozen.folders:
            frozen.folders[git], frozen.shut = "left out", [*frozen.shut, git]
    _follow_links(frozen)
    frozen.caches = sorted({*filter(_is_cache, frozen.shut)})
    known = sorted({*frozen.others}.union(*frozen.named.values(), modules))
    known = sorted({*known}.union(*map(frozen.ways_to, known)))
    frozen.programs = [each for each in known if os.access(each, os.X_OK)]
    keep_dates(frozen, [*known, *(it for it in frozen.folders if not it.endswith("/__pycache__"))])
    frozen.secrets = [*filter(is_secret, frozen.others)]
    return frozen


def keep_dates(frozen: Frozen, places: Iterable[str]) -> None:
    for each in places:
        with suppress(OSError):
            found = os.stat(each)
            frozen.dates.setdefault(each, found.st_mtime_ns)
            frozen.change_dates.setdefault(each, found.st_ctime_ns)


def keep_links(frozen: Frozen, places: set[str]) -> None:
    frozen.targets |= {each: os.path.realpath(each) for each in sorted(places) if _is_link(each)}
    ways = {way for each in frozen.targets for way in frozen.ways_to(each)}
    frozen.targets |= {each: os.path.realpath(each) for each in sorted(ways) if _is_link(each)}
    frozen.absolute = [it for it in filter(_is_link, frozen.targets) if Path(it).readlink().is_absolute()]


def carried_paths(specs: Iterable[Spec]) -> list[str]:
    """Each `data.path` that is for a plug-in, and travels with a submission."""
    paths = {str(spec.data.settings.get("path", "/")) for spec in specs if spec.data.file}
    return sorted(each for each in paths if not os.path.isabs(each))


def check_limits(places: Iterable[str | Path]) -> None:
    sizes = {place: os.path.getsize(place) for place in places}
    if len(sizes) > MAX_FILES or sum(sizes.values()) > MAX_BYTES:
        largest = max(sizes, key=lambda each: sizes[each])
        found = f"{len(sizes):,} and {sum(sizes.values()) >> 20:,} MiB. The largest is {largest}"
        limits = f"{MAX_FILES:,} files and {MAX_BYTES >> 30} GiB"
        raise SpecError("files", f"a run holds at most {limits} for its plug-ins, and these are {found}.")


def is_secret(place: str) -> bool:
    """Whether it may give a key away, `audit.key` above all."""
    path = Path(os.path.realpath(place))
    if path.suffix == ".toml":
        with suppress(OSError, *NOT_TOML):
            keys = {key.lower() for key in tomllib.loads(path.read_text("utf-8-sig"))}
            return {"workers", "steps"} <= keys or bool({"audit", "sweep"} & keys)
    steps = (each for each in (path, *path.parents) if each.name in WITH_KEYS)
    return path.suffix == ".secret" or any(
        each.parent.name == "bundle" or _is_ours(str(each.parent)) for each in steps
    )


def _is_ours(folder: str, marks: Iterable[str] = MARKS) -> bool:
    return any(os.access(f"{folder}/{mark}", os.F_OK) for mark in marks)


def _is_link(place: str) -> bool:
    with suppress(UnicodeError):
        return os.path.islink(place) and bool(os.path.realpath(place).encode())
    return False


def _any_has(modules: Iterable[str], words: re.Pattern[bytes]) -> bool:
    with suppress(OSError):  # loading it will tell
        return any(words.search(Path(each).read_bytes()) for each in modules)
    return False


def _list_runs(frozen: Frozen, room: int) -> None:
    """Their results and what the researcher has put there. A look into one that has no room is refused."""
    limit = len(frozen.others) + len(frozen.folders) + room
    frozen.shut = [each for each in frozen.shut if frozen.folders[each] == "left out"]
    while runs := [each for each in frozen.shut if _is_ours(each, OF_RUNS) and not _is_loop(Path(each))]:
        frozen.runs += runs
        frozen.shut = sorted({*frozen.shut}.difference(runs))
        frozen.folders |= dict.fromkeys(runs, "unlisted")
        _list(frozen, runs, max(0, limit - len(frozen.others) - len(frozen.folders)))


def _follow_links(frozen: Frozen) -> None:
    """What lies behind one is known by its real place too."""
    places = {*frozen.others, *frozen.folders}.union(*frozen.named.values(), *frozen.imported.values())
    places |= {str(above) for each in {*map(os.path.dirname, places)} for above in Path(each, "_").parents}
    keep_links(frozen, places)
    frozen.others |= {way: size for each, size in frozen.others.items() for way in frozen.ways_to(each)}
    for each, kind in [*frozen.folders.items()]:
        for real in sorted(frozen.ways_to(each).difference(frozen.folders)):
            frozen.folders[real] = kind
            frozen.shut += [real] * (each in frozen.shut)
            frozen.runs += [real] * (each in frozen.runs)


def _list(frozen: Frozen, roots: list[str], room: int) -> None:
    """The nearest first, and each folder whole or not at all."""
    waiting = deque(dict.fromkeys(roots))
    while waiting:
        folder = waiting.popleft()
        frozen.folders.setdefault(folder, "unlisted")
        with suppress(OSError):
            entries = sorted(os.scandir(folder), key=lambda entry: entry.name) if room else []
            if any(entry.path in frozen.libraries for entry in entries):  # which are read where they lie
                continue
            if not room or len(entries) > room:
                continue
            room -= len(entries)
            frozen.folders[folder] = "listed"
            for entry in entries:
                with suppress(OSError, UnicodeError):
                    entry.path.encode()
                    if entry.is_file():
                        frozen.others[entry.path] = entry.stat().st_size
                    elif entry.is_dir() and entry.path not in roots:
                        frozen.links += [entry.path] * entry.is_symlink()
                        if not (_is_left_out(entry) or (entry.name in IN_RUNS and folder in frozen.runs)):
                            waiting.append(entry.path)
                        elif entry.path not in frozen.folders:
                            frozen.folders[entry.path] = "left out"
                            frozen.shut += [] if _is_passing(entry) else [entry.path]


def _is_left_out(folder: os.DirEntry[str]) -> bool:
    is_a_tools = any(os.access(f"{folder.path}/{mark}", os.F_OK) for mark in ("pyvenv.cfg", "CACHEDIR.TAG"))
    return folder.name in OF_TOOLS or _is_loop(Path(folder)) or is_a_tools or _is_ours(folder.path)


def _is_cache(folder: str) -> bool:
    """Of one that is left out."""
    name = os.path.basename(folder)
    is_tagged = os.path.exists(f"{folder}/CACHEDIR.TAG") and not os.path.exists(f"{folder}/pyvenv.cfg")
    return name in CACHES or (is_tagged and not name.startswith("."))


def _is_loop(folder: Path) -> bool:
    return folder.is_symlink() and folder.parent.resolve().is_relative_to(folder.resolve())


def _is_passing(folder: os.DirEntry[str]) -> bool:
    """Whether it is there only because something is being run, as this very run is."""
    return folder.name == "__pycache__" or _is_ours(folder.path, [OF_A_DRAFT])
