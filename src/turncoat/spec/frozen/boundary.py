"""Binds a process, for good, to the frozen folder of the plug-in that it is about to run.

Afterwards it reads only its own copy of that folder, the installation and a temporary folder. So it has no
key, manifest or spec, and Landlock also keeps it from the memory of every process outside.

Only a process that makes a run's steps may change other files. In any other, such as a check's or a replay's,
Landlock refuses every change outside Turncoat's own folders, and a *shadow* folder takes them instead.
"""

import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from contextvars import ContextVar
from functools import cache, partial
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from turncoat.spec.errors import PluginError
from turncoat.spec.frozen.carried import add_data
from turncoat.spec.frozen.diversion import divert_changes, enter_new_folders
from turncoat.spec.frozen.environment import other_values, restore_variables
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
from turncoat.spec.frozen.libraries import other_versions
from turncoat.spec.frozen.open_logs import flush_written_files, note_written_files
from turncoat.spec.frozen.pinned import Pinned
from turncoat.spec.frozen.redirection import (
    copy_through_links,
    real_path,
    redirect_reads,
    show_entries,
    show_links,
)
from turncoat.spec.frozen.savers import make_savers_folders
from turncoat.spec.frozen.starting_over import Loader
from turncoat.spec.frozen.view import FrozenCopy
from turncoat.spec.load import KEYED_VARIABLE
from turncoat.system import sandbox
from turncoat.system.file_calls import IN_FIRST_LINES, SEES_NO_PROCESSES, FileCalls, Shadow
from turncoat.system.files import PARTIAL_SUFFIX
from turncoat.system.installation import (
    HARMLESS_DEVICES,
    compilers_caches,
    gpu_files,
    installation,
    secrets_folders,
)
from turncoat.system.labels import with_library
from turncoat.system.plugin_process import OURS, first_surroundings, give_to_plugins, keep_positions_apart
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


is_only_tried = ContextVar("is_only_tried", default=False)
_sources: dict[Path, Source] = {}
_view: FrozenCopy | None = None
_loader = Loader(pid=-1)
_unpinned: list[str] = []  # why reads were refused in a job of 0.5.0


def _is_ours() -> bool:
    """A researcher's own process only gets a plug-in's modules on its import path."""
    return OURS in os.environ


def making_steps(bundle: Path, run: Path) -> None:
    """This process and those that it starts make the calls of that bundle's run for the first time."""
    os.environ.update({STEPS_VARIABLE: str(bundle.resolve()), RUN_VARIABLE: str(run.resolve())})


@contextmanager
def only_trying() -> Iterator[None]:
    """For a call whose files are not kept: a probe, or a data plug-in's `load` that fills no bundle."""
    token = is_only_tried.set(True)
    try:
        yield
    finally:
        is_only_tried.reset(token)


def repeating_steps() -> None:
    """This process and those that it starts make only calls that the run has made before."""
    os.environ.pop(STEPS_VARIABLE, None)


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
    view = FrozenCopy(watch.frozen, root, store, watch.offered, watch.loaded, role == "data")
    if role == "data":
        (folder / LOADER_FILE).write_bytes(os.fsencode(view.root))
    view.notes = folder / f"{root.name}.notes"
    view.notes.write_bytes(msgspec.json.Encoder().encode_lines([view.root, watch.frozen.plugins[str(path)]]))
    return view


def _root_beside(bundle: Path, path: Path) -> Path:
    """What a plug-in writes as steps are made stays with the run. Jobs share the temporary folders."""
    if _is_ours() and (_makes_steps(bundle) or sandbox.MARK in os.environ) and not is_only_tried.get():
        with suppress(OSError):
            return new_scratch(_runs_folder(bundle)[0] / SCRATCH, f"{path.parent.name}-")[0]
    return new_scratch(temporary_root())[0]


def _bind_to(view: FrozenCopy, path: Path, bundle: Path | None, role: Role, also: Iterable[str] = ()) -> None:
    global _view, _loader
    if _view:
        raise RuntimeError(f"{path} cannot be loaded in a process that is bound to another plug-in")
    frozen, is_check = view.frozen, view.notes is not None or bundle is None
    is_replay = not is_check and bundle is not None and _is_replay(bundle)
    if _is_ours() and not is_replay and (lacking := " ".join(other_versions(frozen))):
        raise PluginError(f"This machine lacks {lacking}, with which the plug-ins were submitted.")
    is_job = sandbox.MARK in os.environ
    if _is_ours() and is_job and (names := " and ".join(other_values(frozen, first_surroundings()[0]))):
        raise PluginError(
            f"This machine's node lacks the value of {names} with which an earlier release took this job."
        )
    for name, place in frozen.plugins.items():
        if name == str(path) or (role == "model" and _is_ours()):  # which shares its process with the loss
            text = view.source(place)
            _sources[Path(name)] = Source(view.root + place, text, partial(enter, frozen, view.root, place))
    if not _is_ours():
        return
    _view, unfrozen, caches = view, leave_own_folders(), [*hub_caches().values()]
    _work_in(view.root + frozen.folder)
    for name in hub_caches():
        if os.path.isdir(held := f"{view.root}{HUBS}/{name}"):
            os.environ.update({name: held} | ({"HF_HUB_OFFLINE": "1"} if name.startswith("HF") else {}))
    restore_variables(frozen.env or (frozen.values if is_replay or is_job else {}))
    if frozen.env is not None and role != "data":
        view.withheld.remove()
    readable: tuple[str, ...] = ("/",)
    if role != "data":
        needed: list[str | Path] = [*view.sources(), *also, *_bundle_files(bundle, role)]
        needed += [hugging_face_home(), *(caches if is_check else ())]
        stores = [hugging_face_home() / "datasets", *(() if is_check else caches)]
        readable = _shut_in(
            needed, [frozen.folder, *_runs_folder(bundle), *stores, *beside_libraries(frozen)]
        )
    shadow = _shadow_for(view, path, bundle, role, is_check)
    if role == "other":
        _loader = Loader(os.getpid())
        if shadow and shadow.is_for_first_lines and view.notes:
            _loader = Loader(os.getpid(), Path(shadow.folder), view.notes.with_name(path.parent.name))
    may_attack = role == "other" and (not bundle or may_poison(path))
    calls = _start(partial(view.watch, readable, is_replay, shadow), may_attack)
    if shadow and not (calls.is_watching or shadow.is_for_first_lines):
        divert_changes(shadow)
    if role == "model":  # a check's links lead to the researcher's files
        keep_positions_apart((f"{view.root}/", *map(real_path, view.sources()[1:]), str(_temporary_folder())))
    import_from(view, unfrozen)
    if is_replay:
        make_savers_folders()
    sys.addaudithook(view.audit)
    if frozen.env is not None:
        view.withheld.watch()
    redirect_reads(view.redirect)
    if frozen.outputs:
        note_written_files()
    if frozen.is_ordered:
        show_links(view.link_text, view.redirect)
        show_entries(view.status, view.skipped_in)
        if view.walks and (frozen.caches or frozen.runs):
            view.walks.replace_walkers()
        if frozen.targets and sandbox.MARK in os.environ:
            copy_through_links()


def _start(watch: Callable[[], FileCalls], may_attack: bool) -> FileCalls:
    """A command line may have `audit.key`. The thread can still read what tells nothing (c/processes.h)."""
    with sandbox.then_hiding_processes() if may_attack else nullcontext():
        (calls := watch()).mark(SEES_NO_PROCESSES, may_attack)
    return calls


def _shadow_for(
    view: FrozenCopy, path: Path, bundle: Path | None, role: Role, is_check: bool
) -> Shadow | None:
    is_job, is_draft = sandbox.MARK in os.environ, is_in_draft(path)
    if bundle and (_makes_steps(bundle) or (is_job and is_draft)):
        return None
    ours = [Path(view.root).parent]
    if bundle:
        ours += [bundle.parent] if is_job else [bundle] * (is_draft and role == "model")
    shadow = partial(_shadow, ours, _downloads() if is_check else [], view.frozen.folder)
    if not is_job:
        return shadow(is_for_first_lines=is_draft and may_poison(path))
    if of_check := view.notes and view.notes.with_name("shadow"):  # one for all, so that their caches work
        of_check.mkdir(exist_ok=True)
    shared, barred = (os.environ.get(it, "") for it in (sandbox.SHARED_VARIABLE, sandbox.BARRED_VARIABLE))
    # What its steps could not write is refused here too.
    return shadow(str(of_check or ""))._replace(diverted=shared.splitlines(), barred=barred.splitlines())


def _work_in(folder: str) -> None:
    if _is_ours():
        sys.dont_write_bytecode = True
        os.chdir(folder)


def _bind_to_pins(path: Path, bundle: Path, role: Role) -> None:
    """For a run of an earlier release."""
    is_first, pinned = not _sources, Pinned(bundle)
    _sources[path] = Source(str(path), path.read_bytes())
    is_attack, is_replay = role == "other" and may_poison(path), _is_replay(bundle)
    if role == "other":
        specs = os.environ.get(KEYED_VARIABLE, "").splitlines() if is_attack else []
        _shut_in(["/", bundle / PLUGINS, *pinned.folders], [*_runs_folder(bundle), *specs])
    if is_first and (is_replay or is_attack):
        _start(partial(_divert, _shadow() if is_replay else None, is_replay), is_attack)
    if is_first and sandbox.MARK in os.environ and _makes_steps(bundle):
        pinned.refuse_others([*installation(), _temporary_folder(), *_runs_folder(bundle)], _unpinned)
    if is_first:
        redirect_reads(pinned.redirect)


def _runs_folder(bundle: Path | None) -> list[Path]:
    """A host's copy of a bundle lies deep in that of a `run`."""
    if not bundle:
        return []
    run = Path(os.environ.get(RUN_VARIABLE, bundle.parent))
    return [run if _makes_steps(bundle) or bundle.is_relative_to(run) else bundle.parent]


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
    ours: Iterable[Path] = (),
    caches: Iterable[Path] = (),
    project: str = "",
    folder: str = "",
    is_for_first_lines: bool = False,
) -> Shadow:
    """From now on this process can change only those, its temporary folder and the caches of compilers."""
    root = _temporary_folder().parent
    kept = [
        each for each in (*caches, *compilers_caches()) if not Path(project).is_relative_to(each.resolve())
    ]
    devices = [*HARMLESS_DEVICES, *gpu_files(), *map(Path, NO_FILES)]
    enter_new_folders(folder := folder or str(new_scratch(root)[0]))
    os.environ.update(with_library(os.environ))
    own = [root, *ours, *kept, *devices]
    if is_for_first_lines:
        return Shadow(folder, [each.resolve() for each in own], is_for_first_lines=True)
    return Shadow(folder, sandbox.change_only(own))


def _downloads() -> list[Path]:
    return [hugging_face_home(), *hub_caches().values()]


def _divert(shadow: Shadow | None, is_replay: bool, is_ordered: bool = False) -> FileCalls:
    """For a process without a frozen copy."""
    nothing_held = str(new_scratch(_temporary_folder().parent if shadow else temporary_root())[0])
    calls = FileCalls(nothing_held, ["/"], [], is_replay, shadow, is_ordered)
    if shadow and not calls.is_watching:
        divert_changes(shadow)
    return calls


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


@contextmanager
def first_lines() -> Iterator[None]:
    """For a plug-in's top level."""
    mark = _view.file_calls.mark if _view and _view.file_calls else lambda *_: None
    mark(IN_FIRST_LINES, not _loader.writes_for_good())
    try:
        with _view.first_lines() if _view else nullcontext():
            yield
    finally:
        mark(IN_FIRST_LINES, False)


def before_poisoning() -> None:
    _loader.leave_shadow()


def begin_call() -> None:
    if _view and _view.file_calls:
        _view.file_calls.claim()


def refused_read(told: str = "") -> str:
    """The error of a call that has ended, if any. `told` is its traceback, if it raised.

    Raises OSError if a fault of this machine's disk may be the cause.
    """
    try:
        flush_written_files()
        return _view.verdict(told) if _view else next(iter(_unpinned), told)
    except OSError:
        _loader.end()  # the next has a new copy
        raise
