"""Lends a module to code that may change it in any way, and puts it back as it was.

A copy would not do: a hook, a lambda or a local class still leads to the layers of the original. So every
object stays the one that it is. Tensors get values of their own for the time, and containers are refilled.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from logging import Logger
from types import FunctionType, ModuleType
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

SHARED = (type, FunctionType, ModuleType, Logger, str, bytes, int, float, type(None))  # no part of a module
PLAIN = (dict, OrderedDict, set, list)
TENSOR_HOOKS = ("_backward_hooks", "_post_accumulate_grad_hooks")

Undo = Callable[[], object]


@contextmanager
def borrowed(module: nn.Module, *others: object) -> Iterator[None]:
    """With all that can be reached from these through attributes and containers."""
    seen: dict[int, object] = {}
    # A scripted module keeps its tensors outside Python.
    waiting: list[Any] = [*module.modules(), *module.parameters(), *module.buffers(), *others]
    undos: list[Undo] = []
    try:
        while waiting:
            if type(part := waiting.pop()) in PLAIN and not part:  # as most of a layer's hooks are
                undos.append(part.clear)
            elif not isinstance(part, SHARED) and id(part) not in seen:
                seen[id(part)] = part
                undos += _undos_of(part)
                waiting += _parts_of(part)
        yield
    finally:
        for undo in undos:
            undo()


def _parts_of(whole: Any) -> Iterator[object]:
    if isinstance(whole, dict):
        yield from whole.values()
    elif isinstance(whole, list | tuple | set | deque):
        yield from whole
    elif isinstance(whole, partial):
        yield from (whole.func, whole.args, whole.keywords)
    yield getattr(whole, "__dict__", None)


def _undos_of(part: Any) -> Iterator[Undo]:
    if isinstance(part, dict):
        yield partial(_refill, part, dict(part))
    elif isinstance(part, list | set | deque):
        yield partial(_refill, part, list(part))
    elif isinstance(part, np.ndarray) and part.flags.writeable:
        yield partial(_reset_array, part, part.copy())
    elif isinstance(part, Tensor) and part.is_leaf:
        hooks = {name: dict(getattr(part, name) or {}) for name in TENSOR_HOOKS}
        yield partial(_reset_tensor, part, part.data, part.requires_grad, hooks)
        part.grad, part.data = None, part.data.clone()
    elif isinstance(part, torch.jit.ScriptModule):
        tensors = [*part.named_parameters(recurse=False), *part.named_buffers(recurse=False)]
        yield from (partial(setattr, part, *each) for each in [("training", part.training), *tensors])
    elif isinstance(part, nn.Module):  # a parametrization gives it another class
        yield partial(object.__setattr__, part, "__class__", type(part))


def _refill(container: Any, content: dict[Any, Any] | list[Any]) -> None:
    """Only if it has changed, since some refuse to be written to."""
    pairs: list[tuple[Any, Any]] = [(container, content)]
    if isinstance(content, dict):
        pairs.append((container.values(), content.values()))
    if any(list(map(id, now)) != list(map(id, then)) for now, then in pairs):
        container.clear()
        if isinstance(content, dict):
            for key, value in content.items():
                container[key] = value
        else:
            (container.update if isinstance(container, set) else container.extend)(content)


def _reset_array(array: np.ndarray, values: np.ndarray) -> None:
    """Likewise, since it may be a view of the model's read-only memory."""
    if array.tobytes() != values.tobytes():
        array[...] = values


def _reset_tensor(
    tensor: Tensor, data: Tensor, requires_grad: bool, hooks: dict[str, dict[Any, Any]]
) -> None:
    if not tensor.is_leaf:  # a buffer that a pass has added to in place
        tensor.detach_()
    tensor.grad, tensor.data = None, data
    tensor.requires_grad_(requires_grad)
    for name, had in hooks.items():
        if (has := getattr(tensor, name)) is not None:
            _refill(has, had)
