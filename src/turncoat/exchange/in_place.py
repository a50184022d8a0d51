"""What a lone host has in place of the stripes exchange: it reads the pieces where they lie."""

from collections.abc import Mapping

from turncoat.defenses import LocalPieces
from turncoat.exchange.checked import CheckedLocal
from turncoat.exchange.group import Group
from turncoat.spec.layout import Bytes, Layout
from turncoat.worker.arena import Arena


class InPlace:
    """An `Exchange`."""

    def __init__(self, layout: Layout, arena: Arena) -> None:
        self._layout, self._arena = layout, arena

    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> LocalPieces:
        """The caller keeps the inputs for as long as the pieces are read."""
        workers = sorted(inputs)
        slots = [self._arena.slot(inputs[worker]) for worker in workers]
        pieces = CheckedLocal.of_inputs(self._layout, self._arena.slots, slots, workers)
        pieces.link = group
        return pieces
