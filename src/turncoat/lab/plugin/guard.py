"""One table's attack plug-in, as the lab sees and calls it.

Its inputs are replayed and not stored, so a hook must be a function of its arguments. Some calls are made
twice to check that.
"""

import importlib
from collections import Counter
from collections.abc import Callable, Collection, Hashable
from functools import cache, partial
from pathlib import Path
from types import new_class
from typing import Any

import msgspec

from turncoat.lab.attacks.base import Attack
from turncoat.lab.attacks.poison import is_flat
from turncoat.lab.plugin import hooks
from turncoat.plugins.channel import Offers
from turncoat.plugins.process import PluginServer, plugin_at
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.spec import PluginError
from turncoat.spec.errors import Wavers
from turncoat.spec.schema import AttackSpec
from turncoat.training.data.poisoning import label_facts
from turncoat.training.randomness import carried_states, take_carried
from turncoat.training.repeating import FIRST_REPEATED, SHOWN_NAMES, is_repeated

# Inherited code calls none of these, so replacing them changes no other method.
OUTERMOST = {"craft", "learn", "remember", "audit", "own", "speak", "conventions", "had_occasion"}
OUTERMOST |= {"__post_init__", "touches", *hooks.CONSTANT}


class Guard:
    def __init__(
        self,
        table: AttackSpec,
        folder: Path,
        where: str,
        known: hooks.Traits | None = None,
        flaws: Collection[str] = (),
    ) -> None:
        """Raises SpecError for settings that it does not accept. With `known` traits it is not loaded."""
        self.name, self.folder, self._table = table.name, folder.absolute(), (table.settings, where)
        self.plugin = plugin_at(folder / str(table.file))
        self.traits = traits = known or msgspec.convert(
            self.plugin.fact(hooks.traits, *self._table), hooks.Traits
        )
        module, name = traits.base
        base: type[Attack] = getattr(importlib.import_module(f"{hooks.BUILT_IN}{module}"), name)
        self._replaced = traits.own.intersection(dir(base))
        self.attack = self._stand_in(base)
        self._tells_facts = "uninformed_subclasses" not in flaws
        self.drew = False  # whether the last call used the global generators
        self._kept: list[str] = []  # the names of what has changed since it was loaded
        self._left: list[str] = []  # and in the last call
        self._calls: Counter[Hashable] = Counter()

    def inherits(self, hook: str) -> bool:
        """Whether this hook runs only built-in code, so that `attack` can do it here."""
        return hook not in self._replaced and self._replaced <= OUTERMOST | {"write_input"}

    @property
    def runs_in_workers(self) -> bool:
        return not self._replaced <= OUTERMOST - {"audit", "own", "speak"}

    def ask(
        self, hook: Callable[..., Any], *arguments: object, offers: Offers | None = None, anew: bool = False
    ) -> Any:
        """`hook(attack, *arguments)` in the plug-in's process. `hook` is in `hooks`."""
        return self.plugin.run(lambda own: self.ask_of(own, hook, *arguments, offers=offers), anew)

    def ask_of(
        self, own: PluginServer, hook: Callable[..., Any], *arguments: object, offers: Offers | None = None
    ) -> Any:
        result, self.drew, kept, self._left = own.call(
            hooks.call, *self._table, is_flat(self.attack), hook.__name__, *arguments, offers=offers
        )
        self._kept = self._kept or kept
        return result

    def method(self, name: str, /, *arguments: object, **named: object) -> Any:
        """Call one that takes and gives plain values. It draws as if it ran in this process."""
        result, states = self.ask(hooks.method, name, arguments, named, carried_states(), self.facts())
        take_carried(states)
        return result

    def facts(self) -> list[object]:
        """Of the labels that are being poisoned here, for the built-in code that the plug-in calls."""
        return list(label_facts()) if self._tells_facts else []

    def is_due(self, sort: Hashable) -> bool:
        """Count a call that has just been made, and say whether `repeat` must follow it."""
        self._calls[sort] += 1
        return bool(self._kept) or is_repeated(self._calls[sort])

    def repeat(self, again: Callable[[bool], object], first: object) -> None:
        """Insist that `again(anew)` gives `first`. Only a new copy shows a top level that draws at random."""
        if again(bool(self._kept) or max(self._calls.values(), default=0) <= max(FIRST_REPEATED)) != first:
            raise self.wavers()

    def wavers(self) -> PluginError:
        if self._kept:
            return self._keeps_state(self._kept)
        return Wavers(
            f'The attack "{self.name}" {NOT_REPEATABLE}: two calls with the same arguments gave '
            "different results. Draw random numbers from the seed that it is given."
        )

    def without_trace(
        self, hook: Callable[..., Any], *arguments: object, offers: Offers | None = None
    ) -> Any:
        """For a hook whose process depends on the draw or the machines, so that no other may rely on it."""
        ask = partial(self.ask, hook, *arguments, offers=offers)
        answer = ask()
        if self._left:
            raise self._keeps_state(self._left)
        if self.is_due(hook):
            self.repeat(lambda anew: _bits(ask(anew=anew)), _bits(answer))
        return self.said(answer)

    def said(self, answer: Any) -> Any:
        if answer is None and not self.attack.withholds():
            raise PluginError(
                f'A hook of the attack "{self.name}" returned None, but its withholds() is false.'
            )
        return answer

    def _stand_in(self, base: type[Attack]) -> Attack:
        """An instance of its built-in class, whose replaced methods call the plug-in's."""
        traits, names = self.traits, set(self._replaced)
        if not self.inherits("conventions"):
            names.add("conventions")
        methods: dict[str, Any] = {name: self._stub(name) for name in names - set(base.__struct_fields__)}
        methods |= {name: lambda _, value=value: value for name, value in traits.constants.items()}
        methods |= {"touches": lambda _, kind: kind in traits.touched, "vectors": traits.vectors}
        methods["__post_init__"] = lambda _: None
        attack: Attack = new_class(base.__name__, (base,), exec_body=lambda body: body.update(methods))(
            **traits.values
        )
        return attack

    def _stub(self, name: str) -> Callable[..., Any]:
        ask = partial(cache(self.method) if name == "had_occasion" else self.method, name)

        def method(_: Attack, /, *arguments: object, **named: object) -> Any:
            return ask(*arguments, **named)

        vars(method)["asked_of_view"] = self.traits.asked.get(name)
        return method

    def _keeps_state(self, names: list[str]) -> PluginError:
        return PluginError(
            f'The attack "{self.name}" keeps state in {", ".join(names[:SHOWN_NAMES])}. Its hooks run in '
            "many processes, and a crash would lose that. Define learn(self, view, state), and read "
            "turn.state or view.state."
        )


def _bits(answer: Any) -> object:
    return answer.tobytes() if hasattr(answer, "tobytes") else answer
