"""A spec's `[search]` table, and the cells in which its settings are tried.

Each combination of a `[sweep]`'s axes but the seed is searched by itself. A setting runs on all seeds.
"""

import copy
import itertools
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Literal

from msgspec import Meta
from msgspec.structs import replace

from turncoat.bundle.bundle import check_settings
from turncoat.search.plans import Family, Range, Settings
from turncoat.spec import Spec, SpecError, build, spec_to_dict
from turncoat.spec.schema import Table, WorkerSpec
from turncoat.spec.sweep import MAX_CELLS, Cell, dotted_items, expand, override_all

MAX_RANGES = 8  # in one table
NUMBER_KEY = r"attack\.\d+\.(share|count)"
CONTROL: Settings = {"attack": []}


class SearchSpec(Table, frozen=True):
    worst: dict[str, Any] | list[dict[str, Any]] = []
    runs: Annotated[int, Meta(ge=1, le=MAX_CELLS)] = 12
    breakdown: str | None = None
    loss: Annotated[float, Meta(gt=0)] = 0.05
    most: Annotated[float, Meta(gt=0, le=1)] = 1.0
    measure: Literal["auto", "accuracy", "loss", "backdoor_rate"] = "auto"


@dataclass(frozen=True)
class Question:
    """What is asked about one experiment."""

    asked: SearchSpec
    spec: Spec
    seeds: list[int]
    base: Path

    def cells(self, settings: Settings) -> list[Cell]:
        """The spec's own number of attackers is in no name, so the two parts of a search share those runs."""
        spec = self.spec_under(settings)
        for key in [key for key in settings if re.fullmatch(NUMBER_KEY, key)]:
            others = {each: value for each, value in settings.items() if each != key}
            with suppress(SpecError):
                if replace(shorter := self.spec_under(others), name=spec.name) == spec:
                    spec, settings = shorter, others
        return [Cell(replace(spec, seed=seed)) for seed in self.seeds]

    def spec_under(self, settings: Settings) -> Spec:
        axes = {key: [value] for key, value in settings.items()}
        [cell] = expand(spec_to_dict(self.spec) | {"sweep": axes}, self.base)
        return cell.spec

    @cached_property
    def families(self) -> list[Family]:
        """One for each table of `worst`, and for each combination of its lists of choices."""
        tables = self.asked.worst if isinstance(self.asked.worst, list) else [self.asked.worst]
        families: list[Family] = []
        for table in filter(None, (dict(dotted_items(each)) for each in tables)):
            ends = {key: sorted(value) for key, value in table.items() if _is_range(value)}
            choices = {
                key: it if isinstance(it, list) else [it] for key, it in table.items() if key not in ends
            }
            if (
                {"seed", "workers", "name"} & table.keys()
                or not all(choices.values())
                or len(ends) > MAX_RANGES
            ):
                raise SpecError(
                    "search.worst",
                    f"accepts up to {MAX_RANGES} ranges, no empty list, and no seed, workers or name.",
                )
            others = [key for key in table if key.lower().partition(".")[0] != "attack"]
            if others and self.asked.breakdown:
                advice = f'Move "{others[0]}" under [sweep], which makes a search for each value.'
                raise SpecError("search.worst", f"accepts only attacks' keys beside `breakdown`. {advice}")
            for values in itertools.product(*choices.values()):
                if len(families) >= self.asked.runs:
                    raise SpecError("search.runs", f"is {self.asked.runs}, and `worst` has more choices.")
                families.append(self._family(dict(zip(choices, values, strict=True)), ends))
        if self.asked.runs < (least := sum(2 if each.ranges else 1 for each in families)):
            raise SpecError("search.runs", f"must be at least {least}, to try both ends of each range.")
        return families

    def with_attackers(self, settings: Settings, count: int) -> Settings:
        """So many in all the tables together."""
        return settings | self._with_own(count - self.other_attackers(settings))

    def other_attackers(self, settings: Settings) -> int:
        """Of the tables whose number the breakdown does not vary."""
        spec = self.spec_under(settings | self._with_own(1))
        return replace(spec, worker=WorkerSpec()).attackers_drawn - 1

    def attackers_to_try(self, settings: Settings) -> range:
        """The numbers that a run accepts, from that of the other tables alone. One worker stays honest."""
        self.check(settings | self._with_own(1))
        others, workers = self.other_attackers(settings), self.spec.workers
        low, high = others + 1, min(workers - 1, int(self.asked.most * workers + 1e-9))
        if high < low:
            beside = f", beside the {others} of the other attack tables" * bool(others)
            raise SpecError("search.most", f"leaves room for no attacker among {workers} workers{beside}.")
        while low < high:
            middle = (low + high + 1) // 2
            is_accepted = self.accepts(self.with_attackers(settings, middle))
            low, high = (middle, high) if is_accepted else (low, middle - 1)
        return range(max(1, others), low + 1)

    def _with_own(self, count: int) -> Settings:
        key = str(self.asked.breakdown)
        return {key: count if key.endswith(".count") else round(count / self.spec.workers, 6)}

    def check(self, settings: Settings) -> None:
        check_settings(self.cells(settings)[0].spec, self.base)

    def _family(self, fixed: Settings, ends: dict[str, list[float]]) -> Family:
        lowest, highest = (fixed | {key: both[end] for key, both in ends.items()} for end in (0, 1))
        for settings in (lowest, highest):
            self.check(settings)

        def is_whole(key: str, low: float, high: float) -> bool:
            return low % 1 == high % 1 == 0 and not self.accepts(lowest | {key: low + 0.5})

        ranges = {key: Range(low, high, is_whole(key, low, high)) for key, (low, high) in ends.items()}
        return Family(fixed, ranges)

    def accepts(self, settings: Settings) -> bool:
        try:
            self.check(settings)
        except SpecError:
            return False
        return True


def questions_of(
    tables: Mapping[str, Any], base: Path, changes: Iterable[tuple[str, Any]] = ()
) -> list[Question]:
    rest = copy.deepcopy(dict(tables))
    override_all(rest, changes)
    table = rest.pop(next((key for key in rest if key.lower() == "search"), "search"), {})
    asked = build(SearchSpec, table if isinstance(table, Mapping) else {}, "search")
    if not (asked.worst or asked.breakdown):
        example = 'worst = {"attack.0.z" = [0.1, 4]} or breakdown = "attack.0.share"'
        raise SpecError("search", f"accepts a table [search], with {example} below it.")
    if asked.breakdown and not re.fullmatch(NUMBER_KEY, asked.breakdown):
        raise SpecError("search.breakdown", 'accepts an attack\'s share or count, such as "attack.0.share".')
    if asked.breakdown and asked.measure == "backdoor_rate":
        raise SpecError("search.measure", "cannot be backdoor_rate for a breakdown: no attack gives no rate.")
    seeds = list(dict.fromkeys(cell.spec.seed for cell in expand(rest, base)))
    override_all(rest, [("seed", seeds[0])])
    specs = [cell.spec for cell in expand(rest, base)]
    attacked = [spec for spec in specs if spec.attack] or specs  # a search adds its own control
    return [Question(asked, spec, seeds, base) for spec in attacked]


def _is_range(value: Any) -> bool:
    return isinstance(value, list) and len(value) == 2 and all(type(end) in (int, float) for end in value)
