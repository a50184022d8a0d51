"""What a lone host has in place of the stripes exchange: it reads the pieces where they lie."""

from collections.abc import Mapping

from turncoat.defenses import LocalPieces
from turncoat.exchange.checked import CheckedLocal
from turncoat.exchange.group import Group
from turncoat.exchange.interface import PiecesExchange
from turncoat.spec.layout import Bytes


class InPlace(PiecesExchange):
    def matrix_of(self, pieces: LocalPieces) -> Bytes:
        return self.arena.slots

    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> LocalPieces:
        """The caller keeps the inputs for as long as the pieces are read."""
        workers = sorted(inputs)
        slots = [self.arena.slot(inputs[worker]) for worker in workers]
        pieces = CheckedLocal.of_inputs(self.layout, self.arena.slots, slots, workers)
        pieces.link = group
        return pieces
