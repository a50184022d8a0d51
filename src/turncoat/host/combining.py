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
from turncoat.defenses.local import local
from turncoat.exchange.choice import are_stripes_quicker, may_use_sums
from turncoat.exchange.group import Group
from turncoat.exchange.in_place import InPlace
from turncoat.exchange.stripes import MATRICES, Stripes, reserved_bytes
from turncoat.exchange.sums import SpreadPieces, Sums
from turncoat.host.owner_work import Handout, hand_out_pieces, hand_out_sums
from turncoat.host.statistics import next_statistics
from turncoat.host.step import Encoded, Rules, Step
from turncoat.kernels.examine import Examined, examine
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.protocol.draw import redone_slices
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Built, Version
from turncoat.protocol.record import Admitted, Entry
from turncoat.spec.layout import Bytes, aligned
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Lab, Seen, Sent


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


class Combining:
    def __init__(self, manifest: Manifest, bundle: Path, arena: Arena, lab: Lab, most_slices: int) -> None:
        """`most_slices` is what this host may have to hold when another is lost, or 0 for a lone one."""
        self._spec, self._layout, self._arena = manifest.spec, manifest.layout, arena
        self._rules = Rules(manifest, bundle, lab)
        self._may_sum = may_use_sums(manifest.spec, self._rules.defense, lab)
        self._exchange: tuple[tuple[Attempt, bytes], Exchange] | None = None
        self._pages, self._noted_basis = Pages(manifest.layout, arena.slots), b""
        self._notebook: Notebook | None = None
        self._reserved = 0 if self._may_sum else reserved_bytes(manifest.layout, most_slices)

    def prepare(self) -> None:
        """Get the memory that the first attempt without a machine would else wait for. Blocks."""
        if self._reserved:
            self._arena.reserve(self._reserved, MATRICES)

    def notebook_for(self, version: Version) -> Notebook | None:
        """For the inputs on top of a version, if sums can serve. Called on the loop's thread."""
        rules, standing = self._rules, version.standing
        if self._may_sum and self._noted_basis != standing.basis:
            wants_distances = rules.defense.rule.uses_start and rules.defense.scope == "whole"
            point = rules.start_of(version.state) if wants_distances else None
            self._notebook = Notebook(self._pages, point, has_squares=bool(rules.lab.held(standing.step + 1)))
            self._noted_basis = standing.basis
        return self._notebook

    def exchange_for(self, attempt: Attempt, version: Version, group: Group) -> Exchange:
        """What the preview and the seals on top of a version share. Called on the loop's thread."""
        key = attempt, version.standing.basis
        if self._exchange is None or self._exchange[0] != key:
            self._exchange = None  # so that its blocks can serve again
            self._exchange = key, self._new_exchange(version, group)
        return self._exchange[1]

    def _new_exchange(self, version: Version, group: Group) -> Exchange:
        if self._takes_sums(version, group) and (notebook := self.notebook_for(version)):
            return Sums(self._arena, self._rules.start_of(version.state), notebook)
        if group.size == 1:
            return InPlace(self._layout, self._arena)
        return Stripes(self._layout, self._arena, group.held[group.rank], self._reserved)

    def preview(
        self,
        group: Group,
        exchange: Exchange,
        version: Version,
        inputs: Mapping[int, Bytes],
        on_crafted: Callable[[list[Examined], Seen], None],
    ) -> None:
        """Report the lab's vectors as whole encoded inputs, and what it saw."""
        layout, step = self._layout, self._step(version, exchange.gather(group, inputs))
        crafted: list[Bytes] = []

        def room(count: int) -> list[Encoded]:
            crafted.extend(self._arena.take_input("crafted") for _ in range(count))
            for data in crafted:
                data[: layout.scales_bytes] = 0
            cut = group.cuts[group.rank]
            return [(layout.scales(data)[cut], layout.pieces(data)[cut]) for data in crafted]

        encoded = step.craft(room)
        settle = group.begin_settling(step.number)
        if group.others:
            self._share(group, encoded, crafted)
        self._pages.forget(map(self._arena.slot, crafted))
        settle()
        on_crafted([examine(layout, data) for data in crafted], Seen(tuple(step.pieces.workers.tolist()), ()))

    def combine(
        self,
        group: Group,
        exchange: Exchange,
        version: Version,
        inputs: Mapping[int, Bytes],
        seal: Future[Sealed],
    ) -> None:
        """All that the next inputs wait for comes first. Checks and measurements run beside those.

        On a guess the `seal` is still to come, or raises `Abandoned`.
        """
        began_at = time.monotonic()
        pieces = exchange.gather(group, inputs)
        drawn = redone_slices(self._spec, version.standing.basis)
        brought = pieces.begin_bringing(drawn) if isinstance(pieces, SpreadPieces) else dict
        step = self._step(version, pieces)
        with group.balance.deferring():
            start, combined = step.start, step.combine()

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
        statistics = next_statistics(self._layout, version.state, inputs.values(), group)
        entries = seal.result().entries if self._rules.lab.learns else ()
        state = step.next_state(entries, combined, self._arena.take, statistics)
        whole, last = self._rules.start_of(state), self._rules.start_of(version.state)
        finish_join = group.begin_join(combined.aggregate, whole, like=last)
        took_s = time.monotonic() - began_at
        handouts = dict.fromkeys(slices, usual)
        handouts |= {index: hand_out(index, *arrays) for index, arrays in brought().items()}
        if was_sealed := seal.done():
            seal.result().on_combined(slices, handouts)
        finish_join()
        built, sealed = step.build(state, combined, took_s), seal.result()
        if not was_sealed:
            sealed.on_combined(slices, handouts)
        sealed.on_built(built)

        note = step.note(sealed.sent, combined)
        group.begin_settling(step.number)()
        sealed.on_noted(note)

    def may_guess(self, exchange: Exchange) -> bool:
        """A plug-in would notice a call that comes to nothing, and so would the stripes' matrix."""
        has_plugin = self._spec.optimizer.file or plugin_files_of(self._spec.defense)
        return not has_plugin and not isinstance(exchange, Stripes)

    def _takes_sums(self, version: Version, group: Group) -> bool:
        """From what all members know alike. Within one computer, sums spare the copies of all pieces."""
        if not self._may_sum or self._spec.exchange.path == "sums" or group.is_on_one_computer:
            return self._may_sum
        held = len(self._rules.lab.held(version.standing.step + 1))
        return not are_stripes_quicker(self._layout, self._rules.defense, group.size, held)

    def _share(self, group: Group, encoded: Sequence[Encoded], inputs: Sequence[Bytes]) -> None:
        """Fill whole inputs from every member's slices of them, in one exchange."""
        layout, count = self._layout, len(encoded)
        pieces = "pieces", layout.dtype, (count, layout.width)
        row = np.dtype([("scales", np.float32, (aligned(4 * count + 1) // 4,)), pieces])  # never empty
        part, whole = np.zeros((len(group.held[group.rank]), 1), row), np.empty((layout.slices, 1), row)
        for index, (scales, values) in enumerate(encoded):
            part["scales"][:, 0, index], part["pieces"][:, 0, index] = scales, values
        group.join(part.view(np.int8), whole.view(np.int8))
        for index, data in enumerate(inputs):
            layout.scales(data)[:] = whole["scales"][:, 0, index]
            layout.pieces(data)[:] = whole["pieces"][:, 0, index]

    def _step(self, version: Version, pieces: Pieces) -> Step:
        return Step(self._rules, version.standing.step + 1, version.state, version.standing.convicted, pieces)
