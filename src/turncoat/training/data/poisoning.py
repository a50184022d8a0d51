"""The one way by which an attack changes examples, so that the ignored label counts in no loss."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, NamedTuple

import numpy as np

from turncoat.training.stored import IGNORED, Form, Handling


class LabelFacts(NamedTuple):
    ignored_class: int = IGNORED
    are_tokens: bool = False


_FACTS: ContextVar[LabelFacts] = ContextVar("of the labels that are being poisoned")


def label_facts() -> LabelFacts:
    """What a built-in attack must know beyond the arguments of `poison`."""
    return _FACTS.get(LabelFacts())


@contextmanager
def knowing(facts: Iterable[Any]) -> Iterator[None]:
    """Also in a plug-in's process, which is told them."""
    token = _FACTS.set(LabelFacts(*facts))
    try:
        yield
    finally:
        _FACTS.reset(token)


def poisoned(change: Callable[[Any, Any], Any], x: Any, y: Any, form: Form, handling: Handling) -> Any:
    """What `change` makes of these tensors."""
    ignored = handling.ignored_class
    with knowing(LabelFacts(ignored, form.tokens and y.ndim > 1 and not form.vocabulary)):
        changed = change(x, y)
    if not changed or ignored == IGNORED:
        return changed
    new_x, labels = changed
    return new_x, y.new_tensor(np.where(np.asarray(labels) == ignored, IGNORED, np.asarray(labels, np.int64)))
