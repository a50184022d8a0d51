"""Defenses: one rule a file, each with its bound, over pieces that may lie on many machines."""

from turncoat.defenses.bounds import Deviation, from_honest_mean, from_honest_only
from turncoat.defenses.context import Context
from turncoat.defenses.defense import RULES, STAGES, Defense, combine, make_defense
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Link, Pieces, squared_distance
from turncoat.defenses.rule import Combined
from turncoat.defenses.tables import plugin_files_of

__all__ = [
    "RULES",
    "STAGES",
    "Combined",
    "Context",
    "Defense",
    "Deviation",
    "Link",
    "LocalPieces",
    "Pieces",
    "combine",
    "from_honest_mean",
    "from_honest_only",
    "make_defense",
    "plugin_files_of",
    "squared_distance",
]
