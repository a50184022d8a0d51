"""What each stage of a step costs on this computer by itself, with no protocol and every core busy.

The stages run the step's own kernels on as much distinct memory as a step has, so arithmetic and memory
traffic weigh as they do there. Their sum is what a step would take if no core ever waited.
"""

import os
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from turncoat.bench.baseline import time_steps
from turncoat.defenses import LocalPieces, combine
from turncoat.exchange.choice import may_use_sums
from turncoat.host.aggregation.step import Rules
from turncoat.kernels.examine import examine
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.kernels.parallel import set_threads
from turncoat.lab.adversary import make_lab
from turncoat.process.clean_process import run_apart
from turncoat.process.fork_pool import ForkPool
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import outcome_of
from turncoat.protocol.statements import NOTHING, Signer, Statement, is_authentic
from turncoat.system.room import usable_cores
from turncoat.training.state import advance_state, initial_state
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Before

ROUNDS = 5


def time_stages(bundle: Path, step: int, distinct: int, machines: int) -> dict[str, float]:
    """Milliseconds for each stage of this step, in which workers computed so many distinct inputs."""
    return run_apart(_time_stages, bundle, step, distinct, machines)


def _median_ms(work: Callable[[], object]) -> float:
    times = []
    for _ in range(ROUNDS):
        began = time.perf_counter()
        work()
        times.append(time.perf_counter() - began)
    return 1000 * statistics.median(times)


def _time_stages(bundle: Path, step: int, distinct: int, machines: int) -> dict[str, float]:
    from turncoat.training.task import Task  # loads PyTorch

    manifest, task, cores = read_manifest(bundle)[0], Task(bundle), usable_cores()
    spec, layout, signer = manifest.spec, manifest.layout, Signer(NOTHING)
    arena, workers = Arena(layout), range(spec.workers)
    states = [arena.share(initial_state(spec, bundle)) for _ in range(machines)]
    momenta, outboxes = ([arena.take_input(None) for _ in range(distinct)] for _ in range(2))
    rules, state = Rules(manifest, bundle, lab := make_lab(spec, bundle)), states[0]
    defense, before = rules.defense, Before([], rules.context(step, state))
    start, held = state[0].reshape(layout.slices, -1), set(lab.held(step))
    takes_sums, point = may_use_sums(spec, defense, lab), start if defense.rule.uses_start else None
    notebook = Notebook(Pages(layout, arena.slots), point, has_squares=bool(held)) if takes_sums else None

    def gradient(index: int) -> None:
        task.hash_input(states[index % machines][1], step, index, momenta[index], outboxes[index])

    def check(index: int) -> None:
        examine(layout, outboxes[index], momenta[index], notebook)

    def signatures(worker: int) -> None:
        for kind in ("input", "slice"):
            is_authentic(
                signer.sign(Statement(kind, 0, step, NOTHING, worker, NOTHING, NOTHING)), [signer.public]
            )

    with ForkPool([gradient, check, signatures], cores) as pool:
        jobs = {"gradients": gradient, "checks": check}
        taken = {name: _median_ms(partial(pool.map, job, range(distinct))) for name, job in jobs.items()}
        taken["signatures"] = _median_ms(partial(pool.map, signatures, workers))
    audits = min(spec.audit.peers, spec.workers) + min(spec.audit.spot, spec.workers)
    taken["audits"] = taken["gradients"] * audits / distinct
    taken["wake-ups"] = 1000 * statistics.median(time_steps(spec.workers, lambda *_: None, 0))

    set_threads(cores)

    def pieces_of(senders: list[int]) -> LocalPieces:
        slots = [arena.slot(momenta[min(rank, distinct - 1)]) for rank in range(len(senders))]
        return LocalPieces.of_inputs(layout, arena.slots, slots, senders)

    if shown := held and [worker for worker in workers if worker not in held]:
        taken["attack"] = _median_ms(lambda: lab.craft(step, pieces_of(shown), start, before))
    taken["defense"] = _median_ms(lambda: combine(defense, pieces_of(list(workers)), start, before.context))
    if notebook and point is not None:  # measured with the checks
        from_start = _median_ms(lambda: pieces_of(list(workers)).distances(start))
        taken["defense"] = max(taken["defense"] - from_start, _median_ms(pieces_of(list(workers)).mean))

    def build() -> None:
        for each in states:
            advance_state(spec, step, each, after, bundle)
            outcome_of(after)

    after = np.zeros_like(state)
    taken["states"] = _median_ms(build)
    return taken


def time_sync(folder: Path, size: int) -> float:
    """Milliseconds to write and sync an aggregate, which overlaps the next step."""
    data = os.urandom(size)

    def write() -> None:
        with tempfile.TemporaryFile(dir=folder) as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    return _median_ms(write)
