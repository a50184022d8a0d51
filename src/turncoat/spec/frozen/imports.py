"""An import gives a plug-in the module that Python would, from the frozen folder, or fails and names it."""

import os
import stat
import sys
from contextlib import suppress
from functools import cache, partial
from importlib import machinery
from importlib.machinery import FileFinder, ModuleSpec
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType
from zipimport import zipimporter

from turncoat.spec.errors import PluginError
from turncoat.spec.frozen.index import HUBS, Frozen
from turncoat.spec.frozen.modules import ENDS
from turncoat.spec.frozen.redirection import real_stat
from turncoat.spec.frozen.view import FrozenCopy
from turncoat.spec.seeds import derive
from turncoat.system import sandbox
from turncoat.system.installation import is_installed, libraries_in, own_folders, python_path

LOADERS = (
    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
    (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
)

_entered: dict[str, list[str]] = {}  # the places of this process's plug-ins, by their root


def enter(frozen: Frozen, root: str, place: str) -> str:
    """Put a plug-in's folders on the import path, after Python's own. Returns its package."""
    if place not in (entered := _entered.setdefault(root, [])):
        for other in entered if root else ():
            _refuse_clash(frozen, root, other, place)
        entered.append(place)
        early = [root + folder for folder in frozen.roots(place) if folder not in frozen.late_path]
        given = [each for each in sys.path if each in python_path() and each not in early]
        rest = [each for each in sys.path if each not in (*early, *given)]
        at = next((at for at, each in enumerate(rest) if each.endswith("-packages")), len(rest))
        late = [root + folder for folder in frozen.late_path]
        sys.path[:] = dict.fromkeys([*rest[:at], *early, *given, *rest[at:], *late])
    return _package(root, Path(root + place).parent, *(root + each for each in frozen.roots(place)))


def _refuse_clash(frozen: Frozen, root: str, *places: str) -> None:
    """A model and its loss are in one process, which has one module of a name."""
    files = [Path(file) for place in places for file in frozen.used_by(place) if file not in places]
    folders = {folder for place in places for folder in frozen.roots(place)}
    below = (file.relative_to(each) for file in files for each in folders if file.is_relative_to(each))
    for name in sorted({each.parts[0].partition(".")[0] for each in below}):
        paths = (
            [f"{root}{folder}/{name}{end}" for folder in frozen.roots(it) for end in ENDS] for it in places
        )
        found = {next(filter(_mode, each), "").removeprefix(root) for each in paths} - {""}
        if len(found) > 1:
            both = " and ".join(sorted(found))
            raise PluginError(
                f'A model and its loss share their modules, and {both} are both "{name}". Rename one.'
            )


@cache
def _package(root: str, folder: Path, *roots: str) -> str:
    """By the name under which it can be imported, so that its modules are loaded once. Or by one of ours."""
    for start in reversed(roots):
        parts = Path(os.path.relpath(folder, start)).parts
        if parts and "." not in "".join(parts) and parts[0] not in sys.stdlib_module_names:
            paths = (f"{each}/{parts[0]}{end}" for each in sys.path for end in ENDS)
            if next(filter(_mode, paths), "") in ("", f"{start}/{parts[0]}/__init__.py"):
                return ".".join(parts)
    top = next(each for each in (folder, *folder.parents) if "." in each.name or each == Path(root or "/"))
    sys.meta_path.append(package := _Package(top))
    return ".".join([package.name, *folder.relative_to(top).parts])


class _Package:
    """Finds a folder that cannot be imported by its own name."""

    def __init__(self, folder: Path, name: str = "") -> None:
        self.name, self._folder = name or f"turncoat_folder_{derive(bytes(folder)).hex()[:16]}", folder

    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        if name != self.name:
            return None
        if _mode(first := f"{self._folder}/__init__.py"):
            return spec_from_file_location(name, first)
        spec = ModuleSpec(name, None)
        spec.submodule_search_locations = [str(self._folder)]
        return spec


class _Editable(_Package):
    def __init__(self, view: FrozenCopy, name: str, place: str) -> None:
        super().__init__(Path(view.root + place), name)
        self._view, self._place = view, place

    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        if name == self.name and not _mode(str(self._folder)):
            self._view.refuse(self._place)
        return super().find_spec(name)


def beside_libraries(frozen: Frozen) -> list[str]:
    """The researcher's own entries of folders that must stay readable, since they have libraries too."""
    folders = filter(os.path.isdir, {*map(os.path.dirname, frozen.libraries)})
    entries = {
        f"{folder}/{name}" for folder in folders for name in os.listdir(folder) if name != "__pycache__"
    }
    return sorted(entries.difference(frozen.libraries, *map(libraries_in, {*map(os.path.dirname, entries)})))


def leave_own_folders() -> list[str]:
    """Take the researcher's folders off the import path, which is to have their frozen copies instead."""
    own = [folder for each in own_folders() for folder in each if not is_installed(folder)]
    sys.path[:] = [each for each in sys.path if each not in own]
    return own


def import_from(view: FrozenCopy, unfrozen: list[str]) -> None:
    """For good. A module that only an `unfrozen` folder has is refused, so that it does not look absent."""
    sys.path_hooks.insert(0, partial(_finder_of, view, {*sys.path}))
    after = sys.meta_path.index(machinery.PathFinder) + 1  # and so before the finders of `pip install -e`
    sys.meta_path[after:after] = [_Editable(view, *each) for each in view.frozen.packages.items()]
    view.frozen.searched += unfrozen
    sys.path += [each for each in unfrozen if each not in (*view.frozen.early_path, *view.frozen.late_path)]
    sys.path_importer_cache.clear()


def _finder_of(view: FrozenCopy, installed: set[str], entry: str) -> "_Finder | zipimporter":
    place = (path := os.path.abspath(entry)).removeprefix(view.root) or "/"
    is_readable = place == path and f"{os.path.realpath(path)}/".startswith(view.readable)
    is_librarys = is_readable and not any(each.startswith(f"{place}/") for each in view.frozen.files)
    if entry in installed or is_librarys or place.startswith(f"{HUBS}/"):
        raise ImportError
    if _is_there(view, place):
        return zipimporter(view.root + place)
    return _Finder(view, place, entry)


class _Finder(FileFinder):
    """Of one of the researcher's folders."""

    def __init__(self, view: FrozenCopy, place: str, entry: str) -> None:
        super().__init__(view.root + place, *LOADERS)
        self._view, self._place, self._entry = view, place, entry

    def find_spec(self, fullname: str, target: ModuleType | None = None) -> ModuleSpec | None:
        view, stem = self._view, os.path.join(self._place, fullname.rpartition(".")[2])
        is_library = not {stem, *(stem + end for end in ENDS)}.isdisjoint(view.frozen.libraries)
        if is_library and view.frozen.files.keys().isdisjoint(stem + end for end in ENDS):
            return None
        if not any(_is_there(view, stem + end) for end in ENDS) and view.is_unknown(stem):
            is_guessed = "." in fullname or self._place in view.frozen.searched
            if sandbox.MARK in os.environ and not is_guessed and view.is_unknown(self._place):
                view.refuse(self._place)  # a job cannot ask its author's disk
            if stat.S_ISDIR(_mode(stem)):  # a package without `__init__.py`
                os.makedirs(view.root + stem, exist_ok=True)
                self.invalidate_caches()
        spec = super().find_spec(fullname, target)
        if not (spec or os.path.isabs(self._entry)) and view.frozen.command_folder != view.frozen.folder:
            meant = os.path.normpath(os.path.join(view.frozen.command_folder, self._entry, fullname))
            for file in filter(_mode, (meant + end for end in ENDS)):
                view.refuse(file, "A relative path starts at the spec's folder.")
        return spec


def _is_there(view: FrozenCopy, file: str) -> bool:
    """Whether the copy has that file. Raises if only the researcher has, and names its package."""
    frozen = view.frozen
    with suppress(FileNotFoundError, NotADirectoryError):
        found = real_stat(view.root + file, follow_symlinks=False)
        is_held = file in frozen.files or file in view.loaded
        if is_held or stat.S_ISLNK(found.st_mode) or not view.is_as_put(file):
            return stat.S_ISREG(_mode(view.root + file))

    def exists(place: str) -> bool:
        return place in frozen.others or (view.is_unknown(place) and stat.S_ISREG(_mode(place)))

    if exists(file):
        while (up := os.path.dirname(file)) not in (file, frozen.folder) and exists(f"{up}/__init__.py"):
            file = up
        view.refuse(file)
    return False


def _mode(path: str) -> int:
    """0 if nothing is there."""
    with suppress(OSError, ValueError):
        return real_stat(path).st_mode
    return 0
