"""Freezes the files of plug-ins, with those that a check sees them read.

In a check a plug-in has a folder of links to the files beside it. Following a link sets its time of access,
so the check also learns what native code and other programs have read.
"""

import os
import shutil
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from turncoat.bundle.declared import declare, uncompared, versions_of
from turncoat.bundle.loaded import (
    is_shadow_used,
    set_aside,
    shadow_of_checks,
    stamps,
    turn_in,
    with_outputs,
    within_limit,
    written_in_copy,
    written_in_shadow,
)
from turncoat.bundle.mentioned import hold_mentioned
from turncoat.bundle.survey import MAX_LISTED, check_limits, is_secret, keep_dates, keep_links, survey
from turncoat.bundle.unfinished import noting_writes, refuse_unfinished
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.spec.frozen.boundary import SCRATCH, is_in_draft, is_only_tried, may_poison, only_trying
from turncoat.spec.frozen.index import (
    FOLDER,
    HUBS,
    WATCH_FILE,
    WATCH_VARIABLE,
    Watch,
    around_data,
    encode_index,
    hub_caches,
    in_hubs_cache,
    read_index,
    store_file,
)
from turncoat.spec.frozen.modules import imported_by
from turncoat.spec.frozen.view import CARRIED, EMPTIED, MADE, SOUGHT
from turncoat.system import sandbox
from turncoat.system.file_calls import LIST, LOOK, WRITE
from turncoat.system.plugin_process import OURS
from turncoat.system.scratch import UNREAD, new_scratch, temporary_root, tidy, written_in

T = TypeVar("T")

UPLOADED = ".frozen"  # in a submission
COPIES = ".scratch"  # likewise: a copy of the folder for each process of a job's check
FIRST_OUTPUTS = "outputs"  # beside the bundle of a job that is prepared, whose trials write in `SCRATCH`


class Watcher:
    def __init__(
        self, base: Path, plugins: Iterable[str], specs: Sequence[Spec], data: Iterable[str], folder: Path
    ) -> None:
        named = [name for spec in specs for name in spec.files]
        self._folder, self._began = folder, folder.stat().st_ctime_ns
        self._written: set[str] = set()  # by absolute paths, which a check keeps from the disk
        self._loaded: dict[str, str] = {}  # by place, a copy of each file that the last `load` has written
        self._covered: dict[str, list[int | None]] = {}  # sizes and dates that a job's has replaced
        self._once_loaded: set[str] = set()
        self._is_check = False  # whether a data plug-in's calls are only trials
        uploaded = read_index(base / UPLOADED)
        self._store = base.absolute() / UPLOADED if uploaded else None
        self.frozen = frozen = uploaded or survey(base, plugins, named, data)
        if sandbox.MARK not in os.environ and any(spec.data.file for spec in specs):
            refuse_unfinished(frozen.folder)
        if lacking := {*plugins}.difference(frozen.plugins) or {*named}.difference(frozen.named):
            raise SpecError("files", f"the submission's frozen folder lacks {min(lacking)!r}.")
        frozen.plugins = {file: frozen.plugins[file] for file in plugins}
        frozen.named = {name: frozen.named[name] for name in named}
        frozen.listed, frozen.sought = {}, {}  # a submission's are those of all its jobs
        if not uploaded or uploaded.env is not None:
            declare(frozen, specs)
        self._caches = [*map(str, hub_caches().values())]
        self._sources = self.sources(frozen.plugins.values())
        check_limits(self._sources.values())
        self._first_stamps = {} if uploaded else stamps({*self._sources, *frozen.others})

    def sources(self, plugins: Iterable[str]) -> dict[str, Path]:
        """Where each file is that the plug-ins at these places need."""
        places = set[str]().union(*self.frozen.named.values(), *map(self.frozen.used_by, plugins))
        places -= {each for each in self._once_loaded if not self._source(each).is_file()}
        return {place: self._source(place) for place in sorted(places)}

    def needed_bytes(self) -> int:
        self.learn()
        files = self.sources(self.frozen.plugins.values()).values()
        return sum(file.stat().st_size for file in files if file.is_file())

    def _source(self, place: str) -> Path:
        if place not in self.frozen.files and (cached := in_hubs_cache(place)):
            return cached
        if place in self._loaded:
            return Path(self._loaded[place])
        return self._store / self.frozen.files.get(place, "") if self._store else Path(place)

    def publish(
        self, base: Path, paths: Mapping[Path, str], readable: Iterable[Path], is_for_job: bool
    ) -> None:
        frozen, is_job = self.frozen, sandbox.MARK in os.environ
        plugins = {str(path.absolute()): frozen.plugins[file] for path, file in paths.items()}
        files = frozen.files or {each: "" for each in self._sources if not each.startswith(f"{HUBS}/")}
        files = {place: digest for place, digest in files.items() if place not in self._covered}
        watch = Watch(
            frozen=replace(frozen, plugins=plugins, files=files),
            caches=self._caches,
            loaded=self._loaded,
            shadow=str(shadow_of_checks()) if self._is_check or is_only_tried.get() else "",
            store=str(self._store or ""),
            offered=[]
            if self._store or is_job
            else [*frozen.others.keys() - {*frozen.secrets, *self._covered}],
            scratch=str(base.absolute() / COPIES) if is_job else "",
            readable=[str(each.absolute()) for each in readable],
            is_for_job=is_for_job or is_job or bool(self._store),
        )
        (draft := self._folder / "draft").write_bytes(msgspec.json.encode(watch))
        draft.rename(self._folder / WATCH_FILE)

    def load(self, publish: Callable[[], None], is_for_job: bool, load: Callable[[], T]) -> T:
        """Call a data plug-in. For the others, what it writes counts as if it had been there."""
        self.forget_loaded()
        publish()
        if is_for_job or self._store or sandbox.MARK in os.environ:
            examples = load()
            self._take(written_in_copy(self._folder))
        elif self._is_check or is_only_tried.get():
            with with_outputs(self.frozen.outputs, shadow=True):
                examples = load()
            self._take(written_in_shadow())
        else:
            examples = self._load_in_place(publish, load)
        self._once_loaded.update(self._loaded)
        self._sources = self.sources(self.frozen.plugins.values())
        publish()
        return examples

    def forget_loaded(self) -> None:
        """But not what has been read."""
        self.learn()
        for place, known in self._covered.items():
            for table, value in zip(self._tables(), known, strict=True):
                table.pop(place) if value is None else table.update({place: value})
        self._loaded, self._covered = {}, {}

    def _tables(self) -> list[dict[str, int]]:
        return [self.frozen.others, self.frozen.dates, self.frozen.change_dates]

    def use_shadow(self) -> None:
        """A sweep is checked in several blocks, of which only one may load the data."""
        self._is_check = True
        self._take(written_in_shadow())
        self._once_loaded.update(self._loaded)

    def _take(self, written: Mapping[str, str]) -> None:
        frozen = self.frozen
        for place in sorted(written, key=lambda each: (each.count("/"), each))[:MAX_LISTED]:
            self._covered[place] = [table.get(place) for table in self._tables()]
            found = os.stat(written[place])
            frozen.others[place], frozen.dates[place] = found.st_size, found.st_mtime_ns
            frozen.change_dates[place] = found.st_ctime_ns
        frozen.absent = [each for each in frozen.absent if each not in written]
        self._loaded = {place: written[place] for place in self._covered}
        if sandbox.MARK in os.environ:  # a job may make no links
            self._loaded = within_limit(self._loaded)

    def _load_in_place(self, publish: Callable[[], None], load: Callable[[], T]) -> T:
        """It is tried in the shadow. If it writes or files change, it is called while no other is."""
        folder = self.frozen.folder
        if not is_shadow_used():
            with turn_in(folder, is_alone=False):
                refuse_unfinished(folder)
                before = self._stamps()
                try:
                    with only_trying(), with_outputs(self.frozen.outputs, shadow=True):
                        publish()
                        examples = load()
                except (PluginError, SpecError):
                    if not (self._written_since(before) or is_shadow_used()):
                        raise
                else:
                    if not (self._written_since(before) or is_shadow_used()):
                        return examples
                    del examples
                finally:
                    publish()
        with turn_in(folder, is_alone=True):
            refuse_unfinished(folder)
            caches = written_in_shadow()
            first, self._first_stamps = self._first_stamps, {}  # if it fails, its own writes are not to blame
            with (
                noting_writes(folder, caches),
                with_outputs(self.frozen.outputs, shadow=False, project=folder),
            ):
                before, examples, self._first_stamps = self._stamps(), load(), first
            self._loaded = set_aside(self._written_since(before), self._folder)
        return examples

    def _stamps(self) -> Mapping[str, object]:
        frozen = self.frozen
        places = {*frozen.others}.union(*frozen.named.values()).difference(frozen.secrets)
        runs = tuple(f"{each}/" for each in frozen.runs)  # which write by themselves
        return stamps(each for each in places if not each.startswith(runs))

    def _written_since(self, before: Mapping[str, object]) -> list[str]:
        """It surveys the folder anew."""
        frozen = self.frozen
        now = survey(Path(frozen.folder), frozen.plugins, frozen.named)
        folders = {it: kind for it, kind in frozen.folders.items() if it in frozen.outputs} | now.folders
        frozen.others, frozen.folders, frozen.named = now.others, folders, now.named
        frozen.programs, frozen.secrets, frozen.dates = now.programs, now.secrets, now.dates
        frozen.targets, frozen.shut, frozen.runs = now.targets, now.shut, now.runs
        frozen.absolute, frozen.caches, frozen.change_dates = now.absolute, now.caches, now.change_dates
        self._folder.touch()
        self._began = self._folder.stat().st_ctime_ns
        return [place for place, stamp in self._stamps().items() if stamp != before.get(place)]

    def files_read(self) -> list[str]:
        """The places of those that plug-ins have opened so far."""
        self.learn()
        known = self.frozen.others.keys() | self.frozen.files.keys()
        opened = (known.intersection(read) for _, _, *read in self._notes())
        of_hubs = {it for each in self.frozen.seen.values() for it in each if it.startswith(f"{HUBS}/")}
        return sorted(of_hubs.difference(self.frozen.files).union(*opened))

    @property
    def is_uploaded(self) -> bool:
        return bool(self._store)

    def asked_by(self, plugins: Sequence[str]) -> tuple[set[str], set[str]]:
        """All paths that the plug-ins at these places may have read or sought, and those that they listed."""
        frozen, read = self.frozen, [each for each in self.files_read() if not each.startswith(f"{HUBS}/")]
        far = (each for each in (*frozen.others, *frozen.folders) if not each.startswith(f"{frozen.folder}/"))
        asked = {*map(str, self.sources(plugins).values()), *read, *frozen.absent, *far}
        asked.update(*(frozen.sought.get(each, ()) for each in plugins))
        return asked, set[str]().union(*(frozen.listed.get(each, ()) for each in plugins))

    def is_newer(self, path: str) -> bool:
        """Whether it has changed since this watch began."""
        return os.path.exists(path) and os.stat(path).st_ctime_ns >= self._began

    def emptied(self) -> list[str]:
        """The folders that a job's `load` has walked into, and whose entries its copy lacks."""
        places = {each[1:] for read in self._notes() for each in read if each.startswith(EMPTIED)}
        return sorted(map(self.frozen.shown, places))

    def lacks_hubs(self) -> bool:
        """Whether a plug-in has asked this node's cache of a hub, although nobody has asked its author's."""
        caches = tuple(f"{cache}/" for cache in hub_caches().values())
        is_unchecked = bool(self._store) and not self.frozen.is_checked
        return is_unchecked and any(each.startswith(caches) for read in self._notes() for each in read[2:])

    def _notes(self) -> list[list[str]]:
        decoder = msgspec.json.Decoder(str)
        return [decoder.decode_lines(file.read_bytes()) for file in self._folder.glob("*.notes")]

    def learn(self) -> None:
        """Take in what has been read so far."""
        frozen, caches = self.frozen, hub_caches()
        notes = self._notes()
        self._written |= {each[1:] for read in notes for each in read if each.startswith(WRITE)}
        made = {each[1:] for read in notes for each in read if each.startswith(MADE)}
        frozen.outputs = sorted(made.union(frozen.outputs))
        for root, place, *read in notes:
            seen = {each for each in frozen.others | self._sources if _was_followed(root + each)} | (
                frozen.others.keys() & read
            )
            seen = {
                each for each in seen if not self._store and self._is_as_it_was(each) and not is_secret(each)
            }
            carried = tuple(f"{each[1:]}/" for each in read if each.startswith(CARRIED))
            of_data = {each for each in frozen.others if f"{each}/".startswith(carried)}
            seen -= of_data.union(map(frozen.real, of_data))
            seen |= {*imported_by(seen, frozen.roots(place), frozen=frozen)}
            seen |= (self._loaded.keys() & read) - self._written
            for name, cache in caches.items():
                files = {Path(each).relative_to(cache) for each in read if each.startswith(f"{cache}/")}
                kept = (each for each in files if not {"blobs", ".locks"} & {*each.parts})
                seen |= {f"{HUBS}/{name}/{each}" for each in kept if (cache / each).is_file()}
            frozen.seen[place] = sorted({*frozen.seen.get(place, ()), *seen})
            self._keep_answers(read)
            for use, table in ((LIST, frozen.listed), (SOUGHT, frozen.sought)):
                asked = {each[1:] for each in read if each.startswith(use)} - self._written
                table[place] = sorted({*table.get(place, ()), *filter(frozen.answer, asked)})

    def _keep_answers(self, read: list[str]) -> None:
        """To whether a file or a folder exists, unless it is one that a plug-in writes."""
        frozen = self.frozen
        asked, written = ({each[1:] for each in read if each.startswith(use)} for use in (LOOK, WRITE))
        frozen.written = sorted((asked & written).union(frozen.written))
        asked -= {*frozen.written}
        frozen.others |= {each: os.path.getsize(each) for each in asked if os.path.isfile(each)}
        for folder in filter(os.path.isdir, asked):
            frozen.folders.setdefault(folder, "unlisted")
        if not self._store and (found := {*filter(os.path.exists, asked)}):
            keep_links(frozen, found)
            keep_dates(frozen, found)
        sought = {each[1:] for each in read if each.startswith(SOUGHT)}
        far = {each for each in sought if not (frozen.answer(each) or self._store)}
        asked |= {*filter(frozen.is_beside, read), *far} - self._written
        asked -= {*frozen.others, *frozen.files} if self._store else set()  # whatever a node's disk has
        absent = {each for each in asked.union(frozen.absent) if not os.path.lexists(each)}
        frozen.absent = sorted(absent.union(frozen.absent if frozen.is_checked else ()) - {*self._covered})

    def _is_as_it_was(self, place: str) -> bool:
        """Not so a log."""
        is_there = place not in self._written and os.path.exists(place)
        return is_there and os.stat(place).st_ctime_ns <= self._began

    def freeze(self, bundle: Path, files: Mapping[str, str], spec: Spec) -> None:
        """Store what the plug-ins in `bundle` need. `files` has the spec's names for them."""
        if not self._store:
            hold_mentioned(self.frozen, spec)
        else:
            unopened = set[str]().union(*self.frozen.seen.values()).difference(self.files_read())
            self.frozen.unopened = sorted(each for each in unopened if not each.endswith(".py"))
        places = {name: self.frozen.plugins[file] for name, file in files.items()}
        sources = self.sources(places.values()) | {place: bundle / name for name, place in places.items()}
        check_limits(sources.values())
        (store := bundle / FOLDER).mkdir()
        stored = {place: store_file(source, store) for place, source in sources.items()}
        self._refuse_saved(sources.keys() - places.values())
        frozen = replace(self.frozen, plugins=places, files=stored, versions={})
        for place in places.values():
            modules = (store / stored[each] for each in frozen.imported[place] if each.endswith(".py"))
            frozen.versions[place] = versions_of(frozen, place, modules, [spec])
        frozen.uncompared = uncompared(frozen, store, spec)
        name, index = encode_index(frozen)
        (store / name).write_bytes(index)

    @contextmanager
    def blaming_saves(self) -> Iterator[None]:
        try:
            yield
        except (PluginError, SpecError):
            others = {each for each in self._first_stamps if not each.endswith(".py")}
            self._refuse_saved(others.union(self._sources))
            raise

    def _refuse_saved(self, places: set[str]) -> None:
        """If it is a module, or has been read. A trial uses such files where they lie."""
        places = (places & self._first_stamps.keys()) - self._once_loaded - self._written
        now, notes = stamps(places), self._notes()
        for place in sorted(each for each in places if now.get(each) != self._first_stamps[each]):
            if place.endswith(".py") or any(place in it or _was_followed(it[0] + place) for it in notes):
                advice = "Give the command again."
                raise SpecError(self.frozen.shown(place), f"was saved while the run started. {advice}")

    def keep_written(self, bundle: Path, files: Mapping[str, str]) -> None:
        """What the run's own calls of `load` and `poison` wrote in copies. A job keeps only `outputs`."""
        attacks = {self.frozen.plugins[file] for name, file in files.items() if may_poison(Path(name))}
        roots = [Path(root) for root, plugin, *_ in self._notes() if plugin in attacks]
        written = {f"poison-{root.name}": written_in(root) for root in roots}
        is_job = sandbox.MARK in os.environ
        folder = bundle.with_name(FIRST_OUTPUTS if is_job else SCRATCH)
        for process, places in (written | {"load": written_in_copy(self._folder)}).items():
            for name, file in self.frozen.outputs_among(places) if is_job else places.items():
                (kept := Path(f"{folder}/{process}/{name}")).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy2(file, kept)


def _was_followed(link: str) -> bool:
    with suppress(OSError):
        return os.path.islink(link) and os.lstat(link).st_atime_ns != UNREAD
    return False


@contextmanager
def watching(
    base: Path,
    paths: Mapping[Path, str],
    specs: Sequence[Spec],
    readable: Iterable[Path] = (),
    is_for_job: bool = False,
    data: Iterable[str] = (),
) -> Iterator[Watcher | None]:
    """For a block that tries plug-ins at `paths`, which the specs in `base` know by those names.

    Inside another such block, that one watches.
    """
    if not paths or WATCH_VARIABLE in os.environ:
        yield None
        return
    folder, held = new_scratch(root := temporary_root(), "watch-")
    changes = {WATCH_VARIABLE: str(folder)}
    before = {name: os.environ.get(name) for name in (*changes, *hub_caches())}
    try:
        watcher = Watcher(base, list(paths.values()), specs, data, folder)
        is_local = not (is_for_job or sandbox.MARK in os.environ) and OURS in os.environ
        if is_local and not any(map(is_in_draft, paths)):
            watcher.use_shadow()
        (publish := partial(watcher.publish, base, paths, readable, is_for_job))()
        around_data.append(partial(watcher.load, publish, is_for_job))
        for name, cache in hub_caches().items():
            with suppress(OSError):
                if sandbox.MARK not in os.environ:
                    cache.mkdir(parents=True, exist_ok=True)  # Landlock can allow only what exists
                    continue
                (own := folder / name).mkdir()  # a job may not write the cache itself
                changes[name] = str(own)
                shutil.copytree(cache, own, True, lambda *_: [".locks"], os.symlink, dirs_exist_ok=True)
        os.environ.update(changes)
        with watcher.blaming_saves():
            yield watcher
    finally:
        around_data.clear()
        for name, value in before.items():
            os.environ.pop(name, None)
            os.environ.update({} if value is None else {name: value})
        os.close(held)
        tidy(root)
