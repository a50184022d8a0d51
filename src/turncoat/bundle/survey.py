"""Finds what a frozen folder is to hold, and what lies beside that. No plug-in runs for it."""

import os
import tomllib
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from turncoat.spec.errors import SpecError
from turncoat.spec.frozen.index import Frozen
from turncoat.spec.frozen.modules import imported_by
from turncoat.spec.load import NOT_TOML, check_path
from turncoat.system.installation import libraries_in, own_folders, renamed_packages

MAX_FILES, MAX_BYTES = 2000, 2 << 30
MAX_LISTED = 2000  # files and folders beside them
MARKS = (
    "bundle/manifest.json",
    ".bundle.partial",
    "cluster.toml",
    "machine.json",
    "planned.json",
)  # of Turncoat's own folders
OF_TOOLS = ("__pycache__", ".git", ".hg", ".svn", ".ipynb_checkpoints", ".tox", ".cache", ".ssh")
WITH_KEYS = ("manifest.json", "planned.json", "submission.json", "keys", "machines", "node", "admin.token")


def survey(base: Path, plugins: Iterable[str], named: Iterable[str]) -> Frozen:
    """Without any hash."""
    frozen = Frozen(folder=str(base.resolve()))
    with suppress(FileNotFoundError):
        frozen.command_folder = str(Path.cwd())
    for name in named:
        check_path("files", name)
        place = os.path.normpath(os.path.join(frozen.folder, os.path.expanduser(name)))
        if os.path.isdir(place):
            inside = Frozen(folder=place)
            _list(inside, [place], 2 * MAX_FILES)
            if "unlisted" in inside.folders.values():
                raise SpecError(
                    "files", f"accepts at most {MAX_FILES:,} files, and all of {place} cannot be listed."
                )
            frozen.folders |= inside.folders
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
    beside = {os.path.dirname(module) for each in frozen.imported.values() for module in each}
    _list(frozen, [each for each in sorted(beside) if frozen.folders.get(each) != "listed"], MAX_LISTED // 4)
    known = sorted({*frozen.others}.union(*frozen.named.values()))
    frozen.programs = [each for each in known if os.access(each, os.X_OK)]
    for each in known:
        with suppress(OSError):
            frozen.dates[each] = os.stat(each).st_mtime_ns
    frozen.secrets = [*filter(is_secret, frozen.others)]
    return frozen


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


def _is_ours(folder: str) -> bool:
    return any(os.access(f"{folder}/{mark}", os.F_OK) for mark in MARKS)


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
                        if _is_left_out(entry):
                            frozen.folders.setdefault(entry.path, "left out")
                        else:
                            waiting.append(entry.path)


def _is_left_out(folder: os.DirEntry[str]) -> bool:
    is_loop = folder.is_symlink() and Path(folder).parent.resolve().is_relative_to(Path(folder).resolve())
    is_a_tools = any(os.access(f"{folder.path}/{mark}", os.F_OK) for mark in ("pyvenv.cfg", "CACHEDIR.TAG"))
    return folder.name in OF_TOOLS or is_loop or is_a_tools or _is_ours(folder.path)
