"""Whether the native paths give a plug-in the gradient that PyTorch gives it.

They leave out parts of autograd's graph, and what a model may have hung on those cannot all be seen. So
the gradient is also tried both ways, and unless they are seen to agree the model is left to PyTorch. If
they do, each pass is still watched for hooks on those parts, and what they keep for later is copied.
"""

from functools import partial
from itertools import accumulate
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from torch import nn

from turncoat.spec.errors import PluginError
from turncoat.spec.layout import Floats
from turncoat.spec.schema import WorkerSpec
from turncoat.training.forked import Forks
from turncoat.training.node_hooks import have_hooked_accumulators
from turncoat.training.products import MIN_NATIVE_WEIGHTS
from turncoat.training.stored import Description, Shortcuts
from turncoat.training.task import Task

TRIALS = 3  # rounding can flip a ReLU, but hardly in most batches
OF_ITS_OWN = 1e-3  # the error that a parameter's gradient may have, as shares of lengths
OF_THE_WHOLE = 1e-5


def allowed_shortcuts(module: nn.Module, wanted: Shortcuts) -> Shortcuts:
    """The `wanted` ones, or none if the module has hooks that they would pass by."""
    is_hooked = _hooks_a_node(module) or (
        wanted != "checked" and have_hooked_accumulators(module.parameters())
    )
    return "none" if is_hooked else wanted


def tried_shortcuts(folder: Path, description: Description, forks: Forks) -> Shortcuts:
    """Those of the description, or none."""
    bare = replace(description, worker=WorkerSpec(), compute=replace(description.compute, once=True))

    def gradients(shortcuts: Shortcuts) -> tuple[list[Floats], bool]:
        task = Task(folder, draft=replace(bare, shortcuts=shortcuts))
        return [task.gradient(task.initial_model, step + 1, 0)[0] for step in range(TRIALS)], task.is_stack

    both: list[Shortcuts] = [description.shortcuts, "none"]
    results = [forks.start(partial(gradients, each), tuple[list[Floats], bool]) for each in both]
    try:
        (ours, is_stack), (plain, _) = (result() for result in results)
    except PluginError:  # if PyTorch alone raises too, the probe will tell
        return "none"
    cuts, differences = list(accumulate(description.sizes)), 0
    untried = {index for index, size in enumerate(description.sizes) if size >= MIN_NATIVE_WEIGHTS}
    for trial in zip(ours, plain, strict=True):
        one, other = (np.split(gradient, cuts) for gradient in trial)
        differences += _differ(one, other)
        untried = {index for index in untried if not other[index].any()}  # as below a layer that starts at 0
    return "none" if differences > TRIALS / 2 or (untried and not is_stack) else description.shortcuts


def _hooks_a_node(module: nn.Module) -> bool:
    """`register_backward_hook` hangs on a module's last operation, and may act only in later steps."""
    return any(layer._get_backward_hooks()[1] for layer in module.modules())  # type: ignore[no-untyped-call]


def _differ(ours: list[Floats], plain: list[Floats]) -> bool:
    slack = OF_THE_WHOLE * np.linalg.norm([np.linalg.norm(each) for each in plain])
    return any(
        np.linalg.norm(one - other) > OF_ITS_OWN * np.linalg.norm(other) + slack
        for one, other in zip(ours, plain, strict=True)
    )
