"""What the machines' own gauges say is wrong with each, beside the others. No worker has a say in those.

A cause alone takes no work off a machine. It tells which part to name, how much of a wait for the machine's
workers may be its own doing, and whether it is any use to try the machine again.
"""

import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

from turncoat.protocol.lead import Part
from turncoat.protocol.messages import Vitals

FULL, SPARE = 0.9, 0.8  # shares of their time for which a crowded machine's cores are busy, and the others'
BUSY_FACTOR = 2.5  # or so many times the others'
IDLE_LOSS, LEAST_BUSY = 1 / 3, 0.05  # of the time that an idle machine wants, if it wants so much
SYNC_FACTOR, SYNC_SHARE, LEAST_SYNC_S = 4.0, 0.25, 0.05  # times the others', and of a step
LOSSY_SHARE, LOSSY_FACTOR = 0.01, 5.0  # of its packets, and times the others' share
CHOKED_SHARE = 0.05  # more than the bursts of a recovery lose
ECHO_FACTOR, ECHO_S = 1.5, 0.01  # times the leader's round trip, and so much more
LOOKS = 4  # reports, in one of which a shared link lets a probe through at full speed

Shares = tuple[float, float]  # of the packets that a machine loses, and the others


class Cause(NamedTuple):
    part: Part
    detail: str
    loss: float  # the share of the machine's time that it explains


class Causes:
    def __init__(self, keepers: Collection[int]) -> None:
        self._keepers = keepers
        self._all: Mapping[int, Vitals] = {}
        self._usual: tuple[float, float] | None = None  # `still` and `busy`
        self._usual_withheld = 1.0
        self._lossy: deque[dict[int, Shares]] = deque(maxlen=LOOKS)  # an idle link loses some now and then
        self._echoes_s = defaultdict[int, deque[float]](lambda: deque(maxlen=LOOKS))

    def take_stock(self, latest: Mapping[int, Vitals], slow: Collection[int]) -> None:
        """Of two machines, either could be the odd one."""
        self._all, self._usual = latest, None
        well = [(v.still, v.busy, _withheld(v)) for m, v in latest.items() if m not in slow]
        if len(latest) > 2 and well:
            stills, busies, withheld = zip(*well, strict=True)
            self._usual_withheld = statistics.median(withheld)
            self._usual = statistics.median(stills), statistics.median(busies)
        self._lossy.appendleft(dict(_lossy(latest)) if self._usual else {})

    def on_echo(self, machine: int, echo_s: float) -> None:
        if echo_s:
            self._echoes_s[machine].append(echo_s)

    def worst(self, machine: int, vitals: Vitals, step_s: float, input_loss: float) -> Cause | None:
        """`input_loss` is the share of its inputs' time that the others do not need."""
        causes = (
            self.disk(machine, vitals, step_s, input_loss),
            self._pauses(vitals),
            self._cores(vitals, input_loss),
            self.packets(machine),
        )
        return max(filter(None, causes), key=lambda cause: cause.loss, default=None)

    def disk(self, machine: int, vitals: Vitals, step_s: float, loss: float = 1.0) -> Cause | None:
        """Keepers' disks are busy and the others' are not, so each is held against its own kind."""
        if vitals.sync_s <= max(LEAST_SYNC_S, SYNC_SHARE * step_s):
            return None
        others = {m: each.sync_s for m, each in self._all.items() if m != machine}
        alike = [s for m, s in others.items() if (m in self._keepers) == (machine in self._keepers)]
        usual_s = statistics.median(alike or others.values() or [math.inf])
        is_slow = vitals.sync_s > SYNC_FACTOR * usual_s
        return Cause("disk", _beside("a sync takes", vitals.sync_s, usual_s), loss) if is_slow else None

    def theft(self, vitals: Vitals) -> Cause | None:
        """An idle machine loses little of all time, but much of the time that it wants."""
        loss = 1 - (1 - _withheld(vitals)) / (1 - self._usual_withheld) if self._usual_withheld < 1 else 0.0
        return Cause("processor", "its hypervisor withholds its cores", loss) if loss >= IDLE_LOSS else None

    def packets(self, machine: int) -> Cause | None:
        if shares := next((each[machine] for each in self._lossy if machine in each), None):
            return Cause("link", "it loses {:.1%} of its packets, and others {:.1%}".format(*shares), 1.0)
        return None

    def losing(self) -> Collection[int]:
        """Those who lost packets by the newest look."""
        return self._lossy[0].keys()

    def is_choked(self, machine: int) -> bool:
        return any(each[machine][0] >= CHOKED_SHARE for each in self._lossy if machine in each)

    def is_narrow(self, machine: int, leader: int) -> bool:
        """Of a link that has been named. It is idle, so it and the leader's are probed."""
        own_s, usual_s = (min(self._echoes_s[each], default=0.0) for each in (machine, leader))
        return bool(usual_s) and own_s > ECHO_FACTOR * usual_s + ECHO_S

    def forget(self, machine: int) -> None:
        self._echoes_s.pop(machine, None)

    def _pauses(self, vitals: Vitals) -> Cause | None:
        if not self._usual or vitals.still <= self._usual[0]:
            return None
        loss = 1 - (1 - vitals.still) / (1 - self._usual[0])
        return Cause("processor", f"it runs {1 - vitals.still:.0%} of the time", loss)

    def _cores(self, vitals: Vitals, loss: float) -> Cause | None:
        if (
            not self._usual
            or (usual := self._usual[1]) > SPARE
            or vitals.busy < min(FULL, BUSY_FACTOR * usual)
        ):
            return None
        return Cause("processor", f"its cores are {vitals.busy:.0%} busy, and the others' {usual:.0%}", loss)


def _lossy(latest: Mapping[int, Vitals]) -> Iterator[tuple[int, Shares]]:
    """A loss shows at the sender alone, so it counts for both ends, but not if it is one partner's."""
    sent, resent = Counter[int](), defaultdict[int, Counter[int]](Counter)
    for machine, vitals in latest.items():
        for peer, (count, repeats) in vitals.segments.items():
            for end, partner in (machine, peer), (peer, machine):
                sent[end] += count
                if repeats:
                    resent[end][partner] += repeats
    all_sent, all_resent = sent.total() / 2, sum(each.total() for each in resent.values()) / 2
    for machine, each in resent.items():
        share = (each.total() - max(each.values())) / max(1, sent[machine])
        usual = (all_resent - each.total()) / max(1, all_sent - sent[machine])
        if share > max(LOSSY_SHARE, LOSSY_FACTOR * usual):
            yield machine, (share, usual)


def _withheld(vitals: Vitals) -> float:
    """Stolen time counts as busy."""
    return vitals.stolen / max(vitals.busy, vitals.stolen, LEAST_BUSY)


def _beside(what: str, own_s: float, usual_s: float) -> str:
    return f"{what} {1000 * own_s:.0f} ms, and elsewhere {1000 * usual_s:.0f} ms"
