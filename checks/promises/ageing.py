"""Whether a run slows down with age, on a computer whose own speed drifts.

python -m checks.promises.ageing --help

Two clusters run the same job under the steady faults, one far and one briefly. Then they take turns,
each frozen while the other runs, so that both are timed in the same minutes. It misses ageing that a
new leader undoes, or that slows the whole computer.
"""

import signal
import statistics
import threading
import time
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import typer

from checks.promises import clients
from checks.promises.dealer import Dealer
from checks.promises.local import JOB, POLL_S, await_first_step, launch, repeat
from checks.promises.machines import Machines, send_signal
from turncoat.ledger.errors import Unavailable

MACHINES = 4
SETTLE_S = 5.0  # after a thaw, for etcd's election and the next leader's
RECOVERY_S = 15.0  # after the last fault
TURN_S = 15.0


class Run:
    def __init__(self, folder: Path, spec: Path, sets: list[str], stack: ExitStack) -> None:
        folder.mkdir(parents=True)
        self._machines = machines = Machines(folder.absolute(), MACHINES, None)
        stack.callback(machines.stop)
        stack.callback(self._signal, signal.SIGCONT)
        launch(machines, spec, sets)
        self._ledger = await_first_step(machines)

    def age(self, steps: int, seed: int) -> None:
        """Deal faults until this step, or until SIGTERM, and leave the run frozen."""
        calm = threading.Event()

        def look() -> None:
            with suppress(Unavailable):
                if self._ledger.read().step >= steps:
                    calm.set()

        signal.signal(signal.SIGTERM, lambda *_: calm.set())
        repeat(look, POLL_S, calm)
        Dealer(self._machines, self._ledger, self._machines.folder, seed).steady(calm)
        time.sleep(RECOVERY_S)
        self._signal(signal.SIGSTOP)

    def turn(self) -> float:
        """Run for a while, and return the median seconds of a step."""
        self._signal(signal.SIGCONT)
        time.sleep(SETTLE_S)
        before = self._ledger.read().step
        time.sleep(TURN_S)
        steps = clients.Node(self._machines.cluster_file, 0).steps(JOB, before).steps
        self._signal(signal.SIGSTOP)
        step_s = statistics.median(second.time - first.time for first, second in pairwise(steps))
        fewest = min(step.inputs for step in steps)
        print(f"From step {before + 1}: {step_s:.3f} s, with at least {fewest} inputs", flush=True)
        return step_s

    def _signal(self, number: signal.Signals) -> None:
        send_signal([each for index in range(MACHINES) for each in self._machines.processes(index)], number)


def main(
    spec: Annotated[Path, typer.Argument(exists=True, dir_okay=False)],
    folder: Annotated[Path, typer.Option(help="Is made. Gets the disks.")],
    sets: Annotated[list[str] | None, typer.Option("--set", help="As for `turncoat submit`.")] = None,
    old: Annotated[int, typer.Option(help="Steps before the turns.")] = 18_000,
    young: Annotated[int, typer.Option(help="Steps before the turns.")] = 2_000,
    turns: int = 8,
    seed: int = 1,
) -> None:
    """Time an old run and a young one in turns. The spec needs steps to spare for those."""
    with ExitStack() as stack:
        runs = []
        for name, steps in (("old", old), ("young", young)):
            runs.append(Run(folder / name, spec, sets or [], stack))
            runs[-1].age(steps, seed)
        ratios = []
        for number in range(turns):
            step_s = {run: run.turn() for run in (runs[::-1] if number % 2 else runs)}
            ratios.append(step_s[runs[0]] / step_s[runs[1]])
    print(f"Old to young: median {statistics.median(ratios):.3f}, {min(ratios):.3f} to {max(ratios):.3f}")


if __name__ == "__main__":
    typer.run(main)
