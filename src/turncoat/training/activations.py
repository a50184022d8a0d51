"""The memory that a forward pass leaves for its backward pass. It errs low, since runs are refused by it."""

from collections.abc import Callable
from weakref import WeakKeyDictionary

import torch
from torch import Tensor


def saved_bytes(forward: Callable[[], Tensor]) -> int:
    """What goes only with the output, and so no parameter or constant. 0 if it cannot be watched."""
    sizes = WeakKeyDictionary[torch.UntypedStorage, int]()  # such an object lives as long as its memory

    def note(tensor: Tensor) -> Tensor:
        if tensor.layout == torch.strided:
            sizes[tensor.untyped_storage()] = tensor.untyped_storage().nbytes()
        return tensor.detach()

    try:
        with torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor):
            note(output := forward())
    except Exception:  # `torch.func` allows no such hooks, and other checks name a model's own errors
        return 0
    before = sum(sizes.values())
    del output
    return before - sum(sizes.values())
