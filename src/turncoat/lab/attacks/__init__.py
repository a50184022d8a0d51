"""The scripted attackers that a spec can name. A plug-in subclasses `Attack` or `CraftedAttack`."""

from turncoat.lab.attacks import backdoors, copies, disruption, fang, poison, shifts, solo
from turncoat.lab.attacks.base import DECLINE, Attack, CraftedAttack, Turn
from turncoat.lab.attacks.solo import write_scaled
from turncoat.lab.attacks.view import SealedView, View
from turncoat.spec import build, choose
from turncoat.spec.schema import AttackSpec

__all__ = [
    "ATTACKS",
    "BACKDOORS",
    "DECLINE",
    "Attack",
    "CraftedAttack",
    "SealedView",
    "Turn",
    "View",
    "make_attack",
    "write_scaled",
]

ATTACKS: dict[str, type[Attack]] = {
    "alie": shifts.Alie,
    "sleeper": shifts.Sleeper,
    "ipm": shifts.Ipm,
    "min_max": shifts.MinMax,
    "min_sum": shifts.MinSum,
    "center": shifts.Center,
    "rop": shifts.Rop,
    "random_direction": shifts.RandomDirection,
    "fang_trim": fang.FangTrim,
    "fang_krum": fang.FangKrum,
    "mimic": copies.Mimic,
    "delayed": copies.Delayed,
    "sign_flip": solo.SignFlip,
    "gaussian": solo.Gaussian,
    "not_finite": solo.NotFinite,
    "rush": solo.Rush,
    "label_flip": poison.LabelFlip,
    "backdoor": poison.Backdoor,
    "dba": backdoors.Dba,
    "neurotoxin": backdoors.Neurotoxin,
    "bad_owner": disruption.BadOwner,
    "false_accuser": disruption.FalseAccuser,
    "cover_up": disruption.CoverUp,
    "equivocate": disruption.Equivocate,
    "flood": disruption.Flood,
    "slow": disruption.Slow,
    "withhold": disruption.Withhold,
    "silent": disruption.Silent,
}


BACKDOORS = [name for name, kind in ATTACKS.items() if issubclass(kind, poison.Backdoor)]


def make_attack(table: AttackSpec, where: str) -> Attack:
    """The built-in attack that a table names, with its settings checked."""
    return build(choose(ATTACKS, table.name, f"{where}.name"), table.settings, where)
