"""Which inputs a host stores with a step, so that no replay has to go back past the last momentum checkpoint.

At a *momentum checkpoint* every worker's momentum is owed to the keepers. All at once they would take the
time of tens of steps, so hosts hold them, and store a few with each step that follows. A host that was away
owes its workers' momenta of that time when it returns. Only where momentum checkpoints are frequent does one
step take them all. A momentum checkpoint that was the run's last step stored nothing, so it is owed once the
run is extended.
"""

from collections.abc import Iterable

from turncoat.protocol.ports import Ports
from turncoat.protocol.record import (
    COPY_PERIOD,
    MAX_KEPT_PERIODS,
    ChainState,
    last_momentum_checkpoint,
    stores_inputs,
)
from turncoat.spec.schema import Spec

SPREAD_STEPS = 50


def is_spread(spec: Spec) -> bool:
    return spec.storage.inputs_every >= 2 * SPREAD_STEPS


def steps_past(checkpoint: int, head: int) -> range:
    """Those in which to look for a momentum checkpoint's inputs. After them, a lost one is not got back."""
    return range(checkpoint + 1, 1 + min(head, checkpoint + MAX_KEPT_PERIODS * COPY_PERIOD))


class Storing:
    def __init__(self, spec: Spec, ports: Ports, at_once: bool = False, ends: Iterable[int] = ()) -> None:
        self._spec, self._ports, self._spreads = spec, ports, is_spread(spec) and not at_once
        self._ends = set(ends) if spec.storage.inputs_every > 1 else set()
        self._stored: set[bytes] = (
            set()
        )  # those that this host saw committed, since its last momentum checkpoint
        self.owed: dict[bytes, int] = {}  # each with a worker who sent it. The host holds on to their bytes

    def due(self, before: ChainState, after: ChainState, workers: Iterable[int]) -> dict[bytes, int]:
        """The digests to store with the step between these standings, each with a worker who sent it."""
        spec, step_of, spreads = self._spec, self._ports.step_of_input, self._spreads
        takes_all = stores_inputs(spec, after.step) and not spreads
        checkpoint = last_momentum_checkpoint(spec, after.step) if spec.has_momentum else 0
        last_owed = (
            checkpoint if spreads or checkpoint in self._ends else checkpoint - 1
        )  # the step that admitted it
        due: dict[bytes, int] = {}
        for worker in sorted(set(workers) - before.expelled(spec)) if takes_all or checkpoint else ():
            old, new = before.momenta[worker], after.momenta[worker]
            if 0 < (step_of(worker, old) or 0) <= last_owed and old not in self._stored:
                (self.owed if spreads else due).setdefault(old, worker)
            if takes_all and step_of(worker, new):
                due[new] = worker
        return due | self._share_of_owed(after.step, checkpoint)

    def on_committed(self, step: int, digests: Iterable[bytes]) -> None:
        if stores_inputs(self._spec, step):
            self._stored.clear()
        self._stored.update(digests)
        self.owed = {digest: worker for digest, worker in self.owed.items() if digest not in self._stored}

    def _share_of_owed(self, step: int, checkpoint: int) -> dict[bytes, int]:
        """Neighbours have different turns, so that a step's inputs come over many links."""
        if step == self._spec.steps:
            return dict(self.owed)
        in_turn = [(digest, w) for digest, w in self.owed.items() if w % SPREAD_STEPS < step - checkpoint]
        return dict(in_turn[: -(-self._spec.workers // SPREAD_STEPS)])
