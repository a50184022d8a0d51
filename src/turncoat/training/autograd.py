"""The gradient of any module, by autograd, encoded while it is being computed.

A large parameter's gradient is encoded as soon as autograd has finished it, and is then freed, so a worker
never holds the whole vector as float32. A piece's bits depend only on its own values, so the order does not
matter. The pieces that several parameters share wait for the end, with the small parameters and the factors.
"""

from collections.abc import Callable
from contextlib import nullcontext
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from turncoat.kernels.codec import MAX_FACTOR_ROWS, Factors, Part, Parts
from turncoat.spec.layout import Floats, Layout
from turncoat.spec.plugins import plugin_errors
from turncoat.training.network import Network
from turncoat.training.node_hooks import count_looks, handles_made, have_hooked_accumulators, looks_taken
from turncoat.training.products import MIN_NATIVE_WEIGHTS, EveryProduct, Notes, serve_linear_layers
from turncoat.training.recognition import Harmless, has_hooks
from turncoat.training.stored import Shortcuts

MIN_STREAMED = 1 << 16  # values. Below this, calling back into Python costs more than it saves

Encode = Callable[[Parts, range], None]  # these slices, from parts that begin with the first of them


class Unfinished(BaseException):
    """A shortcut has turned out to be wrong for this pass. Ask again, and it is not taken.

    Not an Exception, so that it is never taken for a plug-in's failure.
    """


class Autograd:
    def __init__(self, network: Network, layout: Layout, every_product: bool, shortcuts: Shortcuts) -> None:
        self._network, self._layout = network, layout
        self._notes = Notes(network.parameters, shortcuts == "loose", keeps_copies=shortcuts == "copied")
        is_plain = shortcuts == "none"
        self._mode = EveryProduct(self._notes) if every_product and not is_plain else None
        if not (every_product or is_plain):
            serve_linear_layers(network.module, self._notes)
        self._is_watched = shortcuts in ("watched", "copied")
        self._minds_looks, self._looks = shortcuts == "copied", 0
        if self._minds_looks:
            count_looks()
        self._goes_plain = False  # in the next pass
        self._unhooked_at = -1  # the count of handles at which no hook was in the way
        self._encode: Encode | None = None
        self._inner: dict[int, range] = {}  # by parameter: the slices that lie wholly within it
        self._ends: dict[int, tuple[Floats, Floats]] = {}  # of the encoded ones: what lies outside those
        for index, (parameter, offset) in enumerate(zip(network.parameters, network.offsets, strict=True)):
            inner = range(-(-offset // layout.width), (offset + parameter.numel()) // layout.width)
            if len(inner) * layout.width >= MIN_STREAMED and not is_plain:
                self._inner[index] = inner
                register: Callable[..., object] = parameter.register_post_accumulate_grad_hook
                register(Harmless(self._on_gradient, index))

    def differentiate(self, model: Floats, x: NDArray[Any], y: NDArray[Any], encode: Encode) -> float:
        """Encode every slice of the gradient once, and return the loss."""
        network, notes = self._network, self._notes
        network.bind(model)
        notes.is_off, self._goes_plain = self._goes_plain, False
        notes.products = [] if self._is_watched and not notes.is_off else None
        self._looks = looks_taken()
        try:
            batch = torch.from_numpy(x), torch.from_numpy(y)
            with plugin_errors(), torch.enable_grad(), self._mode or nullcontext():
                loss = network.loss(*batch)
                self._give_way_to_hooks()
                notes.is_final_pass, self._encode = True, encode
                if loss.requires_grad:
                    _run_backward(loss)
                self._give_way_to_hooks()
            self._encode_the_rest(encode)
            return loss.item()
        finally:
            notes.is_final_pass, self._encode = False, None
            notes.is_off, notes.products = False, None
            self._ends.clear()
            for factors in notes.factors.values():
                factors.clear()
            network.forget_gradients()

    def _give_way_to_hooks(self) -> None:
        notes = self._notes
        if notes.products and self._minds_looks and looks_taken() != self._looks:
            self._goes_plain = True
            raise Unfinished
        if notes.products is None or handles_made() == self._unhooked_at:
            return
        large = (each for each in self._network.parameters if each.numel() >= MIN_NATIVE_WEIGHTS)
        with torch._C.DisableTorchFunction():
            self._goes_plain = notes.are_hooked() or have_hooked_accumulators(large)
        if self._goes_plain:
            raise Unfinished
        self._unhooked_at = handles_made()

    def _on_gradient(self, index: int, parameter: nn.Parameter) -> None:
        if self._encode is None or self._notes.is_off or index not in self._inner or index in self._ends:
            return
        with torch._C.DisableTorchFunction():
            if self._notes.factors[id(parameter)] or has_hooks(parameter) or parameter.grad is None:
                return
            inner, offset = self._inner[index], self._network.offsets[index]
            start, stop = (edge * self._layout.width - offset for edge in (inner.start, inner.stop))
            values = _values(parameter.grad).reshape(-1)
            self._encode(Parts([values[start:stop]]), inner)
            self._ends[index] = values[:start].copy(), values[stop:].copy()
            parameter.grad = None

    def _encode_the_rest(self, encode: Encode) -> None:
        first = 0
        parts: list[Part] = []
        for index, parameter in enumerate(self._network.parameters):
            factors = self._notes.factors[id(parameter)]
            if index not in self._ends:
                parts.append(_part(parameter, factors))
            elif factors or parameter.grad is not None:  # a reentrant checkpoint runs a pass of its own
                del self._inner[index]
                raise Unfinished
            else:
                (head, tail), inner = self._ends[index], self._inner[index]
                encode(Parts([*parts, head]), range(first, inner.start))
                first, parts = inner.stop, [tail]
        encode(Parts(parts), range(first, self._layout.slices))


def _run_backward(loss: Tensor) -> None:
    """`torch.autograd.backward` would leave the function mode, and a checkpointed part must run within it."""
    torch.autograd.graph._engine_run_backward(
        (loss,), (torch.ones_like(loss),), False, False, (), allow_unreachable=True, accumulate_grad=True
    )


def _part(parameter: nn.Parameter, factors: list[tuple[Tensor, Tensor]]) -> Part:
    gradient = parameter.grad
    if factors:
        left, right = factors[0] if len(factors) == 1 else map(torch.cat, zip(*factors, strict=True))
        if gradient is None and len(left) <= MAX_FACTOR_ROWS:
            return Factors(left.numpy(), right.numpy())
        gradient = left.T @ right if gradient is None else left.T @ right + gradient
    return parameter.numel() if gradient is None else _values(gradient)


def _values(gradient: Tensor) -> Floats:
    return (gradient.to_dense() if gradient.is_sparse else gradient).contiguous().numpy()
