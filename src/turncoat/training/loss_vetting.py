"""Refuses a researcher's loss under which a run would be another experiment than it seems."""

from contextlib import suppress

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from turncoat.spec.errors import SpecError
from turncoat.spec.plugins import plugin_errors
from turncoat.training.data.examples import Examples
from turncoat.training.network import Network
from turncoat.training.stored import IGNORED
from turncoat.training.strays import leaves, untrained

TRIED_LOGITS = 1 << 26  # over all the labels that are tried
FEWEST_TRIED, MOST_TRIED = 4, 256  # of the commonest classes
NO_LABEL = 1 << 40


def refuse_untrained(network: Network, x: Tensor, y: Tensor) -> None:
    """A tensor that asks for a gradient is no parameter if each pass makes its own, as for a penalty.

    Nor if it gets none, as the dummy input of a reentrant checkpoint.
    """
    with plugin_errors(), torch.enable_grad():
        first = leaves(network.loss(x.clone(), y.clone()))
        second = leaves(loss := network.loss(x.clone(), y.clone()))
        if lasting := (first & second) - set(network.module.parameters()):
            torch.autograd.backward(loss)
    held = [each for layer in network.module.modules() for each in tree_leaves(vars(layer))]
    held += [each for layer in held if isinstance(layer, nn.Module) for each in layer.parameters()]
    found = {each for each in (*first, *held) if isinstance(each, nn.Parameter)} | lasting
    found -= {each for each in lasting if each.grad is None}
    if left := [
        each for each in found - set(network.module.parameters()) if each.requires_grad and each.numel()
    ]:
        raise SpecError("model", untrained(left))


def refuse_own_ignoring(network: Network, examples: Examples, rows: int) -> None:
    """The accuracy would count a label that the loss passes over, by `ignore_index`, a mask or a weight.

    Such a label gets no gradient, whether it fills a batch of `rows` or half of one.
    """
    if examples.form.regression:
        return
    classes, rows = examples.form.classes, max(2, rows)
    logits = (torch.randn(rows, classes) / 100).requires_grad_()

    def is_passed_over(label: int, beside: int) -> bool:
        with suppress(Exception), torch.enable_grad():  # a loss may refuse labels that it would never get
            loss = network.criterion(logits.clone(), torch.tensor([label, beside]).repeat(rows)[:rows])
            gradient = torch.autograd.grad(loss, logits)[0] if loss.requires_grad else 0 * logits
            moves = gradient.nan_to_num().any(1)
            return not moves[::2].any() and bool(moves.any()) == (label != beside)
        return False

    written = np.arange(classes) if examples.labels is None else examples.labels
    y = examples.train_y if examples.windows is None else examples.test_y  # a token file may be of any size
    sizes = np.bincount(y[y != IGNORED], minlength=classes)
    commonest = np.argsort(-sizes, kind="stable")[
        : np.clip(TRIED_LOGITS // logits.numel(), FEWEST_TRIED, MOST_TRIED)
    ]
    tried = {int(each): written[each] for each in (*commonest, 0, classes - 1) if sizes[each]}
    others = list(tried)[:2]
    if written.dtype.kind in "iuf":  # its author may expect a label as it was written, such as 255 or -1
        tried |= {int(each): each for each in written[[0, -1]] if not 0 <= each < classes}
    for label, name in tried.items():
        if not is_passed_over(label, label) or (
            label not in range(classes) and is_passed_over(NO_LABEL, NO_LABEL)
        ):
            continue
        if any(is_passed_over(label, other) for other in others if other != label):
            raise SpecError(
                "loss.file",
                f"loss() ignores the label {label}, but the accuracy would count the data's label "
                f"{str(name).removesuffix('.0')}. Name the label to ignore in data.ignore_label, and take it "
                "out of the loss, which is then given only the labels that count.",
            )
