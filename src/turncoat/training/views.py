"""Finds views of parameters that a model keeps. They stay behind when the parameters move into the vector."""

import gc
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from turncoat.spec.errors import PluginError, SpecError
from turncoat.spec.layout import Floats

TYING_ADVICE = "To tie weights, assign the parameter (a.weight = b.weight), or take the view in forward()."
# These read no value of their first argument, and the next none but of their first.
BY_FORM = frozenset(
    {getattr(Tensor, it).__get__ for it in ("shape", "dtype", "device", "ndim", "layout", "is_cuda")}
    | {Tensor.size, Tensor.dim, Tensor.numel, Tensor.__len__, Tensor.is_floating_point, torch.numel}
    | {getattr(Tensor, f"new_{it}") for it in ("empty", "zeros", "ones", "full", "tensor")}
    | {getattr(torch, f"{it}_like") for it in ("empty", "zeros", "ones", "full", "rand", "randn")}
)
LIKE_ANOTHER = frozenset({Tensor.to, Tensor.type_as, Tensor.view_as, Tensor.reshape_as, Tensor.expand_as})


def kept_view(name: str) -> SpecError:
    return SpecError(
        "model", f'it keeps a view of "{name}", which would stay at its initial values. {TYING_ADVICE}'
    )


def watch_for_views(module: nn.Module) -> "StaleViews | None":
    """For a view that only some later batch reaches. None if nothing else holds a parameter's memory.

    That alone is no reason to refuse, since it may be where pretrained weights came from.
    """
    if _held_elsewhere(module):
        gc.collect()
    if not (held := _held_elsewhere(module)):
        return None
    left = Places()
    for name, parameter in held.items():
        left.add(name, parameter)
        parameter.data = parameter.data.clone()
    return StaleViews(left, lambda name: PluginError(str(kept_view(name))))


def _held_elsewhere(module: nn.Module) -> dict[str, nn.Parameter]:
    trained = {name: each for name, each in module.named_parameters() if each.requires_grad}
    storages = {name: each.untyped_storage()._cdata for name, each in trained.items()}
    own = Counter(storages.values())  # and Python's object for a storage holds it once
    return {
        name: trained[name] for name, at in storages.items() if torch._C._storage_Use_Count(at) > own[at] + 1
    }


class Places:
    """Where in memory some named tensors lie."""

    def __init__(self) -> None:
        self._by_storage: dict[int, list[tuple[str, Floats]]] = defaultdict(list)

    def add(self, name: str, tensor: Tensor) -> None:
        if storage := _storage(tensor):
            self._by_storage[storage].append((name, tensor.detach().numpy()))

    def name_of(self, tensor: Tensor) -> str | None:
        near = self._by_storage.get(_storage(tensor), ())
        return next((name for name, other in near if np.shares_memory(other, tensor.detach().numpy())), None)


def _storage(tensor: Tensor) -> int:
    """The address of a dense float32 tensor's storage, or else 0."""
    try:
        return tensor.untyped_storage().data_ptr() if tensor.dtype is torch.float32 else 0
    except RuntimeError:  # sparse, or inside vmap
        return 0


class StaleViews(TorchFunctionMode):
    def __init__(self, left: Places, error: Callable[[str], Exception] = kept_view) -> None:
        super().__init__()
        self._left, self._error = left, error

    def __torch_function__(
        self,
        func: Callable[..., Any],
        types: Any,
        args: tuple[Any, ...] = (),
        kwargs: dict[str, Any] | None = None,
    ) -> Any:
        read = args[1:] if func in BY_FORM else args[:1] if func in LIKE_ANOTHER else args
        for argument in tree_leaves((read, kwargs)):
            if isinstance(argument, Tensor) and (name := self._left.name_of(argument)):
                raise self._error(name)
        return func(*args, **(kwargs or {}))
