"""A leader's `Relief`, which hears from each machine twice a second."""

from collections import Counter

from turncoat.protocol.messages import Attempt, Begin, Vitals, Waited
from turncoat.protocol.placement import assign_stripes, place_workers
from turncoat.protocol.ports import Setting
from turncoat.protocol.relief import Relief
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import Spec


class Judging:
    def __init__(self, machines, timing=None, known=(), gone=(), step_s=0.2):
        """The workers of those that are `gone` run on the last machine."""
        setting = Setting(Spec(workers=8 * machines, steps=10), 8 * machines, [1] * machines, [0, 1, 2])
        self.machines = [machine for machine in range(machines) if machine not in gone]
        self.relief, self.now, self.found = Relief(setting, timing or Timing(), 0, known, 0.0), 0.0, set()
        self._setting, self._gone, self._step_s = setting, gone, step_s
        self.commits = True
        self.begin(self.machines)

    def begin(self, machines):
        members = assign_stripes(self._setting, dict.fromkeys(machines, 0))
        placement = place_workers(self._setting, self.machines[-1:], self._gone)
        homes = Counter(place_workers(self._setting))
        self.relief.on_begin(Begin(Attempt(1, 1), 0, b"", members, placement), homes, self.now)

    def report(self, gauges=lambda machine: {}, stragglers=None, transit=lambda sender, receiver: 0.1):
        """`stragglers` and `transit` give shares of the time."""
        self.now += (over_s := Timing.vitals_s)
        if self.commits:
            self.relief.committed_at = self.now
        for machine in self.machines:
            others = [other for other in self.machines if other != machine]
            waited = Waited(
                {other: over_s * (stragglers or {}).get(other, 0.0) for other in others},
                {other: over_s * transit(other, machine) for other in others},
            )
            usual = {"still": 0.0, "busy": 0.5, "sync_s": 0.001}
            vitals = Vitals(over_s, waited=waited, **usual | gauges(machine))
            self.relief.on_vitals(machine, vitals, self.now, self._step_s, vitals.recovers)
        self.found |= {(slow.machine, slow.part) for slow in self.relief.slow}
