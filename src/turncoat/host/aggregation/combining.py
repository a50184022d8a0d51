"""The work that all members do together on a thread of their own: the lab's preview, and the combine."""

import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Protocol

import numpy as np

from turncoat.defenses import Pieces, plugin_files_of
from turncoat.defenses.defense import grid_of
from turncoat.defenses.local import local
from turncoat.defenses.pieces import Array
from turncoat.defenses.rounding import Twins
from turncoat.exchange.cargo import Join
from turncoat.exchange.choice import are_stripes_quicker, may_use_sums
from turncoat.exchange.foresight import NEAR
from turncoat.exchange.group import Group
from turncoat.exchange.in_place import InPlace
from turncoat.exchange.stripes import MATRICES, Stripes, reserved_bytes
from turncoat.exchange.sums import SpreadPieces, Sums
from turncoat.host.aggregation.lull import Lull
from turncoat.host.aggregation.statistics import next_statistics
from turncoat.host.aggregation.step import Encoded, Rules, Step
from turncoat.host.audits.owner_work import Handout, hand_out_pieces, hand_out_sums
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.protocol.draw import redone_slices
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Built, Version
from turncoat.protocol.record import Admitted, Entry
from turncoat.spec.layout import Bytes, Floats, layout_in
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Lab, Seen, Sent

SOUND_SCALE = 1e30  # a crafted piece that is malformed has a larger one, or NaN


class Exchange(Protocol):
    """How a host gets at its slices of everyone's inputs. One lasts for one step of one attempt."""

    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> Pieces:
        """Contribute this host's inputs, and return its slices of everyone's."""


@dataclass
class Sealed:
    """A seal, and where its combine reports. Each function is called on the combine's thread."""

    entries: Sequence[Entry | Admitted]
    sent: Sequence[Sent]  # those here
    on_combined: Callable[[range, dict[int, Handout]], None]  # the slices here, and what their owners need
    on_built: Callable[[Built], None]
    on_noted: Callable[[bytes], None]


@dataclass
class Course:
    """What a job does with the inputs that it gathers: a preview, a combine, or one and then the other."""

    on_crafted: Callable[[Sequence[Bytes], Seen], None] | None  # gets whole encoded inputs
    seal: Future[Sealed] | None  # on a guess it is still to come, or raises `Abandoned`
    twins: Twins
    copies: Mapping[int, tuple[int, int]]  # who joins in between, with the ranks of its host and its vector
    drafts: Mapping[int, Bytes]  # which only the lab sees


class Combining:
    def __init__(self, manifest: Manifest, bundle: Path, arena: Arena, lab: Lab, most_slices: int) -> None:
        """`most_slices` is what this host may have to hold when another is lost, or 0 for a lone one."""
        self._spec, self._layout, self._arena = manifest.spec, manifest.layout, arena
        self._rules = Rules(manifest, bundle, lab)
        self._may_sum = may_use_sums(manifest.spec, self._rules.defense, lab)
        self._exchange: tuple[tuple[Attempt, bytes], Exchange] | None = None
        self._pages = Pages(manifest.layout, arena.slots)
        self._notebooks: dict[tuple[int, bytes], Notebook] = {}  # by step and basis. A step may be made again
        self._side, self.lull = NEAR, Lull()
        self.twins_in = self._rules.twins_in
        self._reserved = 0 if self._may_sum else reserved_bytes(manifest.layout, most_slices)

    def prepare(self) -> None:
        """Get the memory that the first attempt without a machine would else wait for. Blocks."""
        if self._reserved:
            self._arena.reserve(self._reserved, MATRICES)

    def notebook_for(self, version: Version) -> Notebook | None:
        """For the inputs on top of a version, if sums can serve. Called on the loop's thread."""
        rules, standing = self._rules, version.standing
        key = standing.step, standing.basis
        if self._may_sum and key not in self._notebooks:
            self._notebooks = {at: each for at, each in self._notebooks.items() if at[0] < standing.step}
            wants_distances = rules.defense.rule.uses_start and rules.defense.scope == "whole"
            point = rules.start_of(version.state) if wants_distances else None
            self._notebooks[key] = Notebook(
                self._pages, point, has_squares=bool(rules.lab.held(standing.step + 1))
            )
        return self._notebooks.get(key)

    def forget(self, step: int) -> None:
        """This step is committed."""
        self._notebooks = {key: each for key, each in self._notebooks.items() if key[0] >= step}

    def exchange_for(self, attempt: Attempt, version: Version, group: Group) -> Exchange:
        """What the preview and the seals on top of a version share. Called on the loop's thread."""
        key = attempt, version.standing.basis
        if self._exchange is None or self._exchange[0] != key:
            if self._exchange and isinstance(self._exchange[1], Sums):
                self._side = self._exchange[1].side
            self._exchange = None  # so that its blocks can serve again
            self._exchange = key, self._new_exchange(version, group)
        return self._exchange[1]

    def _new_exchange(self, version: Version, group: Group) -> Exchange:
        if self._takes_sums(version, group) and (notebook := self.notebook_for(version)):
            return Sums(self._arena, self._rules.start_of(version.state), notebook, self._side)
        if group.size == 1:
            return InPlace(self._layout, self._arena)
        return Stripes(self._layout, self._arena, group.held[group.rank], self._reserved)

    def work(
        self, group: Group, exchange: Exchange, version: Version, inputs: Mapping[int, Bytes], course: Course
    ) -> None:
        """With sums it takes four rounds: a table, the sums, the crafted vectors and the result."""
        group.on_joining = self.lull.begin
        with group.balance.deferring():
            pieces = exchange.gather(group, {**inputs, **course.drafts})
            if course.seal and course.copies and isinstance(pieces, SpreadPieces):
                self._foresee(pieces, version, course)
        if course.on_crafted:
            crafted = self._craft(group, self._step(version, pieces), self._rules.start_of(version.state))
            course.on_crafted(crafted, Seen(tuple(pieces.workers.tolist()), ()))
            copies = {worker: (rank, crafted[index]) for worker, (rank, index) in course.copies.items()}
            inputs = {**inputs, **{w: data for w, (rank, data) in copies.items() if rank == group.rank}}
            if course.seal and not all((self._layout.scales(data) < SOUND_SCALE).all() for data in crafted):
                course.seal.result()  # kernels take only well-formed inputs
            if course.seal and isinstance(pieces, SpreadPieces):
                pieces = pieces.with_copies(copies)
            elif course.seal:
                pieces = exchange.gather(group, inputs)
        if course.seal:
            self._combine(group, exchange, version, inputs, pieces, course.twins, course.seal)

    def _foresee(self, pieces: SpreadPieces, version: Version, course: Course) -> None:
        defense, count = self._rules.defense, len(course.copies)
        grid = grid_of(defense, pieces, self._rules.start_of(version.state))
        if grid and 0 < count == sum(map(len, course.twins)) and not defense.by_slices:
            pieces.foresee(count, defense.rule.first_weights, grid)

    def _craft(self, group: Group, step: Step, start: Floats) -> list[Bytes]:
        """The lab's vectors. Each member makes its slices, and they are joined in one round."""
        layout, cut = self._layout, group.cuts[group.rank]
        crafted: list[Bytes] = []

        def room(count: int) -> list[Encoded]:
            crafted.extend(self._arena.take_input("crafted") for _ in range(count))
            for data in crafted:
                data[: layout.scales_bytes] = 0
            return [(layout.scales(data)[cut], layout.pieces(data)[cut]) for data in crafted]

        with group.balance.deferring():
            encoded = step.craft(room)
        riders: list[Array] = [group.close_balance(), *(scales.copy() for scales, _ in encoded)]
        join = Join(group, [values for _, values in encoded], start, riders)
        group.settle(step.number, [each[0].view(np.uint64) for each in join.sections])
        join.fill([layout.pieces(data) for data in crafted])
        for index, data in enumerate(crafted, 1):
            layout.scales(data)[:] = np.concatenate([each[index] for each in join.sections]).view(np.float32)
        self._pages.forget(map(self._arena.slot, crafted))
        return crafted

    def _combine(
        self,
        group: Group,
        exchange: Exchange,
        version: Version,
        inputs: Mapping[int, Bytes],
        pieces: Pieces,
        twins: Twins,
        seal: Future[Sealed],
    ) -> None:
        """All that the next inputs wait for comes first. Checks and measurements run beside those."""
        began_at = time.monotonic()
        step = self._step(version, pieces)
        with group.balance.deferring():
            start, combined = step.start, step.combine(twins)

        # Before the lab's exchanges, since owners repeat only the defense's.
        slices, hand_out = pieces.slices, partial(hand_out_pieces, self._arena, pieces, start, [*group.plans])
        if isinstance(pieces, SpreadPieces):
            usual = hand_out_sums(pieces, start, combined.aggregate)
        else:
            here, matrix = (
                local(pieces),
                exchange.matrix if isinstance(exchange, Stripes) else self._arena.slots,
            )
            usual = hand_out(slices.start, matrix, here.block.slots, here.scales, inputs)
        statistics = next_statistics(
            layout_in(step.number, self._layout, self._rules.spec), version.state, inputs.values(), group
        )
        entries = seal.result().entries if self._rules.lab.learns else ()
        state = step.next_state(entries, combined, self._arena.take, statistics)
        whole, last = self._rules.start_of(state), self._rules.start_of(version.state)
        join = (isinstance(pieces, SpreadPieces) and pieces.joining) or Join(
            group, [combined.aggregate], last
        )
        took_s = time.monotonic() - began_at

        def ask_owners() -> None:
            drawn = redone_slices(self._spec, version.standing.basis)
            brought = pieces.bring(drawn) if isinstance(pieces, SpreadPieces) else {}
            redone = {index: hand_out(index, *arrays) for index, arrays in brought.items()}
            seal.result().on_combined(slices, dict.fromkeys(slices, usual) | redone)

        # A worker answers in order, so a slow or deadly hook of the next step would else hold this one up.
        costs_nothing = seal.done() and not (group.others and isinstance(pieces, SpreadPieces))
        if owners_go_first := costs_nothing or bool(self._rules.lab.plugins()):
            ask_owners()
        join.fill([whole])
        built, sealed = step.build(state, combined, took_s), seal.result()
        sealed.on_built(built)
        self.lull.wait()
        if not owners_go_first:
            ask_owners()

        note = step.note(sealed.sent, combined)
        group.settle(step.number)
        sealed.on_noted(note)

    def may_guess(self, version: Version, group: Group) -> bool:
        """A plug-in would notice a call that comes to nothing, and so would the stripes' matrix."""
        return not self._has_plugin and (group.size == 1 or self._takes_sums(version, group))

    @property
    def may_be_in_vain(self) -> bool:
        """Whether whole steps may be made on a guess, with their previews."""
        lab = self._rules.lab
        return self._may_sum and lab.may_craft_in_vain and not (self._has_plugin or lab.plugins())

    @property
    def _has_plugin(self) -> bool:
        return bool(self._spec.optimizer.file or plugin_files_of(self._spec.defense))

    def _takes_sums(self, version: Version, group: Group) -> bool:
        """From what all members know alike. Within one computer, sums spare the copies of all pieces."""
        if not self._may_sum or self._spec.exchange.path == "sums" or group.is_on_one_computer:
            return self._may_sum
        held = len(self._rules.lab.held(version.standing.step + 1))
        return not are_stripes_quicker(self._layout, self._rules.defense, group.size, held)

    def _step(self, version: Version, pieces: Pieces) -> Step:
        return Step(self._rules, version.standing.step + 1, version.state, version.standing.convicted, pieces)
