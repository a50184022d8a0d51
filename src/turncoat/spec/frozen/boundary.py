"""Binds a process, for good, to the frozen folder of the plug-in that it is about to run.

Afterwards it reads only its own copy of that folder, the installation and a temporary folder. So it has no
key, manifest or spec, and Landlock also keeps it from the memory of every process outside.

Only a process that makes a run's steps may change other files. In any other, such as a check's or a replay's,
Landlock refuses every change outside Turncoat's own folders, and a *shadow* folder takes them instead.
"""

import os
import sys
import tempfile
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from turncoat.spec.errors import PluginError
from turncoat.spec.frozen.carried import add_data
from turncoat.spec.frozen.diversion import divert_changes, enter_new_folders
from turncoat.spec.frozen.imports import beside_libraries, enter, import_from, leave_own_folders
from turncoat.spec.frozen.index import (
    FOLDER,
    HUBS,
    LOADER_FILE,
    WATCH_FILE,
    WATCH_VARIABLE,
    Frozen,
    Watch,
    hub_caches,
    hugging_face_home,
    read_index,
)
from turncoat.spec.frozen.pinned import Pinned
from turncoat.spec.frozen.redirection import real_path, redirect_reads, show_links
from turncoat.spec.frozen.view import FrozenCopy
from turncoat.system import sandbox
from turncoat.system.file_calls import FileCalls, Shadow
from turncoat.system.files import PARTIAL_SUFFIX
from turncoat.system.installation import (
    HARMLESS_DEVICES,
    compilers_caches,
    gpu_files,
    installation,
    secrets_folders,
)
from turncoat.system.plugin_process import OURS, give_to_plugins, keep_positions_apart
from turncoat.system.scratch import DYING_S, lock, new_scratch, temporary_root, tidy

PLUGINS = "plugins"  # in a bundle, with a folder for each table
SCRATCH = "scratch"  # in a run's folder
STEPS_VARIABLE, RUN_VARIABLE = "TURNCOAT_MAKES_STEPS_OF", "TURNCOAT_RUN_FOLDER"
NO_FILES = ("/proc", "/dev/tty", "/dev/pts", "/dev/ptmx")  # what is written there is not stored

# Turncoat's own code in a model's process reads the bundle. What a data plug-in reads ends up in its arrays.
Role = Literal["model", "data", "other"]


class Source(NamedTuple):
    file: str
    text: bytes
    enter: Callable[[], str] = str  # makes its modules importable, and returns its package


_sources: dict[Path, Source] = {}
_view: FrozenCopy | None = None
_unpinned: list[str] = []  # why reads were refused in a job of 0.5.0


def _is_ours() -> bool:
    """A researcher's own process only gets a plug-in's modules on its import path."""
    return OURS in os.environ


def making_steps(bundle: Path, run: Path) -> None:
    """This process and those that it starts make the calls of that bundle's run for the first time."""
    os.environ.update({STEPS_VARIABLE: str(bundle.resolve()), RUN_VARIABLE: str(run.resolve())})


def _makes_steps(bundle: Path) -> bool:
    return os.environ.get(STEPS_VARIABLE) == str(bundle.resolve())


def _is_replay(bundle: Path) -> bool:
    return not (_makes_steps(bundle) or sandbox.MARK in os.environ or bundle.name.endswith(PARTIAL_SUFFIX))


def is_in_draft(plugin: Path) -> bool:
    """Whether it lies in a bundle that is being built."""
    return plugin.match(f"*{PARTIAL_SUFFIX}/{PLUGINS}/*/*")


def may_poison(plugin: Path) -> bool:
    """Of one in a bundle. That call is made as the bundle is built, and is the run's own, not a check's."""
    return plugin.parent.name.startswith("attack.")


def source_of(path: Path) -> Source:
    """Binds this process first. A run's plug-in is read once, so no later fault of a disk can touch it."""
    bind(path := path.absolute())
    if source := _sources.get(path):
        return source
    file = str(path.parent.resolve() / path.name)
    if path.parent.parent.name == PLUGINS:
        return Source(file, _read(path))
    return Source(file, _read(path), partial(enter, Frozen(folder=os.path.dirname(file)), "", file))


def bind(path: Path, role: Role = "model", is_ordered: bool = True) -> None:
    """Call it before the plug-in's first line. Raises OSError if the run's files have rotted here.

    `is_ordered` is for a data plug-in on the researcher's own disk, which has no index to say so.
    """
    if (path := path.absolute()) in _sources:
        return
    give_to_plugins()  # which notes the surroundings as they are now
    bundle = _bundle_of(path)
    if watch := _watch_of(path):
        if role == "data" and not watch.is_for_job:  # its files and caches may be of any size
            place = watch.frozen.plugins[str(path)]
            _sources[path] = Source(place, _read(path), partial(enter, watch.frozen, "", place))
            _work_in(watch.frozen.folder)
            if _is_ours():
                shadow = (
                    _shadow([], _downloads(), watch.frozen.folder, watch.shadow) if watch.shadow else None
                )
                _divert(shadow, is_replay=False, is_ordered=is_ordered)
        else:
            also = watch.caches + watch.readable * (role == "model")
            _bind_to(_view_in_check(watch, path, role), path, bundle, role, also)
    elif bundle and (frozen := read_index(bundle / FOLDER)):
        frozen.plugins = {str(bundle / name): place for name, place in frozen.plugins.items()}
        if role == "other":
            frozen.keep_for(frozen.plugins[str(path)])
        _bind_to(FrozenCopy(frozen, _root_beside(bundle, path), bundle / FOLDER), path, bundle, role)
    elif bundle and _is_ours() and role != "data":
        _bind_to_pins(path, bundle, role)


def bind_with_data(path: Path, name: str, source: Path) -> Path:
    """Where a data plug-in is to find `source`, which the spec calls `name`. A job's is bound by this."""
    watch = _watch_of(path := path.absolute())
    if not (watch and name in watch.frozen.data and _is_ours()):
        return source
    give_to_plugins()
    add_data(watch, place := watch.frozen.data[name], source)
    (view := _view_in_check(watch, path, "data")).note_carried(place)
    _bind_to(view, path, _bundle_of(path), "data")
    return Path(view.root + place)


def _bundle_of(plugin: Path) -> Path | None:
    return plugin.parents[2] if plugin.parent.parent.name == PLUGINS else None


def _watch_of(path: Path) -> Watch | None:
    with suppress(KeyError, FileNotFoundError):
        watch = msgspec.json.decode(Path(os.environ[WATCH_VARIABLE], WATCH_FILE).read_bytes(), type=Watch)
        return watch if str(path) in watch.frozen.plugins else None
    return None


def _view_in_check(watch: Watch, path: Path, role: Role) -> FrozenCopy:
    lock(folder := Path(os.environ[WATCH_VARIABLE]))
    root = new_scratch(Path(watch.scratch))[0] if watch.scratch else Path(tempfile.mkdtemp(dir=folder))
    store = Path(watch.store) if watch.store else None
    view = FrozenCopy(watch.frozen, root, store, watch.offered, watch.loaded)
    if role == "data":
        (folder / LOADER_FILE).write_bytes(os.fsencode(view.root))
    view.notes = folder / f"{root.name}.notes"
    view.notes.write_bytes(msgspec.json.Encoder().encode_lines([view.root, watch.frozen.plugins[str(path)]]))
    return view


def _root_beside(bundle: Path, path: Path) -> Path:
    """What a plug-in writes as steps are made stays with the run. Jobs share the temporary folders."""
    if _is_ours() and (_makes_steps(bundle) or sandbox.MARK in os.environ):
        with suppress(OSError):
            return new_scratch(_runs_folder(bundle)[0] / SCRATCH, f"{path.parent.name}-")[0]
    return new_scratch(temporary_root())[0]


def _bind_to(view: FrozenCopy, path: Path, bundle: Path | None, role: Role, also: Iterable[str] = ()) -> None:
    global _view
    if _view:
        raise RuntimeError(f"{path} cannot be loaded in a process that is bound to another plug-in")
    frozen = view.frozen
    for name, place in frozen.plugins.items():
        if name == str(path) or (role == "model" and _is_ours()):  # which shares its process with the loss
            text = Path(view.root + place).read_bytes()
            _sources[Path(name)] = Source(view.root + place, text, partial(enter, frozen, view.root, place))
    if not _is_ours():
        return
    _view, unfrozen, caches = view, leave_own_folders(), [*hub_caches().values()]
    _work_in(view.root + frozen.folder)
    for name in hub_caches():
        if os.path.isdir(held := f"{view.root}{HUBS}/{name}"):
            os.environ.update({name: held} | ({"HF_HUB_OFFLINE": "1"} if name.startswith("HF") else {}))
    is_check = view.notes is not None or bundle is None
    is_replay = not is_check and bundle is not None and _is_replay(bundle)
    readable: tuple[str, ...] = ("/",)
    if role != "data":
        needed: list[str | Path] = [*view.sources(), *also, *_bundle_files(bundle, role)]
        needed += [hugging_face_home(), *(caches if is_check else ())]
        stores = [hugging_face_home() / "datasets", *(() if is_check else caches)]
        readable = _shut_in(
            needed, [frozen.folder, *_runs_folder(bundle), *stores, *beside_libraries(frozen)]
        )
    shadow = None
    if not (sandbox.MARK in os.environ or (bundle and _makes_steps(bundle))):  # a job has its own sandbox
        drafts = []
        if bundle and is_in_draft(path):
            drafts = [bundle] if role == "model" else [sandbox.ROOT] if may_poison(path) else []
        shadow = _shadow([Path(view.root).parent, *drafts], _downloads() if is_check else [], frozen.folder)
    if not view.watch(readable, is_replay, shadow).is_watching and shadow:
        divert_changes(shadow)
    if role == "model":  # a check's links lead to the researcher's files
        keep_positions_apart((f"{view.root}/", *map(real_path, view.sources()[1:]), str(_temporary_folder())))
    import_from(view, unfrozen)
    sys.addaudithook(view.audit)
    redirect_reads(view.redirect)
    if frozen.is_ordered:
        show_links(view.link_text, view.redirect)


def _work_in(folder: str) -> None:
    if _is_ours():
        sys.dont_write_bytecode = True
        os.chdir(folder)


def _bind_to_pins(path: Path, bundle: Path, role: Role) -> None:
    """For a run of an earlier release."""
    is_first, pinned = not _sources, Pinned(bundle)
    _sources[path] = Source(str(path), path.read_bytes())
    if role == "other":
        _shut_in(["/", bundle / PLUGINS, *pinned.folders], _runs_folder(bundle))
    if is_first and _is_replay(bundle):
        _divert(_shadow(), is_replay=True)
    if is_first and sandbox.MARK in os.environ and _makes_steps(bundle):
        pinned.refuse_others([*installation(), _temporary_folder(), *_runs_folder(bundle)], _unpinned)
    if is_first:
        redirect_reads(pinned.redirect)


def _runs_folder(bundle: Path | None) -> list[Path]:
    """A host's copy of a bundle lies deep in that of a `run`."""
    return [Path(os.environ[RUN_VARIABLE]) if _makes_steps(bundle) else bundle.parent] if bundle else []


def _bundle_files(bundle: Path | None, role: Role) -> list[Path]:
    """Those of a job's scorer are links."""
    folders = (
        [bundle] if bundle and role == "model" else [bundle / PLUGINS, bundle / FOLDER] if bundle else []
    )
    return [*folders, *(each for folder in folders for each in folder.rglob("*") if each.is_symlink())]


def _shut_in(needed: Iterable[str | Path], hidden: Iterable[str | Path]) -> tuple[str, ...]:
    """Returns all that can still be read, each with a final slash."""
    os.environ["TMPDIR"] = str(_temporary_folder())
    readable = [*installation(), _temporary_folder().parent, *map(Path, needed)]
    return tuple(f"{path}/" for path in sandbox.read_only(readable, [*map(Path, hidden), *secrets_folders()]))


def _shadow(
    ours: Iterable[Path] = (), caches: Iterable[Path] = (), project: str = "", folder: str = ""
) -> Shadow:
    """From now on this process can change only those, its temporary folder and the caches of compilers."""
    root = _temporary_folder().parent
    kept = [
        each for each in (*caches, *compilers_caches()) if not Path(project).is_relative_to(each.resolve())
    ]
    devices = [*HARMLESS_DEVICES, *gpu_files(), *map(Path, NO_FILES)]
    enter_new_folders(folder := folder or str(new_scratch(root)[0]))
    return Shadow(folder, sandbox.change_only([root, *ours, *kept, *devices]))


def _downloads() -> list[Path]:
    return [hugging_face_home(), *hub_caches().values()]


def _divert(shadow: Shadow | None, is_replay: bool, is_ordered: bool = False) -> None:
    """For a process without a frozen copy."""
    nothing_held = str(new_scratch(_temporary_folder().parent if shadow else temporary_root())[0])
    if not FileCalls(nothing_held, ["/"], [], is_replay, shadow, is_ordered).is_watching and shadow:
        divert_changes(shadow)


@cache
def _temporary_folder() -> Path:
    """This process's own, from now on."""
    tempfile.tempdir = str(folder := new_scratch(temporary_root())[0])
    return folder


def _read(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise PluginError(f"{path} cannot be read: {error.strerror}.") from error


def tidy_up(run: Path | None = None) -> None:
    """After a command, whose processes may still be dying. What their plug-ins wrote stays."""
    if run:
        tidy(run / SCRATCH, DYING_S)
    with suppress(OSError):
        tidy(temporary_root(), DYING_S / 10)  # other commands' stay in use


def begin_call() -> None:
    if _view and _view.file_calls:
        _view.file_calls.claim()


def refused_read(told: str = "") -> str:
    """The error of a call that has ended, if any. `told` is its traceback, if it raised.

    Raises OSError if a fault of this machine's disk may be the cause.
    """
    return _view.verdict(told) if _view else next(iter(_unpinned), told)
