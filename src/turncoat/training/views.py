"""Refuses a model that holds a trained parameter's memory in any other way than by that parameter.

A view or an array stays behind when the parameter moves into the vector. So a trial moves the parameters, and
then looks at all that the model and its loss can reach. Garbage is out of reach, collected or not.
"""

import gc
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from types import CodeType, ModuleType, NoneType

import numpy as np
import torch
from torch import Tensor, nn

from turncoat.spec.errors import SpecError
from turncoat.spec.layout import Floats

TYING_ADVICE = "To tie weights, assign the parameter (a.weight = b.weight), or take the view in forward()."
NOT_SEARCHED = sys.stdlib_module_names | {"numpy", "torch", "turncoat"}  # the globals of these packages
HOLD_NOTHING = str, bytes, int, float, bool, NoneType, CodeType


def refuse_shared_memory(tensors: list[tuple[str, Tensor]]) -> None:
    """Each parameter gets its own place in the vector, so two that share memory would be trained apart."""
    by_storage: dict[int, list[tuple[str, Floats]]] = defaultdict(list)
    for name, tensor in sorted(tensors, key=lambda named: not named[1].requires_grad):
        if tensor.dtype is not torch.float32:
            continue
        near = by_storage[tensor.untyped_storage().data_ptr()]
        for other, values in near:
            if np.shares_memory(values, tensor.detach().numpy()):
                raise SpecError("model", f'its "{other}" and "{name}" share memory. {TYING_ADVICE}')
        if tensor.requires_grad:
            near.append((name, tensor.detach().numpy()))


@contextmanager
def refusing_views(module: nn.Module, criterion: object) -> Iterator[None]:
    """For the first passes. A view that these take anew is none of the memory that was left."""
    trained = {name: each for name, each in module.named_parameters() if each.requires_grad and each.numel()}
    left = {name: each.data for name, each in trained.items()}
    for parameter in trained.values():
        parameter.data = parameter.data.clone()
    yield
    starts, ends = np.array([_bounds(each) for each in left.values()]).T
    is_held = np.zeros(len(left), bool)
    for start, end in filter(None, map(_bounds, _reachable(module, criterion))):
        is_held |= (starts < end) & (start < ends)
    if is_held.any():
        raise SpecError(
            "model",
            f'it keeps a view of "{[*left][is_held.argmax()]}", which would stay at its initial values. '
            f"{TYING_ADVICE} If those values are meant, make the parameter from a .clone() of them.",
        )


def _reachable(*roots: object) -> Iterator[object]:
    seen: dict[int, object] = {}
    for name, module in sys.modules.copy().items():
        if name.partition(".")[0] in NOT_SEARCHED and issubclass(type(module), ModuleType):
            seen |= {id(each): each for each in gc.get_referents(module) if type(each) is dict}
    level = {id(each): each for each in roots}
    while level:
        yield from level.values()
        seen |= level
        found = [each for each in gc.get_referents(*level.values()) if type(each) not in HOLD_NOTHING]
        level = {key: each for each in found if (key := id(each)) not in seen}  # each `id` is audited


def _bounds(thing: object) -> tuple[int, int] | None:
    """The addresses between which an array's or a dense tensor's values lie."""
    if not issubclass(type(thing), (Tensor, np.ndarray)):  # `isinstance` would wake a lazy object
        return None
    if isinstance(thing, np.ndarray):
        return np.lib.array_utils.byte_bounds(thing) if thing.size else None
    with suppress(RuntimeError):  # it has no memory of its own
        if isinstance(thing, Tensor) and thing.numel():
            last = sum((size - 1) * stride for size, stride in zip(thing.shape, thing.stride(), strict=True))
            return thing.data_ptr(), thing.data_ptr() + (last + 1) * thing.element_size()
    return None
