"""The memory that a forward pass leaves for its backward pass. It errs low, since runs are refused by it."""

from collections.abc import Callable

import torch
from torch import Tensor
from torch.multiprocessing.reductions import StorageWeakRef


def saved_bytes(forward: Callable[[], Tensor]) -> int:
    """What goes only with the output, and so no parameter or constant. 0 if it cannot be watched."""
    sizes: dict[StorageWeakRef, int] = {}

    def note(tensor: Tensor) -> Tensor:
        if tensor.layout == torch.strided:
            sizes[StorageWeakRef(tensor.untyped_storage())] = tensor.untyped_storage().nbytes()
        return tensor.detach()

    def alive() -> int:
        return sum(size for storage, size in sizes.items() if not storage.expired())

    try:
        with torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor):
            note(output := forward())
    except Exception:  # `torch.func` allows no such hooks, and other checks name a model's own errors
        return 0
    before = alive()
    del output
    return before - alive()
