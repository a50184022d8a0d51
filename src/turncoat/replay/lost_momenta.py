"""Replays the momenta that went with a host, from the hosts' copies and the keepers' history."""

import logging
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec import Struct

from turncoat.exchange.mesh import Directory
from turncoat.host.copies.momentum_copies import Copy, Holders
from turncoat.lab.attacks.base import CraftedAttack
from turncoat.lab.notes import unpack
from turncoat.lab.roster import Roster
from turncoat.ledger.client import Ledger
from turncoat.ledger.errors import Irreproducible, Missing, Unavailable
from turncoat.ledger.trust.permit import Permit
from turncoat.process.clean_process import CleanProcess, Crashed, tell
from turncoat.protocol.audit import NOT_REPEATABLE, NotRepeatable
from turncoat.protocol.manifest import Manifest, hold_manifest, read_manifest
from turncoat.protocol.record import last_momentum_checkpoint
from turncoat.protocol.statements import hash_of
from turncoat.protocol.storing import SPREAD_STEPS, is_spread
from turncoat.protocol.timing import Timing
from turncoat.replay.copied_history import CopiedHistory
from turncoat.replay.plan import Goals, Planner, Work
from turncoat.replay.recrafting import last_crafted, recraft
from turncoat.spec.frozen.boundary import repeating_steps
from turncoat.system.room import free_memory_bytes
from turncoat.system.scheduling import give_way

if TYPE_CHECKING:
    from turncoat.replay.replayer import Replayer

log = logging.getLogger(__name__)

CHECK_S = 0.5
PLANS = 3  # of one replay. After the first, a plan counts only on files that it has just read
INPUTS_PER_WORKER = 2  # its momentum and the next
MEMORY_SHARE = 0.75  # of what is free
GAVE_UP = "gave up the replay of %d momenta, unasked for or for better copies"
REPLAYED = "replayed %d parents over %d steps after %.1f s (started after %.1f, planned after %.1f)"


class MomentumReplay:
    """A host's `Replay`."""

    def __init__(self, permit: Permit, machine: int, bundle: Path, cores: int) -> None:
        self._arguments = permit, read_manifest(bundle), machine, bundle, cores

    def __call__(
        self,
        step: int,
        workers: Collection[int],
        directory: Directory,
        on_momentum: Callable[[Copy, bytes], None],
        on_stage: Callable[[list[int]], None],
        is_useful: Callable[[], bool],
    ) -> None:
        began, is_guessing, wanted = time.monotonic(), False, set(workers)
        on_disk: list[int] = []  # stages

        def hear(message: Any) -> None:
            nonlocal is_guessing
            match msgspec.convert(message, _Momentum | _Stage | _Shortcut | _TooLarge | _Away):
                case _Away(reason):
                    raise Unavailable(reason)
                case _Shortcut(is_under_way):
                    is_guessing = is_under_way
                case _TooLarge(stage):
                    log.info("a replay's inputs do not fit in memory, and go to the disk")
                    on_disk.append(stage)
                case _Momentum(copy, data):
                    on_momentum(copy, data)
                case _Stage(done, steps, started_at, planned_at):
                    times_s = (at - began for at in (time.monotonic(), started_at, planned_at))
                    log.info(REPLAYED, len(done), steps, *times_s)
                    wanted.difference_update(done)
                    on_stage(done)

        def replay(with_shortcut: bool) -> None:
            tried = None
            while tried != on_disk:
                tried = on_disk.copy()
                try_once(with_shortcut, tried)

        def try_once(with_shortcut: bool, on_disk: list[int]) -> None:
            with ThreadPoolExecutor(1) as caller, CleanProcess() as process:
                arguments = *self._arguments, directory, step, sorted(wanted), with_shortcut, on_disk
                call = caller.submit(lambda: process.call(_replay, *arguments, hear=hear))
                while not wait([call], CHECK_S).done:
                    if not is_useful():
                        log.info(GAVE_UP, len(workers))
                        process.kill()
                        wait([call])
                        return
                call.result()

        try:
            replay(with_shortcut=True)
        except Crashed as error:
            if not is_guessing:
                raise
            log.info("a replay's shortcut failed, and the full replay follows: %s", error)
            replay(with_shortcut=False)


class _Shortcut(Struct, tag=True, array_like=True):
    """In it a plug-in gets made-up arguments, so a crash or a hang is not held against it."""

    is_under_way: bool


class _TooLarge(Struct, tag=True, array_like=True):
    """The replay must begin again, since only a new pool can share a file."""

    stage: int


class _Away(Struct, tag=True, array_like=True):
    """A keeper that the replay needs does not answer."""

    reason: str


class _Momentum(Struct, tag=True, array_like=True):
    copy: Copy
    data: bytes


class _Stage(Struct, tag=True, array_like=True):
    workers: list[int]
    steps: int
    started_at: float
    planned_at: float


def _replay(
    permit: Permit,
    as_read: tuple[Manifest, bytes],
    machine: int,
    bundle: Path,
    cores: int,
    directory: Directory,
    step: int,
    workers: list[int],
    with_shortcut: bool,
    on_disk: list[int],
) -> None:
    """In a clean process: tell each worker's momentum after `step`.

    What must be crafted again takes a replay of all honest workers, so it comes in a second stage.
    """
    from turncoat.replay.engine import Engine
    from turncoat.replay.replayer import Gone, Replayer
    from turncoat.replay.slots import Spill

    give_way()
    repeating_steps()
    hold_manifest(bundle, as_read)
    cluster, manifest = permit.cluster(), as_read[0]
    roster = Roster(manifest.spec, bundle)
    crafters = [w for c in roster.coalitions if isinstance(c.attack, CraftedAttack) for w in c.members]
    crafters = sorted(set(workers).intersection(crafters))
    with _blaming_the_machine(), ExitStack() as stack:
        # Each forks its pool, which must come before any thread.
        spills = [Spill(bundle.parent) if index in on_disk else None for index in range(1 + bool(crafters))]
        engines = [stack.enter_context(Engine(manifest, bundle, cores, spill=spill)) for spill in spills]
        for engine in engines:
            engine.slots.reserve_all()
        started_at = time.monotonic()
        holders = Holders(cluster, lambda: directory, Timing.for_size(manifest.size).scale)
        holders.look()
        history = CopiedHistory(Ledger(cluster, manifest.run, machine).history(), holders)
        crafted = last_crafted(engines[0], history, step, crafters)
        lacking = {worker: each for worker, each in crafted.items() if each[1] not in holders.copies}
        if with_shortcut and lacking:
            tell(_Shortcut(is_under_way=True))
            history.recrafted = recraft(engines[0], holders, lacking)
            tell(_Shortcut(is_under_way=False))
        hard = {worker for worker, (_, digest) in lacking.items() if digest not in history.recrafted}
        stages = [sorted(set(workers) - hard), sorted(hard)]
        for index, (engine, stage) in enumerate(zip(engines, stages, strict=False)):
            for attempt in range(PLANS if stage else 0):
                history.begin_plan()
                goals = Goals(last=step, momenta=stage, copies={*holders.copies, *history.recrafted})
                counts_on = history.has if attempt else lambda _: True
                plan = Planner(history, roster, engine.lab, counts_on).plan(goals)
                if index not in on_disk and not _fits_in_memory(plan, manifest):
                    tell(_TooLarge(index))
                    return
                planned_at = time.monotonic()
                works = history.reading_ahead(plan, engine.state[0].nbytes)
                try:
                    _perform(Replayer(engine, history, roster), works, step, stage)
                except Gone:
                    if attempt + 1 == PLANS:
                        raise
                    engine.rewind()
                else:
                    tell(_Stage(stage, len(plan), started_at, planned_at))
                    break


def _fits_in_memory(plan: Collection[Work], manifest: Manifest) -> bool:
    """With a share left for the states, the model's activations and the machine's own workers."""
    bitmaps, stored = {work.inputs for work in plan}, (work.stored for work in plan)
    workers = set[int]().union(*map(unpack, bitmaps), *stored)
    return (
        INPUTS_PER_WORKER * len(workers) * manifest.layout.input_bytes <= MEMORY_SHARE * free_memory_bytes()
    )


@contextmanager
def _blaming_the_machine() -> Iterator[None]:
    """These would reach the host as a crash, which is held against the code."""
    try:
        yield
    except (Missing, MemoryError) as error:
        raise OSError(str(error) or "out of memory") from error
    except Unavailable as error:
        tell(_Away(str(error)))


def _perform(replayer: "Replayer", plan: Iterable[Work], step: int, workers: list[int]) -> None:
    """It also tells the inputs of a momentum checkpoint on its way, which the lost host may still owe."""

    def tell_momentum(after: int, worker: int) -> None:
        momentum = replayer.engine.momentum(worker)
        tell(_Momentum(Copy(after, worker, sent_steps[worker], hash_of(momentum)), momentum.tobytes()))

    sent_steps: dict[int, int] = {}
    spec = replayer.engine.spec
    for work in plan:
        try:
            replayer.perform(work)
        except Irreproducible as error:
            raise NotRepeatable(
                f"the model or an attack {NOT_REPEATABLE}: in a replay, at {error}"
            ) from error
        sent_steps.update(dict.fromkeys([*unpack(work.inputs), *work.stored], work.step))
        if is_spread(spec) and step - SPREAD_STEPS < work.step == last_momentum_checkpoint(spec, step):
            for worker in set(workers).intersection(unpack(work.inputs)):
                tell_momentum(work.step, worker)
    for worker in filter(replayer.engine.has_momentum, workers):
        tell_momentum(step, worker)
