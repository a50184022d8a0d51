"""Builds a researcher's attack in its own process, describes it, and calls its hooks."""

from collections.abc import Callable, Iterable
from functools import cache, cached_property, partial
from types import SimpleNamespace
from typing import Any, cast, get_args

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.lab.attacks.base import DECLINE, Attack, CraftedAttack, Turn
from turncoat.lab.attacks.encoded import clear_padding
from turncoat.lab.attacks.poison import flatten
from turncoat.lab.attacks.solo import write_scaled
from turncoat.lab.attacks.view import SealedView, View, asked_of_view
from turncoat.lab.plugin.job import RemoteInputJob, RemoteTask
from turncoat.lab.plugin.view import shown
from turncoat.plugins import server
from turncoat.protocol.statements import NOTHING, Kind, Signed, Signer, Statement
from turncoat.spec import PluginError, Spec, build
from turncoat.spec.frozen.boundary import before_poisoning
from turncoat.spec.layout import Bytes, Floats
from turncoat.spec.memory import pack_state, unpack_state
from turncoat.spec.old_patches import patching
from turncoat.training.data.poisoning import knowing
from turncoat.training.randomness import carried_states, positions, take_carried
from turncoat.training.traces import changed, traces
from turncoat.worker.hooks import Reply

BUILT_IN = "turncoat.lab.attacks."  # how their modules' names begin
CONSTANT = "withholds", "is_replayed", "poisons", "learns", "needs_pieces", "tries_defense", "only_copies"
WRAPPERS = property, cached_property, classmethod


class Traits(Struct, frozen=True):
    """All that the lab must know of an attack without calling it."""

    base: tuple[str, str]  # the module and the name of its nearest built-in class
    values: dict[str, Any]  # of that class's fields
    settings: list[str]  # the names of all its fields
    own: frozenset[str]  # the methods that the plug-in defines
    constants: dict[str, bool]
    touched: list[Kind]
    vectors: int
    asked: dict[str, set[str] | None]  # what each hook reads of its view


_Traces = dict[str, object]
_built: dict[str, tuple[Attack, _Traces, _Traces]] = {}  # by table, with its first and last traces


def _build(settings: dict[str, Any], where: str) -> Attack:
    kind = server.defined("attack")
    if not (isinstance(kind, type) and issubclass(kind, Attack)):
        raise PluginError(f'"attack" in {server.path()} must be a subclass of turncoat.lab.attacks.Attack.')
    return build(kind, settings, where)


def _traces(attack: Attack) -> _Traces:
    return traces(attack) if attack.is_replayed() else {}


def traits(settings: dict[str, Any], where: str) -> Traits:
    attack = _build(settings, where)
    kinds = type(attack).__mro__
    base = next(kind for kind in kinds if kind.__module__.startswith(BUILT_IN))
    theirs = (vars(kind) for kind in kinds if kind not in base.__mro__)
    return Traits(
        base=(base.__module__.removeprefix(BUILT_IN), base.__name__),
        values={name: getattr(attack, name) for name in cast(type[Attack], base).__struct_fields__},
        settings=list(attack.__struct_fields__),
        own=frozenset(
            name
            for defined in theirs
            for name, value in defined.items()
            if (callable(value) or isinstance(value, WRAPPERS)) and value is not getattr(base, name, None)
            if name == "__post_init__" or not name.startswith("__")
        ),
        constants={name: bool(getattr(attack, name)()) for name in CONSTANT if hasattr(base, name)},
        touched=[kind for kind in get_args(Kind) if attack.touches(kind)],
        vectors=getattr(attack, "vectors", 1) if isinstance(attack, CraftedAttack) else 1,
        asked={name: asked_of_view(getattr(type(attack), name, None)) for name in ("craft", "learn")},
    )


def call(
    settings: dict[str, Any], where: str, is_flat: bool, hook: str, *arguments: object
) -> tuple[object, bool, list[str], list[str]]:
    """Its result, whether it drew, and the names of what has changed since loading and in this call."""
    if (key := repr((settings, where, is_flat))) not in _built:
        with patching(for_good=True):
            attack = _build(settings, where)
        if is_flat:
            flatten(attack)
        _built[key] = attack, _traces(attack), _traces(attack)
    attack, first, last = _built[key]
    before = hook in ("craft", "learn") and positions()
    result = globals()[hook](attack, *arguments)
    _built[key] = attack, first, (now := _traces(attack))
    return result, bool(before) and before != positions(), changed(first, now), changed(last, now)


def method(
    attack: Attack,
    name: str,
    arguments: list[Any],
    named: dict[str, Any],
    states: Any,
    facts: Iterable[Any] = (),
) -> object:
    if name == "conventions":
        arguments[0] = msgspec.convert(arguments[0], Spec)
    if name in ("poison", "poison_from"):
        before_poisoning()
    take_carried(states)
    with knowing(facts):
        return getattr(attack, name)(*arguments, **named), carried_states()


def craft(attack: CraftedAttack, told: dict[str, Any], name: str) -> Floats | None:
    return checked_craft(attack, name, shown(told))


def checked_craft(attack: CraftedAttack, name: str, view: View) -> Floats | None:
    """A copy of what a plug-in crafts, or None if it declines."""
    with np.errstate(over="ignore", invalid="ignore"):
        if (answer := attack.craft(view)) is DECLINE:
            return None
        vectors = np.array(answer, np.float32, order="C", ndmin=3)
    if vectors.shape != (attack.vectors, *view.start.shape):
        raise PluginError(
            f'craft of the attack "{name}" must return shape {view.start.shape}, not {vectors.shape[1:]}.'
        )
    for vector in vectors:
        clear_padding(view.pieces.layout, view.slices, vector)
    return vectors


def learn(attack: Attack, told: dict[str, Any]) -> bytes:
    return new_section(attack, cast(SealedView, shown(told)))


def new_section(attack: Attack, view: SealedView) -> bytes:
    state = unpack_state(view.section)
    attack.learn(view, state)
    return pack_state(state, "loose_attack_state" in view.spec.flaws)


def remember(attack: CraftedAttack, told: dict[str, Any]) -> None:
    attack.remember(shown(told))


def write_input(attack: Attack, told: list[Any], out: Bytes, turn: dict[str, Any]) -> tuple[bool, bool]:
    """Whether it has written, and whether a second call does the same."""
    task = RemoteTask(*told)
    task.layout.extras(out)[:] = 0  # of which a hook need not know

    def has_written(out: Bytes) -> bool:
        answer: object = attack.write_input(job := RemoteInputJob.of(task, out), Turn(**turn))
        if answer is DECLINE:
            write_scaled(job, 1.0)
        return answer is not None

    first, again = has_written(out), _room_for(len(out))
    if not first:
        return False, True
    again[:] = out  # as it would find its outbox
    return True, has_written(again) and np.array_equal(out.view(np.uint32), again.view(np.uint32))


@cache
def _room_for(size: int) -> Bytes:
    return np.empty(size, np.uint8)


def audit(attack: Attack, turn: dict[str, Any], committed: bytes) -> bytes | None:
    """No host could read another answer, so the worker would be silent without saying that it withholds."""
    answer = attack.audit(Turn(**turn), committed, partial(server.ask, "recompute"))
    if answer is not None and not (isinstance(answer, bytes | bytearray) and len(answer) == len(NOTHING)):
        raise PluginError(f"An attack's audit() must return {len(NOTHING)} bytes, not {answer!r:.80}.")
    return answer


def own(attack: Attack, turn: dict[str, Any], result: Floats) -> Floats | None:
    answer: object = attack.own(Turn(**turn), result)
    if not isinstance(answer, np.ndarray | None):
        raise PluginError(f"An attack's own() must return a NumPy array, not {type(answer).__name__}.")
    return answer


def speak(
    attack: Attack, turn: dict[str, Any], signed: Any, patience_s: float, asked_at: float, frames: list[bytes]
) -> list[bytes] | None:
    """The worker keeps its key, and signs what the attack asks it to."""

    def sign(statement: Statement) -> Signed:
        return msgspec.convert(server.ask("sign", statement), Signed)

    signer, frame = cast(Signer, SimpleNamespace(sign=sign)), partial(server.ask, "frame")
    reply = Reply(
        msgspec.convert(signed, Signed), signer, cast(Callable[..., bytes], frame), patience_s, asked_at
    )
    said: Any = attack.speak(Turn(**turn), reply, frames)
    return None if said is None else list(said)
