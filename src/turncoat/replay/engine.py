"""A run's states and inputs on one computer, for `simulate` and for replays.

Every input lies in one shared array. A worker has two slots that take turns as its momentum and as its
next input, and a third for a draft. Attackers who only repeat a crafted vector share a spare slot instead.
The pool's processes write inputs for any worker, and this process runs each `Step` on them in threads.
Use it only in a clean process, which never loads the model.
"""

import functools
import math
import mmap
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import nullcontext
from pathlib import Path
from typing import Any, Self

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from turncoat.defenses import Combined, LocalPieces
from turncoat.host.aggregation.statistics import next_statistics
from turncoat.host.aggregation.step import Encoded, Rules, Step
from turncoat.kernels.examine import examine
from turncoat.kernels.parallel import set_threads
from turncoat.lab.adversary import make_conduct, make_lab
from turncoat.lab.old_floats import floats_of_steps
from turncoat.ledger.errors import Damaged
from turncoat.process.clean_process import CannotReproduce, busy_with, watch_only_if, watched
from turncoat.process.fork_pool import Done, ForkPool, shared
from turncoat.protocol.audit import NOT_REPEATABLE, NotRepeatable
from turncoat.protocol.entries import Entries
from turncoat.protocol.manifest import SIMULATION, Manifest
from turncoat.replay.by_groups import PiecesByGroups
from turncoat.replay.slots import Slots, Spill
from turncoat.replay.unprobed import lacks_probes, was_made_elsewhere
from turncoat.spec import PluginError, SpecError
from turncoat.spec.layout import Bytes, Floats, layout_in
from turncoat.spec.memory import Buffer, most_extra_rows, state_from_log
from turncoat.system.floats import make_usual
from turncoat.training.arithmetic import VERSION, unlike
from turncoat.training.harmless_probe import probe_apart
from turncoat.training.probes import unlike_parts
from turncoat.training.state import advance_state, initial_state, state_rows
from turncoat.training.stored import read_description
from turncoat.training.task import Task
from turncoat.worker.hooks import Conduct, InputJob
from turncoat.worker.memory import shared_zeros
from turncoat.worker.old_floats import floats_of_workers
from turncoat.worker.sample import ADVICE, is_sampled

DRAFT_BANK = 2
INPUT_BANKS = 3
BYTES_PER_THREAD = 1 << 21  # of a step's inputs; with less, a thread costs more than it saves


class Order(Struct, frozen=True, array_like=True):
    """One input for a process to compute."""

    worker: int
    step: int
    state: int  # which of the two states holds the model
    momentum: int | None  # a slot
    out: int | None  # a slot, or None for an honest recomputation whose bytes nobody needs
    crafted: int = 0  # how many crafted vectors the worker gets
    draft: bool = False
    rows: int = 0  # of that state
    crafting: int = 0  # tells those vectors from earlier ones
    is_compared: bool = False  # with another process's result, if its `Made` asks for that


class Place(Struct, frozen=True, array_like=True):
    """Where a step's inputs and state lie, for a process of the pool."""

    state: int
    slots: list[int]
    workers: Sequence[int]


class Made(Struct, frozen=True, array_like=True):
    digest: bytes
    norm: float  # NaN for a malformed input
    loss: float
    repeats: int | None = None  # the crafted vector that it is. Nothing was written: see `Engine.take`
    is_unchecked: bool = False  # see `Engine.check_elsewhere`
    is_own: bool = False  # whether it is honest, and a researcher's code took part

    @property
    def well_formed(self) -> bool:
        return not math.isnan(self.norm)


class Engine:
    """Holds the state after `step` and the workers' momenta. `extra` are more functions for its pool.

    With a `spill`, the inputs need not fit in memory.
    """

    def __init__(
        self,
        manifest: Manifest,
        bundle: Path,
        cores: int,
        extra: Callable[["Engine"], Sequence[Callable[[Any], Any]]] = lambda _: (),
        spill: Spill | None = None,
    ) -> None:
        self.spec, self.layout = spec, layout = manifest.spec, manifest.layout
        self.spill = spill
        watch_only_if(spec.has_own_gradient)
        self._manifest, self._bundle = manifest, bundle
        if manifest.arithmetic > VERSION:
            raise CannotReproduce(
                f"the run has arithmetic version {manifest.arithmetic}, and this release {VERSION}"
            )
        floats = floats_of_steps(manifest, bundle)
        make_usual(floats if manifest.run == SIMULATION else floats_of_workers(spec, bundle))  # the pool's
        self.lab = make_lab(spec, bundle)
        self._rules = Rules(manifest, bundle, self.lab)
        self.defense, self.twins_in = self._rules.defense, self._rules.twins_in
        self.scripts = [self.lab.script(worker) for worker in range(spec.workers)]
        conduct = functools.cache(lambda script: make_conduct(script, None, bundle))
        self.conducts: list[Conduct] = [conduct(script) for script in self.scripts]

        self._rows = state_rows(spec)  # of the current state
        states = 2, self._rows + most_extra_rows(layout.padded), layout.padded
        file = shared_zeros(4 * math.prod(states))
        self._states: Floats = np.frombuffer(file[1], np.float32, math.prod(states)).reshape(states)
        self._editions = shared((2,), np.int64)  # of each state
        self._places = list(range(INPUT_BANKS * spec.workers))  # where each worker's slots' bytes now lie
        honest_first = sorted(range(spec.workers), key=lambda worker: bool(self.scripts[worker]))
        self._ranks: list[int] = np.argsort(honest_first).tolist()  # so that a spill has the least used slots
        self.slots = Slots(INPUT_BANKS * (spec.workers + len(spec.attack)), layout.input_bytes, spill)
        self._slots = self.slots.rows
        self._files = [file] if spill else [file, (self.slots.descriptor, self.slots.memory)]  # for a device
        self._crafting = 0
        self._spares: dict[int, int] = {}  # of this crafting's vectors
        self._examine_crafted = functools.lru_cache(lambda _, index: examine(layout, self._crafted[index]))
        self._crafted: Bytes = shared((spec.workers + len(spec.attack), layout.input_bytes), np.uint8)
        self._scratch: Bytes = np.zeros(layout.input_bytes, np.uint8)
        self._models = list(_read_only(self._states[:, 1]))
        self._readable, self._readable_crafted = _read_only(self._slots), list(_read_only(self._crafted))
        self._current = 0
        self._momentum_bank = [0] * spec.workers
        self._has_momentum = [False] * spec.workers
        self.convicted: Collection[int] = ()  # up to `step`; whoever drives the engine keeps it so
        self.set_state(0, initial_state(spec, bundle, manifest.files))

        self.cores = cores
        with busy_with("loading the model, and probing its gradient"):
            self.pool = ForkPool(
                [self.compute, *extra(self)], cores, lambda: self.task, spec.has_own_gradient
            )
        make_usual(floats)
        set_threads(min(cores, spec.workers * layout.input_bytes // BYTES_PER_THREAD))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        """A result that differs says nothing against a run whose arithmetic this machine does not have."""
        self.pool.close()
        self._rules.root.close()
        try:
            if isinstance(error, Damaged):
                self.require_run_s_bits(has_differed=True)
        finally:
            make_usual(b"")

    def require_run_s_bits(self, has_differed: bool = False) -> None:
        """Before making new steps. A run without probes is judged only once a replay `has_differed`."""
        manifest, bundle, root_size = self._manifest, self._bundle, self.defense.root_size
        gpu = read_description(bundle).gpu
        with watched():
            parts = unlike_parts(manifest.probes, bundle, root_size, manifest.files)
        if parts:
            raise CannotReproduce(
                f"this machine's probe of {parts} differs. {unlike(manifest.made_with, gpu)}"
            )
        if has_differed and lacks_probes(manifest, bundle) and was_made_elsewhere(manifest, bundle):
            raise CannotReproduce(f"a step comes out otherwise here. {unlike(manifest.made_with, gpu)}")

    @functools.cached_property
    def task(self) -> Task:
        """The run's, provided that this machine gives the run's bits. Only for forks, such as the pool's."""
        with watched():
            probe, task = probe_apart(self.spec, self._bundle), Task(self._bundle, self._manifest.files)
            for file in self._files:
                if task.device:
                    task.device.share(*file)
            try:
                probe = probe or task.probe()
            except SpecError as error:  # of its device
                raise CannotReproduce(f"cannot reproduce here: {error}".rstrip(".")) from error
            if probe != self._manifest.probe:
                difference = unlike(self._manifest.made_with, task.device.gpu if task.device else "")
                raise CannotReproduce(f"this machine's probe gradient differs. {difference}")
        return task

    @property
    def state(self) -> Floats:
        state: Floats = self._states[self._current, : self._rows]
        return state

    @property
    def start(self) -> Floats:
        """The last aggregate, slice by slice."""
        return self._rules.start_of(self.state)

    def input(self, worker: int) -> Bytes:
        """The worker's input for the next step."""
        slot: Bytes = self._slots[self._places[self._next_slot(worker)]]
        return slot

    def room_for_input(self, worker: int) -> Bytes:
        return self.slots.to_write(self._reclaim(self._next_slot(worker)))

    def momentum(self, worker: int) -> Bytes:
        slot: Bytes = self._slots[self._places[self._momentum_slot(worker)]]
        return slot

    def has_momentum(self, worker: int) -> bool:
        return self._has_momentum[worker]

    def set_state(self, step: int, state: Floats) -> None:
        self.step, self._rows = step, len(state)
        self.state[:] = state
        self._editions[self._current] += 1

    def rewind(self) -> None:
        """Go back to before the first step."""
        self._has_momentum, self.convicted = [False] * self.spec.workers, ()
        self._places = list(range(len(self._places)))
        self.set_state(0, initial_state(self.spec, self._bundle, self._manifest.files))

    def set_momentum(self, worker: int, data: Any) -> None:
        self.slots.to_write(self._reclaim(self._momentum_slot(worker)))[:] = np.frombuffer(data, np.uint8)
        self._has_momentum[worker] = True

    def give_up_momenta(self) -> Iterator[tuple[int, bytes]]:
        """Each with its worker. The inputs' memory is freed meanwhile, so the engine is then of no use."""
        workers = filter(self.has_momentum, range(self.spec.workers))
        for place, worker in sorted(
            (self._places[self._momentum_slot(worker)], worker) for worker in workers
        ):
            if pages := place * self.layout.input_bytes // mmap.PAGESIZE:
                with mmap.mmap(self.slots.descriptor, pages * mmap.PAGESIZE) as passed:
                    passed.madvise(mmap.MADV_REMOVE)
            yield worker, self.momentum(worker).tobytes()

    def order(self, worker: int, *, reset: bool = False, crafted: int = 0, draft: bool = False) -> Order:
        """Have a worker write its input, or its draft, as its conduct says."""
        out = self._reclaim(self._draft_slot(worker) if draft else self._next_slot(worker))
        momentum = self._given(worker, reset)
        return Order(
            worker, self.step + 1, self._current, momentum, out, crafted, draft, self._rows, self._crafting
        )

    def overwrite(self, worker: int) -> Order:
        """Have an honest worker write its input over its momentum. That input must then be admitted."""
        momentum = self._given(worker, reset=False)
        self._momentum_bank[worker] ^= 1
        self._has_momentum[worker] = False
        return replace(self.order(worker), momentum=momentum)

    def recheck(self, worker: int, *, reset: bool = False) -> Order:
        """Have a referee compute the input that a worker should send."""
        return Order(worker, self.step + 1, self._current, self._given(worker, reset), None)

    def begin(
        self, orders: Sequence[Order], avoid: Sequence[int] | None = None
    ) -> Callable[[], list[Done[Made | None]]]:
        return self.pool.start(self.compute, orders, avoid)

    def run(self, orders: Sequence[Order]) -> list[Made | None]:
        """None is a worker's silence."""
        results = self.pool.map(self.compute, orders)
        for order, made in zip(orders, results, strict=True):
            self.take(order, made)
        return results

    def check_elsewhere(self, results: Iterable[tuple[Order, Made | None, int]]) -> None:
        """Repeat each unchecked input in another process than the one named, and in another order.

        In a sampled step, a process without a past repeats one more.
        """
        own = [(replace(order, out=None), made, by) for order, made, by in results if made and made.is_own]
        unchecked = [each for each in reversed(own) if each[1].is_unchecked]
        checks = [(unchecked, self.begin([it[0] for it in unchecked], [it[2] for it in unchecked]), "")]
        if own and is_sampled(self.step + 1, self.spec.steps):
            sample = own[self.step % len(own)]
            checks.append(([sample], self.pool.start_afresh(self.compute, sample[0]), f". {ADVICE}"))
        for firsts, finish, advice in checks:
            for (order, made, _), (again, _) in zip(firsts, finish(), strict=True):
                if again is None or again.digest != made.digest:
                    what = f"worker {order.worker} got two results for one batch at step {order.step}"
                    raise NotRepeatable(f"the model {NOT_REPEATABLE}: {what}{advice}")

    def take(self, order: Order, made: Made | None) -> None:
        """Call it with each result of `compute` whose bytes are needed, before the next crafting."""
        if made is None or made.repeats is None or order.out is None:
            return
        if (place := self._spares.get(made.repeats)) is None:
            free = set(range(len(self._places), len(self._slots))) - {*self._places, *self._spares.values()}
            place = self._spares.setdefault(made.repeats, min(free)) if free else order.out
            self.slots.to_write(place)[:] = self._crafted[made.repeats]
        self._places[order.out] = place

    def next_step(self, workers: Sequence[int], drafts: Collection[int] = ()) -> Step:
        """On these workers' inputs."""
        pieces = self.read(self.place_of(workers, drafts), range(self.layout.slices))[0]
        return Step(self._rules, self.step + 1, self.state, self.convicted, pieces)

    def place_of(self, workers: Sequence[int], drafts: Collection[int] = ()) -> Place:
        slots = [self._draft_slot(w) if w in drafts else self._next_slot(w) for w in workers]
        return Place(self._current, [self._places[slot] for slot in slots], workers)

    def read(self, place: Place, slices: range) -> tuple[LocalPieces, Floats]:
        """These slices of the inputs, and of the last aggregate."""
        layout, inputs, cut = self.layout, self._readable, slice(slices.start, slices.stop)
        values, scales = layout.pieces(inputs).swapaxes(0, 1)[cut], layout.scales(inputs).T[cut]
        start = _read_only(self._rules.start_of(self._states[place.state])[cut])
        arguments = layout, slices, values, scales, place.slots, place.workers
        batch = self.spill.batch if self.spill else 0
        return PiecesByGroups(*arguments).by(batch) if batch else LocalPieces(*arguments), start

    def craft(self, seen: Sequence[int], drafts: Collection[int]) -> int:
        """Show the lab these inputs, and return how many vectors it crafted."""
        self._crafting, self._spares = self._crafting + 1, {}
        return len(self.next_step(seen, drafts).craft(self._room_for_crafted))

    def combine(self, entries: Entries) -> Combined:
        return self.next_step([entry.worker for entry in entries]).combine(self.twins_in(entries))

    def next_state(self, step: Step, entries: Entries, combined: Combined) -> Floats:
        """Room beside the current state, with all that a step with this seal and result logs."""
        statistics = next_statistics(
            layout_in(step.number, self.layout, self._rules.spec),
            self.state,
            ((self.input(e.worker), say) for e in entries if (say := self._rules.say(step.number, e.worker))),
            None,
        )
        state = step.next_state(entries, combined, self._room_for_state, statistics)
        self._rules.start_of(state)[:] = combined.aggregate
        return state

    def advance(self, log: Buffer) -> None:
        self.apply(state_from_log(self.state, log, self._room_for_state))

    def apply(self, state: Floats) -> None:
        """Finish the next state, and go on from it."""
        advance_state(self.spec, self.step + 1, self.state, state, self._bundle)
        self.adopt(state)

    def adopt(self, state: Floats) -> None:
        """Go on from the next state, which is finished."""
        self.step, self._current, self._rows = self.step + 1, 1 - self._current, len(state)
        self._editions[self._current] += 1

    def admit(self, workers: Iterable[int]) -> None:
        """These workers' inputs become their momenta."""
        for worker in workers:
            self._momentum_bank[worker] ^= 1
            self._has_momentum[worker] = True

    def _room_for_state(self, shape: tuple[int, int], _: object) -> Floats:
        room: Floats = self._states[1 - self._current, : shape[0]]
        return room

    def _room_for_crafted(self, count: int) -> list[Encoded]:
        if count > len(self._crafted):
            raise PluginError(f"the attacks crafted {count} vectors for {self.spec.workers} workers")
        return [(self.layout.scales(data), self.layout.pieces(data)) for data in self._crafted[:count]]

    def _given(self, worker: int, reset: bool) -> int | None:
        used = self._has_momentum[worker] and self.spec.has_momentum and not reset
        return self._places[self._momentum_slot(worker)] if used else None

    def _reclaim(self, slot: int) -> int:
        self._places[slot] = slot
        return slot

    def _momentum_slot(self, worker: int) -> int:
        return self._slot(self._momentum_bank[worker], worker)

    def _next_slot(self, worker: int) -> int:
        return self._slot(1 - self._momentum_bank[worker], worker)

    def _draft_slot(self, worker: int) -> int:
        return self._slot(DRAFT_BANK, worker)

    def _slot(self, bank: int, worker: int) -> int:
        return bank * self.spec.workers + self._ranks[worker]

    def compute(self, order: Order) -> Made | None:
        """Runs in the pool."""
        momentum = None if order.momentum is None else self._readable[order.momentum]
        model, crafted = self._models[order.state], self._readable_crafted[: order.crafted]
        part = (conduct := self.conducts[order.worker]).part(order.step)
        if self.task.device:
            self.task.device.note(model, int(self._editions[order.state]))
        if order.out is None or not (order.draft or "input" in part.decides):
            is_direct = order.out is not None and order.out != order.momentum
            out = self._scratch if order.out is None or not is_direct else self.slots.to_write(order.out)
            task, is_once = self.task, order.is_compared and self.task.wants_second_process
            with (
                task.auditing() if order.out is None else nullcontext(),
                task.unrepeated() if is_once else nullcontext(),
            ):
                found = task.hash_input(model, order.step, order.worker, momentum, out, "norm")
            if order.out is not None and not is_direct:
                self._slots[order.out] = out
            return Made(*found, is_unchecked=is_once, is_own=task.runs_own_code)
        state, out = _read_only(self._states[order.state, : order.rows]), self._slots[order.out]
        job = InputJob(
            self.task, order.step, order.worker, model, momentum, out, crafted, order.draft, state=state
        )
        if crafted and part.copies is not None and (not part.may_decline or conduct.repeats(job)):
            return Made(*self._examine_crafted(order.crafting, part.copies)[1:], 0.0, part.copies)
        self.slots.to_write(order.out)
        loss = conduct.write_input(job)
        return None if loss is None else Made(*examine(self.layout, out)[1:], float(loss))


def _read_only(array: NDArray[Any]) -> NDArray[Any]:
    view = array.view()
    view.flags.writeable = False
    return view
