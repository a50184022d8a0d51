"""A module whose trainable parameters are views of one flat vector.

The vector is the parameters in the order of `module.parameters()`, each once. It usually lies in
read-only memory that all of a machine's workers share, so it is pointed at and never copied.
Running statistics are copied out of it, since a pass changes them.
"""

import ctypes
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional

from turncoat.spec.layout import ALIGN, Floats
from turncoat.system.watchdog import note_progress
from turncoat.training.losses import Loss
from turncoat.training.statistics import Statistics
from turncoat.training.stored import IGNORED
from turncoat.training.strays import Strays

MAX_KNOWN_ADDRESSES = 16
BFLOAT16_BITS = torch.int16  # how such logits travel, since NumPy lacks their type


def counted(logits: Tensor, y: Tensor, selects: bool = True) -> tuple[Tensor, Tensor]:
    """One row for each label that counts, or for each example's targets."""
    if y.is_floating_point():
        return logits.reshape(y.shape), y
    logits, y = logits.flatten(0, -2), y.flatten()
    return (logits, y) if not selects or (counts := y != IGNORED).all() else (logits[counts], y[counts])


class Network:
    def __init__(self, module: nn.Module, criterion: Loss = functional.cross_entropy) -> None:
        torch.set_grad_enabled(True)  # whatever their files have set
        self.module, self.criterion = module, criterion
        self.parameters = [
            parameter for parameter in module.parameters() if parameter.requires_grad and parameter.numel()
        ]
        self._sizes = [parameter.numel() for parameter in self.parameters]
        *self.offsets, self.size = accumulate(self._sizes, initial=0)
        self.statistics = Statistics(module)
        self._views: dict[int, list[Tensor]] = {}  # by address; they own no memory
        self._address = 0
        self.autocasts = False  # whether `loss` runs the module in bfloat16
        self.elsewhere: Callable[[NDArray[Any]], NDArray[Any]] | None = None  # in place of the module
        self.strays: Strays | None = None
        self._aligned: Tensor | None = None
        self.renews_caches = False  # whether new weights raise the parameters' versions

    def vector(self, padded: int) -> Floats:
        """A copy of the parameters, and of the running statistics if there is room."""
        vector = np.zeros(padded, np.float32)
        for parameter, offset, size in zip(self.parameters, self.offsets, self._sizes, strict=True):
            vector[offset : offset + size] = parameter.detach().reshape(-1).numpy()
        if self._holds_statistics(vector):
            self.statistics.within(vector)[:] = self.statistics.values()
        return vector

    def _holds_statistics(self, model: Floats) -> bool:
        return 0 < self.statistics.size <= len(model) - self.size

    def fixed_tensors(self) -> dict[str, Tensor]:
        """Frozen parameters and buffers, which are no part of the vector."""
        named = [*self.module.named_parameters(), *self.module.named_buffers()]
        trained = set(self.parameters)
        return {name: tensor for name, tensor in named if tensor not in trained}

    def _address_of(self, model: Floats) -> int:
        if (
            model.dtype != np.float32
            or model.ndim != 1
            or len(model) < self.size
            or not model.flags.c_contiguous
        ):
            raise ValueError(f"a model is a contiguous float32 vector of at least {self.size} values")
        address: int = model.__array_interface__["data"][0]
        return address

    def bind(self, model: Floats) -> None:
        """Point the parameters at `model`. The module may be used only while the caller holds that array."""
        address = self._address_of(model)
        self.note_new_weights()
        if self._holds_statistics(model):
            self.statistics.load(self.statistics.within(model))
        if address % ALIGN:  # a matrix library may add in another order at another alignment
            if self._aligned is None:
                self._aligned = torch.empty(self.size, dtype=torch.float32)
            self._aligned.numpy()[:] = model[: self.size]
            address = self._aligned.data_ptr()
        if address == self._address:
            return
        if address not in self._views:
            if len(self._views) == MAX_KNOWN_ADDRESSES:
                self._views.clear()
            flat = torch.frombuffer((ctypes.c_float * self.size).from_address(address), dtype=torch.float32)
            self._views[address] = [
                flat[offset : offset + size].view(parameter.shape)
                for parameter, offset, size in zip(self.parameters, self.offsets, self._sizes, strict=True)
            ]
        for parameter, view in zip(self.parameters, self._views[address], strict=True):
            parameter.data = view
        self._address = address

    def note_new_weights(self) -> None:
        """As an optimizer's step does."""
        if self.renews_caches:
            torch.autograd.graph.increment_version(self.parameters)

    def logits(self, x: Tensor) -> Tensor:
        """A Hugging Face model gives them under that name, among other things."""
        if self.elsewhere:
            told = torch.from_numpy(self.elsewhere(x.detach().numpy()))
            return told.view(torch.bfloat16) if told.dtype is BFLOAT16_BITS else told
        output = self.module(x)
        logits: Tensor = output.get("logits", output) if isinstance(output, dict) else output
        return logits

    def loss(self, x: Tensor, y: Tensor, *, selects: bool = True) -> Tensor:
        """The batch's loss. The gradients of any earlier loss are forgotten."""
        self.forget_gradients()
        with torch.autocast(x.device.type, torch.bfloat16) if self.autocasts else nullcontext():
            logits = self.logits(x)
        logits, y = counted(logits.float() if self.autocasts else logits, y, selects)
        note_progress()
        loss = self.criterion(logits, y) if len(y) else logits.sum()
        if self.strays:
            self.strays.refuse_in(loss)
        return loss

    def forget_gradients(self) -> None:
        for parameter in self.parameters:
            parameter.grad = None

    @contextmanager
    def evaluating(self) -> Iterator[None]:
        modes = [(layer, layer.training) for layer in self.module.modules()]
        self.module.eval()
        try:
            with torch.no_grad():
                yield
        finally:
            for layer, mode in modes:
                layer.training = mode
