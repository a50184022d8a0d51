"""The loss: a built-in, or a researcher's own. Each takes rows of outputs and labels, and gives a mean."""

from collections.abc import Callable
from pathlib import Path

from torch import Tensor, nn
from torch.nn import functional

from turncoat.spec.errors import SpecError, choose
from turncoat.spec.schema import LossSpec, Table
from turncoat.spec.seeds import derive
from turncoat.spec.settings import build
from turncoat.training.plugins import bind_plugin
from turncoat.training.randomness import seeded
from turncoat.training.stored import Form

Loss = Callable[[Tensor, Tensor], Tensor]

OF_TARGETS: dict[str, Loss] = {
    "mse": functional.mse_loss,
    "mae": functional.l1_loss,
    "huber": functional.huber_loss,
}
LOSSES: dict[str, Loss] = {"cross_entropy": functional.cross_entropy, **OF_TARGETS}


def check_loss(spec: LossSpec, form: Form) -> None:
    if spec.file is None and spec.name in LOSSES and (spec.name in OF_TARGETS) != form.regression:
        task = "classification" if form.regression else "regression"
        raise SpecError("loss.name", f'is {spec.name}, which needs data.task = "{task}".')


def make_loss(spec: LossSpec, module: nn.Module, base: Path, top_seed: bytes | int = 0) -> Loss:
    if spec.file is not None:
        with seeded(derive(top_seed, "loss")):
            return bind_plugin(base / spec.file, "loss", "loss", spec.settings, 2, model=module)
    build(Table, spec.settings, "loss")
    return choose(LOSSES, spec.name, "loss.name")
