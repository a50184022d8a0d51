"""What goes wrong in a researcher's own files, as opposed to our bugs."""

import difflib
from collections.abc import Iterable, Mapping
from typing import TypeVar

from turncoat.system.failures import as_reason as as_reason
from turncoat.system.failures import carried

T = TypeVar("T")


@carried("experiment")
class SpecError(ValueError):
    """A spec or a flag asks for something that cannot be done. `field` is its dotted name."""

    def __init__(self, field: str, message: str) -> None:
        super().__init__(field, message)
        self.field = field
        self.message = message

    def __str__(self) -> str:
        return f"{self.field}: {self.message}" if self.field else self.message


@carried("experiment")
class PluginError(Exception):
    """A researcher's code failed. The text is its traceback, or the reason."""


@carried("experiment")
class Unanswered(PluginError):
    """It hung, or ended its processes again and again."""


@carried("experiment")
class Wavers(PluginError):
    """It gave two results for the same arguments."""


@carried("machine")
class Hindered(PluginError):
    """Its machine did not let it finish, which says nothing against it."""


def suggestion(name: str, known: Iterable[str]) -> str:
    """A sentence that proposes the nearest known name, with a space before it, or nothing."""
    close = difflib.get_close_matches(name.lower(), list(known), n=1)
    return f' Did you mean "{close[0]}"?' if close else ""


def choose(registry: Mapping[str, T], name: str, where: str) -> T:
    """Look `name` up for the field `where`."""
    if name not in registry:
        choices = ", ".join(sorted(registry))
        raise SpecError(where, f'"{name}" is not known.{suggestion(name, registry)} It accepts: {choices}.')
    return registry[name]
