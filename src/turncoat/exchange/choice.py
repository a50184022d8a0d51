"""Which exchange a step takes. Both give the same bits.

The bytes of stripes fall as machines are added, and those of sums grow with the iterations, as do their
rounds of messages. journal/exchanges.md has the measurements behind the constants.
"""

from typing import Any

from turncoat.defenses import Defense
from turncoat.exchange.foresight import NEAR
from turncoat.exchange.group import Group
from turncoat.exchange.in_place import InPlace
from turncoat.exchange.interface import Exchange
from turncoat.exchange.stripes import MATRICES, Gathered, Stripes, reserved_bytes
from turncoat.exchange.sums import Sums
from turncoat.exchange.threads import ThreadPool
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Version
from turncoat.spec import Spec, SpecError
from turncoat.spec.layout import Floats, Layout
from turncoat.system.room import free_memory_bytes
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Lab

LASTING_SHARE = 1 / 8  # of the memory that was free, at most, for pieces to be kept beside the next step's
GUESSED_BYTES = 400 << 20  # of a usual host's pieces, at most. Each step that runs ahead holds its own
ROUND_BYTES_PER_PEER = 60_000  # that would take as long as a round of small messages
MOMENT_BYTES, FINE_MOMENT_BYTES = 1.1, 2.0  # of a packed value: of many inputs on the grid, and otherwise
SUM_BYTES, FINE_SUM_BYTES = 1.0, 3.0  # likewise
POINT_BYTES, FINE_POINT_BYTES = 1.0, 4.0
SPARED_ROUNDS, SPARED_FOR_THE_LAB = 5, 5  # by sums of one iteration. Each further one takes two of them back


class Exchanges:
    """Those of one host. All but `prepare` is for the loop's thread."""

    def __init__(
        self, spec: Spec, layout: Layout, defense: Defense, lab: Lab, arena: Arena, most_slices: int
    ) -> None:
        """`most_slices` is what this host may have to hold when another is lost, or 0 for a lone one."""
        self._spec, self._layout, self._defense, self._lab, self._arena = spec, layout, defense, lab, arena
        self._may_sum = may_use_sums(spec, defense, lab)
        self._has_plugin = bool(spec.optimizer.file or (defense.hooks and not defense.may_sum))
        self._latest: tuple[tuple[Attempt, bytes], Exchange[Any]] | None = None
        self._pages = Pages(layout, arena.slots)
        self._notebooks: dict[tuple[int, bytes], Notebook] = {}  # by step and basis. A step may be made again
        self._side, self._thread = NEAR, ThreadPool("ready", 1)
        self._reserved = 0 if self._may_sum else reserved_bytes(layout, most_slices)
        self._lasting_bytes = LASTING_SHARE * free_memory_bytes()

    def prepare(self) -> None:
        """Get the memory that the first attempt without a machine would else wait for. Blocks."""
        if self._reserved:
            self._arena.reserve(self._reserved, MATRICES)

    def notebook_for(self, version: Version) -> Notebook | None:
        """For the inputs on top of a version, if sums can serve."""
        defense, chain_state = self._defense, version.chain_state
        key = chain_state.step, chain_state.basis
        if self._may_sum and key not in self._notebooks:
            self._notebooks = {at: each for at, each in self._notebooks.items() if at[0] < chain_state.step}
            point = self._start_of(version) if defense.rule.uses_start and defense.scope == "whole" else None
            self._notebooks[key] = Notebook(self._pages, point, bool(self._lab.held(chain_state.step + 1)))
        return self._notebooks.get(key)

    def forget(self, step: int) -> None:
        """This step is committed."""
        self._notebooks = {key: each for key, each in self._notebooks.items() if key[0] >= step}

    def exchange_for(self, attempt: Attempt, version: Version, group: Group) -> Exchange[Any]:
        """What the preview and the seals on top of a version share."""
        key = attempt, version.chain_state.basis
        if self._latest is None or self._latest[0] != key:
            if self._latest and isinstance(self._latest[1], Sums):
                self._side = self._latest[1].side
            before = self._last_gathered(attempt)
            self._latest = None  # so that its blocks can serve again
            self._latest = key, self._new_exchange(version, group, before)
        return self._latest[1]

    def get_ready(self, exchange: Exchange[Any]) -> None:
        """For inputs that are still to be computed."""
        if self._defense.precision == "grid" and self._layout.group > 1:
            self._thread.submit(exchange.get_ready)

    def may_guess(self, version: Version, group: Group) -> bool:
        """Most plug-ins would notice a call that comes to nothing. Drafts would stay among the pieces."""
        has_drafts = bool(self._lab.drafts(version.chain_state.step + 1))
        guesses_pieces = self._guesses_pieces(group.size, group.is_on_one_computer) and not has_drafts
        return not self._has_plugin and (
            group.size == 1 or guesses_pieces or self._takes_sums(version, group)
        )

    def may_be_in_vain(self, hosts: int, is_on_one_computer: bool) -> bool:
        """Whether whole steps may be made on a guess, with their previews."""
        is_plain = self._lab.may_craft_in_vain and not (self._has_plugin or self._lab.plugins())
        return is_plain and (self._may_sum or self._guesses_pieces(hosts, is_on_one_computer))

    def _guesses_pieces(self, hosts: int, is_on_one_computer: bool) -> bool:
        """Only where they travel packed. That takes long, and needs no word from their holders."""
        layout = self._layout
        is_small = layout.workers * layout.input_bytes <= hosts * GUESSED_BYTES
        return is_small and layout.encoding == "int8" and not is_on_one_computer

    def _new_exchange(self, version: Version, group: Group, before: Gathered | None) -> Exchange[Any]:
        if self._takes_sums(version, group) and (notebook := self.notebook_for(version)):
            return Sums(self._arena, self._start_of(version), notebook, self._side)
        if group.size == 1:
            return InPlace(self._layout, self._arena)
        layout, slices = self._layout, group.held[group.rank]
        may_last = layout.workers * len(slices) * layout.width <= self._lasting_bytes
        return Stripes(layout, self._arena, slices, self._reserved, before, may_last)

    def _last_gathered(self, attempt: Attempt) -> Gathered | None:
        """Another attempt's stripes were others."""
        if self._latest and self._latest[0][0] == attempt and isinstance(last := self._latest[1], Stripes):
            return last.gathered
        return None

    def _takes_sums(self, version: Version, group: Group) -> bool:
        """From what all members know alike. Within one computer, sums spare the copies of all pieces."""
        if not self._may_sum or self._spec.exchange.path == "sums" or group.is_on_one_computer:
            return self._may_sum
        held = len(self._lab.held(version.chain_state.step + 1))
        return not are_stripes_quicker(self._layout, self._defense, group.size, held)

    def _start_of(self, version: Version) -> Floats:
        start: Floats = version.state[0].reshape(self._layout.slices, -1)
        return start


def may_use_sums(spec: Spec, defense: Defense, lab: Lab) -> bool:
    obstacles = {
        "float32 inputs have no exact sums": spec.exchange.encoding == "float32",
        "the defense is not a weighted mean": not defense.may_sum,
        "an attack reads single pieces": lab.needs_stripes,
    }
    reasons = [reason for reason, applies in obstacles.items() if applies]
    if reasons and spec.exchange.path == "sums":
        raise SpecError("exchange.path", f'accepts "auto" or "stripes" here, because {reasons[0]}.')
    return not reasons and spec.exchange.path != "stripes" and "term_sums" not in spec.flaws


def are_stripes_quicker(layout: Layout, defense: Defense, machines: int, held: int) -> bool:
    """Between computers, where `held` workers wait for the lab's vector. What both send is left out."""
    is_coarse, sums = defense.precision == "grid" and layout.group > 1, defense.weighted_sums
    moments = 2 if held else 1  # the honest mean is always measured
    sum_bytes = moments * MOMENT_BYTES + sums * SUM_BYTES + (sums - 1) * POINT_BYTES
    if not is_coarse:
        sum_bytes = moments * FINE_MOMENT_BYTES + sums * FINE_SUM_BYTES + (sums - 1) * FINE_POINT_BYTES
    piece_bytes = (layout.workers - held) / machines + bool(held)
    saved_bytes = (sum_bytes - piece_bytes) * layout.padded * (machines - 1) / machines
    more_rounds = SPARED_ROUNDS + SPARED_FOR_THE_LAB * bool(held) - 2 * (sums - 1)
    return saved_bytes > more_rounds * ROUND_BYTES_PER_PEER * (machines - 1)
