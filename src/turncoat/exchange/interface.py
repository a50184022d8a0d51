"""What a step asks of the way in which a host gets at its slices of everyone's inputs."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from typing import Generic, TypeVar

import numpy as np

from turncoat.defenses import Defense, LocalPieces, Pieces
from turncoat.defenses.pieces import Array
from turncoat.defenses.rounding import Twins
from turncoat.exchange.cargo import Join
from turncoat.exchange.group import Group
from turncoat.exchange.handout import Handout, hand_out_pieces
from turncoat.spec.layout import Bytes, Floats, Layout
from turncoat.worker.arena import Arena

P = TypeVar("P", bound=Pieces)
Copies = Mapping[int, tuple[int, Bytes]]  # by worker: the rank of its host, and an input that all hosts have
HandOut = Callable[[Sequence[int]], dict[int, Handout]]  # by slice here, given those that are drawn to redo


class Exchange(ABC, Generic[P]):
    """One lasts for one step of one attempt, so its preview and its seals share what has travelled."""

    def __init__(self, layout: Layout, arena: Arena) -> None:
        self.layout, self.arena = layout, arena

    @abstractmethod
    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> P:
        """Contribute this host's inputs, and return its slices of everyone's."""

    @abstractmethod
    def hand_out(
        self, group: Group, pieces: P, inputs: Mapping[int, Bytes], start: Floats, aggregate: Floats
    ) -> HandOut:
        """For the owners, who repeat all that was done with the pieces up to this call."""

    def hands_out_at_once(self, group: Group) -> bool:
        """Or else that takes a round of messages."""
        return True

    def get_ready(self) -> None:
        """Work that needs no input, for a thread that has nothing to do while those are computed."""

    def foresee(self, pieces: P, defense: Defense, vectors: Mapping[int, int], twins: Twins) -> None:
        """The defense will run on these inputs, and on these workers' copies of crafted vectors."""

    def with_copies(self, group: Group, pieces: P, inputs: Mapping[int, Bytes], copies: Copies) -> P:
        """Those pieces and the copies. `inputs` are all that this host now has."""
        return self.gather(group, inputs)

    def complete_crafted(
        self, group: Group, pieces: P, step: int, crafted: Sequence[Bytes], start: Floats
    ) -> None:
        """Each member has filled its slices of these. One round joins them and settles the balance."""
        layout, cut = self.layout, group.cuts[group.rank]
        riders: list[Array] = [group.close_balance(), *(layout.scales(data)[cut].copy() for data in crafted)]
        last = group.last_sent.crafted if len(crafted) == 1 else None
        like = start if last is None else last
        join = Join(group, [layout.pieces(data)[cut] for data in crafted], like, riders)
        join.send(*self._joined_with(pieces, crafted))
        group.settle(step, [each[0].view(np.uint64) for each in join.sections])
        join.fill([layout.pieces(data) for data in crafted])
        for index, data in enumerate(crafted, 1):
            layout.scales(data)[:] = np.concatenate([each[index] for each in join.sections]).view(np.float32)
        if len(crafted) == 1:
            group.keep(crafted=layout.pieces(crafted[0]))

    def join(self, group: Group, pieces: P, aggregate: Floats, start: Floats) -> Join:
        """Sends the slices here of an aggregate, unless they are under way. `start` is the whole last one."""
        return Join(group, [aggregate], start).send()

    def _joined_with(self, pieces: P, crafted: Sequence[Bytes]) -> list[Join]:
        """What may travel with the crafted vectors, given the slices here of those."""
        return []


class PiecesExchange(Exchange[LocalPieces]):
    """One that gives a host the pieces themselves, so that owners repeat the whole defense."""

    @abstractmethod
    def matrix_of(self, pieces: LocalPieces) -> Array:
        """Where the pieces lie in the arena, as in `PiecesWork`."""

    def hand_out(
        self, group: Group, pieces: LocalPieces, inputs: Mapping[int, Bytes], start: Floats, aggregate: Floats
    ) -> HandOut:
        plans, slices = [*group.plans], pieces.slices

        def hand_out(redone: Sequence[int]) -> dict[int, Handout]:
            arrays, shared = (
                (self.matrix_of(pieces), pieces.block.slots, pieces.scales),
                [*map(self.arena.share, plans)],
            )
            return dict.fromkeys(
                slices, hand_out_pieces(self.arena, pieces, start, shared, slices.start, *arrays, inputs)
            )

        return hand_out
