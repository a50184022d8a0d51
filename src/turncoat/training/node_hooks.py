"""Finds hooks on autograd's nodes, which the shortcuts leave out or would give other arguments.

PyTorch has no call that lists them. But all Python hooks of one kind on a node share a dict, which the
handle of one more hook refers to, and one counter numbers all handles. A model may also search the graph for
a node that the shortcuts have replaced. Every such search starts at a tensor's `grad_fn`.
"""

import sys
from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle

GRAD_FN = vars(torch._C.TensorBase)["grad_fn"]
EDGE_FINDER = torch.autograd.graph._get_grad_fn_or_grad_acc.__code__

_looks = 0


def count_looks() -> None:
    """From now on, in this process."""
    type.__setattr__(Tensor, "grad_fn", property(_counted_grad_fn))


def looks_taken() -> int:
    """It stays the same for as long as only PyTorch and Turncoat get at nodes."""
    return _looks


def _counted_grad_fn(tensor: Tensor) -> Any:
    global _looks
    node, caller = GRAD_FN.__get__(tensor), sys._getframe(1)
    package = caller.f_globals.get("__name__", "").partition(".")[0]
    _looks += node is not None and (package not in ("torch", "turncoat") or caller.f_code is EDGE_FINDER)
    return node


def handles_made() -> int:
    """It stays the same for as long as nobody registers a hook of any kind."""
    return RemovableHandle.next_id


def is_hooked(node: Any) -> bool:
    for register in (node.register_hook, node.register_prehook):
        with register(print) as handle:
            if len(handle.hooks_dict_ref()) > 1:
                return True
    return False


def have_hooked_accumulators(parameters: Iterable[Tensor]) -> bool:
    with torch.enable_grad():
        nodes = (GRAD_FN.__get__(each.view_as(each)) for each in parameters if each.requires_grad)
        return any(is_hooked(node.next_functions[0][0]) for node in nodes)
