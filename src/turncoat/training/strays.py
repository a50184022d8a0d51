"""Finds tensors that a loss would train, and that are no part of the model's vector.

A trial sees one batch. A tensor that only a rare class reaches shows in a later pass, which then fails.
"""

from collections.abc import Iterable

from torch import Tensor, nn

from turncoat.spec.errors import PluginError


class Strays:
    def __init__(self, module: nn.Module) -> None:
        self._own = set(module.parameters())
        self._last: set[Tensor] = set()
        self._watched: set[Tensor] = set()

    def refuse_in(self, loss: Tensor) -> None:
        """A plain tensor is no parameter if each pass makes its own, as for a penalty."""
        found = leaves(loss) - self._own
        lasting = {each for each in found if isinstance(each, nn.Parameter)} | (found & self._last)
        for tensor in lasting - self._watched:
            tensor.register_hook(_refuse)  # type: ignore[no-untyped-call]
        self._last, self._watched = found or self._last, lasting or self._watched


def _refuse(gradient: Tensor | None) -> None:
    """The dummy input of a reentrant checkpoint gets none."""
    if gradient is not None and gradient.numel():
        raise PluginError(f"In the model or its loss, {untrained([gradient])}")


def leaves(loss: Tensor) -> set[Tensor]:
    seen, waiting = set(), [loss.grad_fn]
    while waiting:
        if (node := waiting.pop()) is not None and node not in seen:
            seen.add(node)
            waiting += [after for after, _ in node.next_functions]
    return {node.variable for node in seen if hasattr(node, "variable")}


def untrained(tensors: Iterable[Tensor]) -> str:
    return (
        f"a parameter of shape {max(tuple(each.shape) for each in tensors)} is not among the model's, and "
        "would never be trained. Register it in the model as it is built (a list needs nn.ModuleList), "
        "where a loss finds it through its argument `model`. Or freeze it with requires_grad_(False), "
        "but then give any checkpoint() that it feeds use_reentrant=False, or those layers get no gradient."
    )
