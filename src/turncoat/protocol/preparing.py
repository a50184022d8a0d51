"""Make before break: workers leave a live host only once their next one stands by for them.

The leader keeps telling each such host whom it is to get, and from where. Beside the steps, that host starts
their processes, fetches their momenta and keeps those up to date. Once all hosts have said so, the workers
move between two steps. Nothing rests on any of this but time: a host that is no longer told forgets it.
"""

import math
from collections.abc import Collection, Mapping

from turncoat.protocol.messages import Prepare, Prepared
from turncoat.protocol.ports import Ports
from turncoat.protocol.timing import Timing

Movers = Mapping[int, dict[int, int]]  # by the machine that is to get them: each worker's present one


class Preparations:
    """The leader's side."""

    def __init__(self, timing: Timing, ports: Ports) -> None:
        self._timing, self._ports = timing, ports
        self._movers: Movers = {}
        self._since = self._wanted_at = -math.inf  # when some were first and last wanted
        self._told: dict[int, tuple[Prepare, float]] = {}  # this and the next are by machine, with the time
        self._prepared: dict[int, tuple[Prepared, float]] = {}

    def ask(self, movers: Movers, reserves: Movers, now: float) -> None:
        """The `reserves` are only to be ready, in case their machines are needed."""
        if movers:
            self._since = self._since if now - self._wanted_at < self._timing.lapse_s else now
            self._wanted_at = now
        self._movers = movers
        for machine, sources in {**reserves, **movers}.items():
            prepare, (told, told_at) = Prepare(sources, machine in movers), self._told.get(machine, (None, 0))
            if prepare != told or now - told_at >= self._timing.beat_s:
                self._told[machine] = prepare, now
                self._ports.send(machine, prepare)

    def on_prepared(self, machine: int, prepared: Prepared) -> None:
        self._prepared[machine] = prepared, self._ports.now()

    def on_moved(self) -> None:
        self._movers, self._wanted_at = {}, -math.inf

    def are_over(self, movers: Movers, now: float) -> bool:
        """Whether all hosts stand by for these, or have had their time."""
        if not movers or movers != self._movers:
            return not movers
        fresh = {m: each for m, (each, at) in self._prepared.items() if now - at < self._timing.lapse_s}
        are_ready = all(fresh.get(machine) == Prepared(sorted(each)) for machine, each in movers.items())
        return are_ready or now - self._since > self._timing.prepare_s


class StandingBy:
    """A host's side."""

    def __init__(self, timing: Timing, ports: Ports) -> None:
        self._timing, self._ports = timing, ports
        self._prepare, self._leader, self._told_at = Prepare({}), 0, -math.inf
        self._is_ready = False

    def on_prepare(self, leader: int, prepare: Prepare) -> None:
        self._leader, self._told_at = leader, self._ports.now()
        self._change(prepare)
        self._answer()

    def on_ready(self, workers: Collection[int]) -> None:
        if workers and self._prepare.sources.keys() == set(workers):
            self._is_ready = True
            self._answer()

    def on_placed(self, workers: Collection[int]) -> None:
        sources = self._prepare.sources
        if any(worker in workers for worker in sources):
            self._change(Prepare({w: machine for w, machine in sources.items() if w not in workers}, False))

    def on_tick(self, now: float, grace_s: float) -> None:
        if self._prepare.sources and now - self._told_at > self._timing.lapse_s + grace_s:
            self._change(Prepare({}))

    def _answer(self) -> None:
        if self._is_ready and self._prepare.is_due:
            self._ports.send(self._leader, Prepared(sorted(self._prepare.sources)))

    def _change(self, prepare: Prepare) -> None:
        if prepare != self._prepare:
            self._prepare, self._is_ready = prepare, False
            self._ports.stand_by(prepare.sources)
