"""Shows a plug-in's `craft` or `learn` all slices on every host, as `simulate` and `verify` do.

Nothing that it computes can then depend on how the slices are shared out, and all of its code runs on every
host. The pieces stay where they are until it asks for them. For Turncoat's own measures each host answers for
its slices, and the answers are joined. That needs the same questions in the same order everywhere, so the
hosts compare each before they answer it. If they cannot go on so, as when the hook asks from threads of its
own, every host gets all pieces and the hook is called anew.
"""

import os
from collections.abc import Callable
from dataclasses import fields
from functools import partial
from itertools import count
from typing import Any, Protocol, cast

import msgspec
import numpy as np

from turncoat.defenses import LocalPieces, Pieces
from turncoat.defenses.hook import OF_TASK
from turncoat.defenses.pieces import Array
from turncoat.kernels.parallel import thread_count
from turncoat.lab.attacks.tuning import strongest_shift
from turncoat.lab.attacks.view import SealedView, View, may_ask
from turncoat.lab.plugin.guard import Guard
from turncoat.plugins.process import Died, PluginServer
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.statements import hash_of
from turncoat.spec import PluginError
from turncoat.spec.errors import Wavers
from turncoat.spec.memory import Take
from turncoat.spec.seeds import derive

MAX_BROUGHT_BYTES = 1 << 31  # of all inputs, on each of several hosts
BATCH_BYTES = 1 << 27  # of the pieces that `each_slice` holds at a time
STUCK, DIED = (word.ljust(32) for word in (b"stuck", b"died"))  # in place of a question's hash
PLAIN = "step", "seed", "senders", "members", "convicted", "section", "vector_index", "unseen", "resting"


class Hosts(Protocol):
    def all_gather(self, array: Array) -> list[Array]:
        """Every host's array, in the order of their slices."""


class _Alone:
    def all_gather(self, array: Array) -> list[Array]:
        return [array]


class _Apart(Exception):
    """The hosts' calls cannot go on together, and all of them know it."""

    def __init__(self, said: set[bytes]) -> None:
        self.said = said


def is_alone(view: View) -> bool:
    """Then no other host has a result to compare before the step commits."""
    return len(view.slices) == view.pieces.layout.slices


class Whole:
    """Makes every call of one hook on one view. All hosts make the same calls."""

    def __init__(self, guard: Guard, view: View, hook: Callable[..., Any]) -> None:
        """`view` is of this host's slices, and `hook` is one of `hooks`."""
        self._guard, self._view, self._hook = guard, view, hook
        self._hosts = _Alone() if is_alone(view) else cast(Hosts, view.pieces.link)
        self._brings = False
        theirs, layout = getattr(type(guard.attack), hook.__name__), view.pieces.layout
        moments = (view.mean, view.deviation) if may_ask(theirs, "mean", "deviation") else ()
        plain = {name: getattr(view, name) for name in PLAIN}
        self._told: dict[str, Any] = {
            "plain": plain,
            "layout": {each.name: getattr(layout, each.name) for each in fields(layout)},
            "spec": msgspec.msgpack.encode(view.spec),
            "folder": os.fsencode(guard.folder),
            "defense_seed": view.defense.seed,
            "workers": view.pieces.workers,
            "start": self._joined(view.start),
            "moments": list(map(self._joined, moments)),
        }
        if isinstance(view, SealedView):
            weights = view.weights if may_ask(theirs, "weights") else None
            plain |= {"admitted": view.admitted, "_weights": [weights and np.array(list(weights.values()))]}
            self._told |= {"draw": view.draw, "aggregate": self._joined(view.aggregate)}

    def call(self, *arguments: object, anew: bool = False) -> Any:
        deaths = count(1)
        while True:
            try:
                return self._call(arguments, anew, deaths)
            except _Apart as apart:
                if DIED not in apart.said:
                    self._insist_on_bringing()

    def _call(self, arguments: tuple[object, ...], anew: bool, deaths: "count[int]") -> Any:
        brought = self._brings and self._brought()
        try:
            with self._guard.plugin.server(anew) as own:
                told = self._told | (brought(own.lend) if brought else {})
                offers = {"view": partial(self._on_question, own)}
                result = self._guard.ask_of(own, self._hook, told, *arguments, offers=offers)
        except Died as death:
            self._guard.plugin.on_death(death, next(deaths))
            self._agree(DIED)
        if not isinstance(self._hosts, _Alone):
            self._agree(derive(b"" if result is None else hash_of(result), "end"))
        return result

    def _agree(self, word: bytes) -> None:
        said = {each.tobytes() for each in self._hosts.all_gather(np.frombuffer(word, np.uint8))}
        if len(said) > 1 or word in (STUCK, DIED):
            raise _Apart(said)

    def _on_question(self, own: PluginServer, is_in_turn: bool, question: str, *arguments: Any) -> object:
        view, here = self._view, slice(self._view.slices.start, self._view.slices.stop)
        is_stuck = question == "all pieces" or not (is_in_turn or isinstance(self._hosts, _Alone))
        self._agree(STUCK if is_stuck else derive(0, question, *map(_gist, arguments)))
        if question == "try_vector":
            aggregate, weight = view.try_vector(arguments[0][here])
            return self._joined(aggregate), weight
        if question == "shift":
            return strongest_shift(view, arguments[0][here])
        if question == "pieces":
            first, most = arguments
            at_once = max(1, BATCH_BYTES * view.pieces.layout.slices // _bytes_of(view.pieces))
            return [np.concatenate(each) for each in self._gathered(view.pieces, first, min(most, at_once))]
        pieces = view.pieces.select(arguments[0])
        if question == "mean":
            return self._joined(pieces.mean())
        return self._joined(pieces.distances(None if arguments[1] is None else arguments[1][here]))

    def _insist_on_bringing(self) -> None:
        attack, pieces = f'The attack "{self._guard.name}"', self._view.pieces
        if self._brings:
            raise Wavers(f"{attack} {NOT_REPEATABLE}: machines got different results.")
        if not isinstance(pieces, LocalPieces):
            raise Wavers(
                f"{attack} {NOT_REPEATABLE} from machine to machine. Or it asks for distances from a "
                'thread of its own, which needs exchange.path = "stripes".'
            )
        if _bytes_of(pieces) > MAX_BROUGHT_BYTES and not is_alone(self._view):
            raise PluginError(
                f"{attack} needs all inputs on each machine, which accepts at most "
                f"{MAX_BROUGHT_BYTES >> 30} GiB of them. Call the view's methods from the hook's own thread."
            )
        self._brings = True

    def _brought(self) -> Callable[[Take], dict[str, Any]]:
        """Makes the exchanges, and returns what writes all that the hook could ask for."""
        view, slices = self._view, self._view.pieces.layout.slices
        pieces = self._gathered(view.pieces, 0, slices)
        company = view.company and [view.company.workers, *self._gathered(view.company, 0, slices)]
        context = {
            "memory": view.context.memory,
            "root": view.context.root() if view.defense.root_size else None,
            "task": {
                name: getattr(view.context, name)() for name in view.defense.wanted & OF_TASK - {"root_loss"}
            },
        }
        return lambda take: (
            context
            | {
                "pieces": [_lent(each, take) for each in pieces],
                "company": company and [company[0], *(_lent(each, take) for each in company[1:])],
                "threads": thread_count(),
            }
        )

    def _gathered(self, pieces: Pieces, first: int, count: int) -> list[list[Array]]:
        """Every host's values and scales of these slices."""
        here = cast(LocalPieces, pieces)
        start, end = (
            min(max(edge - here.slices.start, 0), len(here.slices)) for edge in (first, first + count)
        )
        return [
            self._hosts.all_gather(each) for each in here.part(start, end - start).copy_with_spare_slots(1)
        ]

    def _joined(self, part: Array) -> Array:
        parts = self._hosts.all_gather(part)
        return np.concatenate(parts) if len(parts) > 1 else parts[0]


def _lent(parts: Any, take: Any) -> Array:
    room: Array = take((sum(map(len, parts)), *parts[0].shape[1:]), parts[0].dtype)
    return np.concatenate(parts, out=room)


def _bytes_of(pieces: Pieces) -> int:
    return len(pieces) * pieces.layout.input_bytes


def _gist(argument: Any) -> str:
    """What decides a question's exchanges: its ranks and numbers, and not the values of its vectors."""
    if isinstance(argument, np.ndarray):
        return argument.tobytes().hex() if argument.ndim == 1 else "vector"
    return str(argument)
