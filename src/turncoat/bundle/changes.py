"""The files by which a spec's plug-ins would now have other `Part`s than a stored run's. No plug-in runs.

A file that is gone has not changed: the run has its own copy. A folder that has lost an entry has.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, pairwise
from pathlib import Path

from turncoat.bundle.code import Code
from turncoat.bundle.held import held_by_table, plugin_places
from turncoat.bundle.listings import Listed, Surroundings, stored_in
from turncoat.bundle.loaded import as_loaded
from turncoat.bundle.survey import survey
from turncoat.bundle.variables import has_changed
from turncoat.spec import Spec
from turncoat.spec.frozen.index import FOLDER, HUBS, Frozen, digest_of, read_index
from turncoat.spec.frozen.libraries import other_versions
from turncoat.spec.own_settings import files_of, settings_of

VARIABLE = "the environment variable "  # before its name, in a file's stead
LIBRARY = "the library "  # likewise
LOG = "-wal"  # after the name of an SQLite database: commits that have not reached it yet
IN_ONE_PROCESS = ("model", "loss", "worker")  # so a check puts all that they read down to the first


class Changes:
    """From the run `stored` with that `bundle` to the `spec` in `base`."""

    def __init__(self, stored: Spec, bundle: Path, spec: Spec, base: Path) -> None:
        self._stored, self._bundle, self._spec, self._base = stored, bundle, spec, base.resolve()
        self._then, self._plugins = read_index(bundle / FOLDER), files_of(spec)
        self._tables = [*files_of(stored)]
        self._around = {
            where: Surroundings(then, partial(stored_in, bundle), place, settings_of(stored).get(where))
            for then in filter(None, [self._then])
            for where, place in plugin_places(then).items()
        }

    def first(self) -> str | None:
        return next((file for _, file in self._all()), None)

    def by_part(self) -> dict[str, str]:
        return {where.partition(".")[0]: file for where, file in reversed([*self._all()])}

    def with_another_view(self) -> set[str]:
        """The parts that 0.6.0 may have given other listings, dates or links than they would get now."""
        if not (then := self._then) or then.is_ordered:
            return set()
        links = [
            it
            for it in {*then.others, *then.files, *then.links}
            if (self._base / then.shown(it)).is_symlink()
        ]
        found = (
            it for it, its in self._around.items() if its.asks_beyond_contents(links, trusts_sorting=True)
        )
        return {where.partition(".")[0] for where in found}

    def _all(self) -> Iterator[tuple[str, str]]:
        """Each with the table of a plug-in on which it may bear."""
        then = self._then
        absent = dict.fromkeys(filter(then.is_beside, then.absent), "") if then else {}
        for holder, held in chain(held_by_table(self._bundle).items(), [("", absent)]):
            for place in sorted(each for each in held if not each.startswith(f"{HUBS}/")):
                for where, now in self._whereabouts(place, holder):
                    if digest_of(as_loaded(now)) not in (held[place], None):
                        yield where, now
                    if f"{place}{LOG}" not in held and _has_bytes(now + LOG):
                        yield where, now + LOG
        if then:
            named = [it for it in self._spec.files if (self._base / Path(it).expanduser()).exists()]
            today = survey(self._base, self._plugins.values(), named)
            for place, file in _newly_named(then, today):
                yield from ((where, file) for where in self._users(place, ""))
            for where in self._around:
                if where in self._plugins:
                    yield from ((where, file) for file in self._other_modules(then, today, where))
                yield from self._other_surroundings(then, today, where)

    def _whereabouts(self, place: str, holder: str) -> list[tuple[str, str]]:
        return [
            (where, now) for where in self._users(place, holder) for now in self._places_now(place, where)
        ]

    def _users(self, place: str, holder: str) -> list[str]:
        """If several plug-ins may have it from that table or from none, those that name it, or else all."""
        if holder and not (holder in IN_ONE_PROCESS and self._then):
            return [holder]
        tables = [where for where in self._tables if not holder or where in IN_ONE_PROCESS] or [""]
        if not self._then:  # release 0.5.0 did not note who imported a module
            code = Code(self._stored, self._bundle)
            return [where for where in self._tables if code.mentions(where, Path(place).stem)] or tables
        around, folder = (
            {it: self._around[it] for it in tables if it in self._around},
            str(Path(place).parent),
        )
        return (
            [where for where, its in around.items() if its.leads_to(place)]
            or [
                it
                for where, its in around.items()
                if not holder and place in its.used
                for it in self._users(place, where)
            ]
            or [where for where, its in around.items() if its.names(place) or its.leads_to(folder)]
            or [where for where, its in around.items() if its.names(folder)]
            or tables
        )

    def _other_modules(self, then: Frozen, today: Frozen, where: str) -> Iterator[str]:
        place, its_place = plugin_places(then)[where], today.plugins[self._plugins[where]]
        held = {(Path(each).name, then.files.get(each)) for each in then.used_by(place)}
        names = {name for name, _ in held}
        has_moved = Path(today.shown(its_place)).parent != Path(then.shown(place)).parent
        for module in today.imported[its_place]:  # an earlier release may have held fewer
            name = Path(module).name
            if module != its_place and (has_moved or name in names) and (name, digest_of(module)) not in held:
                yield module

    def _other_surroundings(self, then: Frozen, today: Frozen, holder: str) -> Iterator[tuple[str, str]]:
        around = self._around[holder]
        for listed in around.listed:
            for where, folder in self._whereabouts(listed.folder, holder):
                more = around.entries(listed._replace(folder=folder), today) - around.entries(listed)
                yield from ((where, f"{folder}/{name}") for name in sorted(more))
            yield from self._lost_entries(then, listed, holder)
        for name in sorted(around.variables):
            if has_changed(then, name):
                yield holder, f"{VARIABLE}{name}"
        yield from ((holder, LIBRARY + it) for it in other_versions(then, [plugin_places(then)[holder]]))
        for place, answer in around.answers.items():
            for where, now in self._whereabouts(place, holder) if answer.startswith("link") else ():
                if (link := today.answer(now) or "").startswith("link") and link != answer:
                    yield where, now
        for order, dates in ((around.by_date, today.dates), (around.by_change, today.change_dates)):
            dated = [found for it in order if (found := self._whereabouts(it, holder)[0])[1] in dates]
            yield from (one for one, later in pairwise(dated) if dates[one[1]] > dates[later[1]])

    def _lost_entries(self, then: Frozen, listed: Listed, holder: str) -> Iterator[tuple[str, str]]:
        """Not those that it reads by name. If its code has moved away from all, only that was taken along."""
        entries = (around := self._around[holder]).entries(listed)
        folders = [each for each in self._whereabouts(listed.folder, holder) if Path(each[1]).is_dir()]
        lost = {it for it in entries if not any(os.path.lexists(f"{now}/{it}") for _, now in folders)}
        has_moved = {now for _, now in folders} != {listed.folder}
        for name in () if listed.patterns is not None and lost == entries and has_moved else sorted(lost):
            place = f"{listed.folder}/{name}"
            if place not in then.written and not (place in around.used and around.names(place)):
                yield from ((where, f"{folder}/{name}") for where, folder in folders)

    def _places_now(self, place: str, where: str) -> list[str]:
        """Where that table's plug-in may now find it. What lay beside the plug-in has moved with that."""
        if not (then := self._then):
            return [place]
        by_spec = os.path.normpath(self._base / then.shown(place))
        if where not in self._around or where not in self._plugins:
            return [by_spec]
        old, new = Path(plugin_places(then)[where]), Path(os.path.normpath(self._base / self._plugins[where]))
        beside = Path(os.path.normpath(new.parent / os.path.relpath(place, old.parent)))
        if beside.stem == old.stem != new.stem and beside.with_stem(new.stem).exists():  # named after it
            return [str(beside.with_stem(new.stem)), by_spec]
        if (
            str(new.parent) == os.path.normpath(self._base / then.shown(str(old.parent)))
            or not beside.exists()
        ):
            return [by_spec]
        is_its_own = Path(place).is_relative_to(old.parent) and not Path(then.folder).is_relative_to(
            old.parent
        )
        return [str(beside)] if is_its_own else [str(beside), by_spec]


def _has_bytes(file: str) -> bool:
    with suppress(OSError):
        return Path(file).stat().st_size > 0
    return False


def _newly_named(then: Frozen, today: Frozen) -> Iterator[tuple[str, str]]:
    """Each new file in a folder that `files` names: where it would have lain, and where it lies."""
    for name in filter(then.named.__contains__, today.named):
        old, new = (os.path.normpath(each.folder / Path(name).expanduser()) for each in (then, today))
        places = {old + file.removeprefix(new): file for file in today.named[name] if old in then.folders}
        yield from ((place, places[place]) for place in sorted(places.keys() - then.named[name]))
