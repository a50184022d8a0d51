"""A researcher's own attack: loading its file, and running its hooks so that a failure ends the run.

Its inputs are replayed and not stored, so a hook must be a function of its arguments. Some calls are made
twice to check that.
"""

import copy
import sys
import threading
import traceback
from collections import ChainMap
from collections.abc import Callable, Hashable, Mapping
from concurrent.futures import Future
from contextvars import copy_context
from pathlib import Path
from typing import Any, Generic, TypeVar

from turncoat.lab.attacks.base import Attack
from turncoat.process.clean_process import hang_limit_s
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.spec import PluginError, build, load_plugin
from turncoat.spec.plugins import modes_of, running
from turncoat.system.modes import Modes, in_world_of, turn
from turncoat.system.stopwatch import TICK_S, Stopwatch
from turncoat.training.repeating import FIRST_REPEATED, SHOWN_NAMES, Watch, loaded_anew
from turncoat.training.traces import changed, traces
from turncoat.worker.hooks import HUNG

T = TypeVar("T")
A = TypeVar("A", bound=Attack)

SHOWN_FRAMES = 8


def load_attack(path: Path) -> type[Attack]:
    attack = load_plugin(path, "attack")
    if not (isinstance(attack, type) and issubclass(attack, Attack)):
        raise PluginError(f'"attack" in {path} must be a subclass of turncoat.lab.attacks.Attack.')
    return attack


def built_attack(
    kind: type[A], path: Path, settings: Mapping[str, Any], where: str, noted: dict[str, Any] | None = None
) -> A:
    with running(modes_of(path), noted, "setting up"):
        return build(kind, copy.deepcopy(dict(settings)), where)


class Guard(Generic[A]):
    """Runs the hooks of one table's plug-in in this process."""

    def __init__(
        self, name: str, attack: A, path: Path, settings: Mapping[str, Any], own: Modes | None = None
    ) -> None:
        """`settings` are as the spec has them, and `own` is what the attack has set as it was made."""
        self.name, self._attack, self._path = name, attack, path
        self._settings = copy.deepcopy(dict(settings))
        self.modes = ChainMap(dict(own or {}), modes_of(path))
        self._watch = Watch(self._traces)

    def once(self, hook: Callable[[], T]) -> T:
        """Return `hook()`. If it raises or hangs, raise PluginError with the place."""
        result: Future[T] = Future()

        def run() -> None:
            try:
                with running(self.modes):
                    answer = hook()
                result.set_result(answer)
            except BaseException as error:
                result.set_exception(error)

        with turn():
            thread = threading.Thread(
                target=copy_context().run, args=[run], name="attack plug-in", daemon=True
            )
            thread.start()
            stopwatch = Stopwatch()
            while thread.is_alive() and stopwatch.read() < hang_limit_s():
                thread.join(TICK_S)
        frame = sys._current_frames().get(thread.ident or 0)
        if not result.done():
            stack = "".join(traceback.format_stack(frame, SHOWN_FRAMES))
            raise PluginError(f'{stack}The attack "{self.name}" {HUNG} for more than {hang_limit_s():g} s.')
        return result.result()

    def withholds(self) -> bool:
        with in_world_of(self.modes):
            return self._attack.withholds()

    def is_due(self, sort: Hashable) -> bool:
        """Count a call that has just been made, and say whether `repeat` must follow it."""
        return self._watch.is_due(sort)

    def repeat(self, hook: Callable[[A], object], first: object) -> None:
        """Insist that `hook` gives `first` again. Only a new copy shows a top level that draws at random."""
        kept = self._watch.kept
        anew = kept or max(self._watch.calls.values(), default=0) <= max(FIRST_REPEATED)
        if self.once(lambda: hook(self.loaded_anew() if anew else self._attack)) == first:
            return
        if kept:
            raise self._keeps_state(kept)
        raise PluginError(
            f'The attack "{self.name}" {NOT_REPEATABLE}: two calls with the same arguments gave '
            "different results. Draw random numbers from the seed that it is given."
        )

    def without_trace(self, sort: str, hook: Callable[[A], T], fingerprint: Callable[[T], object]) -> T:
        """For a hook whose process depends on the draw or the machines, so that no other may rely on it."""
        before = self._traces()
        answer = self.once(lambda: hook(self._attack))
        if kept := changed(before, self._traces()):
            raise self._keeps_state(kept)
        first = fingerprint(answer)
        if self.is_due(sort):
            self.repeat(lambda attack: fingerprint(hook(attack)), first)
        return answer

    def _traces(self) -> dict[str, object]:
        return traces(self._attack) if self._attack.is_replayed() else {}

    def loaded_anew(self) -> Any:
        """The attack from a module of its own, in which nothing has been left behind."""
        return built_attack(loaded_anew(self._path).attack, self._path, self._settings, "attack")

    def _keeps_state(self, names: list[str]) -> PluginError:
        return PluginError(
            f'The attack "{self.name}" keeps state in {", ".join(names[:SHOWN_NAMES])}. Its hooks run in '
            "many processes, and a crash would lose that. Define learn(self, view, state), and read "
            "turn.state or view.state."
        )
