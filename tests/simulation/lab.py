"""What a host knows of the attacks, and the traits of a run that decide which guesses it makes."""

from typing import NamedTuple

from tests.simulation.arithmetic import VECTORS
from turncoat.protocol.participation import nobody


class Traits(NamedTuple):
    """The defaults are those of the main job on one computer."""

    stripes_from: int | None = None  # so many held workers make the pieces travel
    may_craft_in_vain: bool = True
    learns: bool = False
    has_drafts: bool = False
    awaits_lull: bool = False
    rehearses: bool = False  # the result travels with the crafted vectors
    guesses_pieces: bool = False
    starved: float = 0  # gradients' times for which a seal's thread gets no core once it has its candidate


class Lab:
    def __init__(self, scenario):
        self._scenario, traits, setting = scenario, scenario.traits, scenario.setting
        self.may_craft_in_vain, self.learns = traits.may_craft_in_vain, traits.learns
        self.reads_convictions = traits.learns or (setting.heeds_convictions and not setting.spec.audit.expel)

    def first(self, step):
        return nobody(step)

    def plugins(self):
        return []

    def held(self, step):
        return [worker for worker in self._scenario.liars if "held" in self._scenario.habits(worker, step)]

    def copies(self, step):
        """It is wrong about those who also have the habit "false_input"."""
        return {w: w % VECTORS for w in self.held(step) if "huge" not in self._scenario.habits(w, step)}
