"""Native kernels behind the products of a small batch with a large weight, in any module.

Such a weight's gradient is a large matrix of low rank, so the backward pass only notes its two factors,
and the encoder multiplies them out in cache. Any call that is out of the ordinary takes PyTorch's own
path, and whatever else reaches a weight, as in a tied embedding, arrives in its `grad` and is added.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, cast

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from turncoat.kernels import linear
from turncoat.kernels.buffers import NO_SPAN, Span
from turncoat.kernels.codec import MAX_FACTOR_ROWS
from turncoat.training.node_hooks import is_hooked
from turncoat.training.recognition import has_hooks
from turncoat.training.stored import MIN_NATIVE_WEIGHTS as MIN_NATIVE_WEIGHTS

LEAST_GAINED_SHARE = 0.1
MATRIX_PRODUCTS = (torch.matmul, Tensor.matmul, Tensor.__matmul__, torch.mm, Tensor.mm)
BIASED_PRODUCTS = (torch.addmm, Tensor.addmm)
TRANSPOSES = tuple(getattr(torch._C._functions, f"{name}Backward0") for name in ("T", "Transpose", "Permute"))


class Notes:
    """The factors that one backward pass left for each weight, by its id."""

    def __init__(
        self, weights: list[nn.Parameter], is_loose: bool = False, keeps_copies: bool = False
    ) -> None:
        self.is_loose = is_loose  # whether the run has the flaw `loose_shortcuts`
        self.keeps_copies = keeps_copies  # since the rest of a plug-in's pass may write into the factors
        self.factors: dict[int, list[tuple[Tensor, Tensor]]] = {id(weight): [] for weight in weights}
        self.served: set[int] = set()  # in any forward pass so far
        self.is_final_pass = False  # a model may itself call autograd inside its forward pass
        self.is_off = False  # for a pass that must take no shortcut
        # In a watched pass: each result, its node before any work in place, and the matrix as it was given.
        self.products: list[tuple[Tensor, Any, Tensor]] | None = None

    def are_hooked(self) -> bool:
        """Whether anything hangs on what this pass's products leave out."""
        return any(
            is_hooked(node)
            or has_hooks(matrix)
            or (
                matrix.grad_fn is not None
                and (is_hooked(matrix.grad_fn) or has_hooks(cast(Tensor, matrix._base)))
            )
            for _, node, matrix in self.products or ()
        )


def serve_linear_layers(module: nn.Module, notes: Notes) -> None:
    """Only `forward` of each stock Linear is replaced, so its hooks still run and nothing else slows down."""
    for layer in module.modules():
        inherits_forward = type(layer).forward is nn.Linear.forward and "forward" not in vars(layer)
        if isinstance(layer, nn.Linear) and inherits_forward:
            vars(layer)["forward"] = partial(_forward, layer, notes)


def _forward(layer: nn.Linear, notes: Notes, input: Tensor) -> Tensor:
    weight, bias = layer.weight, layer.bias
    y = _product(notes, input, weight, bias)
    return functional.linear(input, weight, bias) if y is None else y


class EveryProduct(TorchFunctionMode):
    """Serves a product however it is written, at the price of a call to Python for every operation."""

    def __init__(self, notes: Notes) -> None:
        super().__init__()
        self._notes = notes

    def __torch_function__(
        self,
        func: Callable[..., Any],
        types: Any,
        args: tuple[Any, ...] = (),
        kwargs: dict[str, Any] | None = None,
    ) -> Any:
        y = None
        if func is functional.linear:
            named = dict(zip(("input", "weight", "bias"), args, strict=False), **kwargs or {})
            y = _product(self._notes, named["input"], named["weight"], named.get("bias"))
        elif not kwargs and len(args) == 2 and func in MATRIX_PRODUCTS:
            y = self._times(*args, None)
        elif not kwargs and len(args) == 3 and func in BIASED_PRODUCTS:
            y = self._times(args[1], args[2], args[0])
        return func(*args, **kwargs or {}) if y is None else y

    def _times(self, x: Tensor, matrix: Tensor, bias: Tensor | None) -> Tensor | None:
        """`x @ matrix + bias`, where the matrix may be a weight or its transpose."""
        weight = getattr(matrix, "_base", None)
        if weight is None:
            return _product(self._notes, x, matrix, bias, by_columns=True)
        is_transpose = (
            (matrix.shape, matrix.stride()) == (weight.shape[::-1], weight.stride()[::-1])
            and matrix.grad_fn is not None
            and not (matrix._backward_hooks or matrix.retains_grad)
            and (self._notes.is_loose or _only_transposes(matrix.grad_fn, weight))
        )
        return _product(self._notes, x, weight, bias, transposed=matrix) if is_transpose else None


def _only_transposes(node: Any, weight: Tensor) -> bool:
    """Whether nothing else lies between, such as a model's own function that returns a view."""
    return type(node) in TRANSPOSES and getattr(node.next_functions[0][0], "variable", None) is weight


def _product(
    notes: Notes,
    x: Tensor,
    weight: Tensor,
    bias: Tensor | None,
    by_columns: bool = False,
    transposed: Tensor | None = None,
) -> Tensor | None:
    """`x @ weight.T + bias`, or with `by_columns` `x @ weight + bias`. None if it is out of the ordinary."""
    if id(weight) not in notes.factors or weight.dim() != 2 or weight.numel() < MIN_NATIVE_WEIGHTS:
        return None
    outputs, inputs = weight.shape[::-1] if by_columns else weight.shape
    is_ordinary = (
        not notes.is_off
        and _is_plain(x)
        and x.shape[-1:] == (inputs,)
        and 0 < x.numel() <= MAX_FACTOR_ROWS * inputs
        and (bias is None or (_is_plain(bias) and bias.shape == (outputs,) and bias.is_contiguous()))
        and not has_hooks(weight)
        and (weight.requires_grad or notes.is_loose)
        and not torch.is_autocast_enabled("cpu")
        and not torch._C._are_functorch_transforms_active()
    )
    if not is_ordinary:
        return None
    notes.served.add(id(weight))
    apply: Callable[..., Tensor] = NativeProduct.apply
    y = apply(x.contiguous(), weight, bias, (notes, by_columns, x.numel() // inputs, inputs, outputs))
    if notes.products is not None and y.grad_fn is not None:
        notes.products.append((y, y.grad_fn, weight if transposed is None else transposed))
    return y


def _is_plain(tensor: Tensor) -> bool:
    return (
        type(tensor) in (Tensor, nn.Parameter)
        and tensor.layout is torch.strided
        and not tensor.is_nested
        and tensor.dtype is torch.float32
        and tensor.is_cpu
    )


def _span(tensor: Tensor | None) -> Span:
    """One that is not contiguous float32 counts as empty, and so is refused."""
    if tensor is None:
        return NO_SPAN
    is_readable = tensor.dtype is torch.float32 and tensor.is_contiguous()
    return linear.span_at(tensor.data_ptr(), tensor.numel() if is_readable else 0)


class NativeProduct(torch.autograd.Function):
    """For a weight that lies by columns, the two kernels change places."""

    @staticmethod
    def forward(
        ctx: Any, x: Tensor, weight: Tensor, bias: Tensor | None, call: tuple[Notes, bool, int, int, int]
    ) -> Tensor:
        notes, by_columns, rows, inputs, outputs = ctx.call = call
        ctx.save_for_backward(x, weight)
        ctx.factors = notes.factors[id(weight)]
        y = x.new_empty((*x.shape[:-1], outputs))
        if not by_columns:
            linear.forward(_span(x), _span(weight), _span(bias), _span(y), (rows, inputs, outputs))
            return y
        linear.backward(_span(x), _span(weight), _span(y), (rows, outputs, inputs))
        return y if bias is None else y.add_(bias)

    @staticmethod
    def backward(ctx: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        x, weight = (
            ctx.saved_tensors
        )  # this may run a checkpointed part again, which must be served as before
        notes, by_columns, rows, inputs, outputs = ctx.call
        needs_dx, _, needs_bias, _ = ctx.needs_input_grad
        with torch._C.DisableTorchFunction():
            dy, flat_x = gradients[0].reshape(rows, outputs).contiguous(), x.view(rows, inputs)
            bias_gradient = dy.sum(0) if needs_bias else None
            left, right = (flat_x, dy) if by_columns else (dy, flat_x)
            if not notes.is_final_pass or torch.is_grad_enabled():
                dx = dy @ (weight.T if by_columns else weight)
                return dx.view(x.shape), left.T @ right, bias_gradient, None
            if notes.keeps_copies:
                left, right = left.clone(), right.clone()
            ctx.factors.append((left.detach(), right.detach()))
            if not needs_dx:
                return None, None, bias_gradient, None
            dx = x.new_empty(x.shape)
            if by_columns:
                linear.forward(_span(dy), _span(weight), NO_SPAN, _span(dx), (rows, outputs, inputs))
            else:
                linear.backward(_span(dy), _span(weight), _span(dx), (rows, inputs, outputs))
            return dx, None, bias_gradient, None


def gains_from_every_product(module: nn.Module, x: Tensor, is_loose: bool) -> bool:
    """Whether only `EveryProduct` would serve a good share of the weights. It uses the module up."""
    weights = [weight for weight in module.parameters() if weight.requires_grad]
    serve_linear_layers(module, Notes(weights))
    with EveryProduct(others := Notes(weights, is_loose)):
        module(x)
    gained = sum(weight.numel() for weight in weights if id(weight) in others.served)
    return gained >= LEAST_GAINED_SHARE * sum(weight.numel() for weight in weights)
