"""A researcher's `train`, in place of a worker's local steps.

Each call borrows the module, so nothing that it does to that outlasts the call. Its only memory is the slots,
as for `send`.
"""

import copy
import inspect
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from numbers import Real
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from turncoat.spec.errors import PluginError
from turncoat.spec.layout import Floats
from turncoat.spec.plugins import load_plugin, plugin_errors, running
from turncoat.spec.schema import WorkerSpec
from turncoat.spec.seeds import derive
from turncoat.system.watchdog import note_progress
from turncoat.training.borrowing import borrowed
from turncoat.training.local_steps import Held
from turncoat.training.network import Network, counted
from turncoat.training.plugins import keywords_for
from turncoat.training.randomness import seed_globals, seeded
from turncoat.training.statistics import Statistics

OFFERED = ("slots", "step", "worker", "examples", "loss")
WAVERS = (
    "The worker's train() does not repeat itself: the same model and batches gave different results. "
    "Keep all that it remembers in `slots`, and draw only from the global generators."
)


class Batches:
    """Each pass over it gives the same (x, y) tensors, which are the caller's to change."""

    def __init__(self, count: int, batch: Callable[[int], tuple[Any, Any]]) -> None:
        self._count, self._batch = count, batch

    def __len__(self) -> int:
        return self._count

    def __iter__(self) -> Iterator[tuple[Tensor, Tensor]]:
        for turn in range(self._count):
            note_progress()
            x, y = self._batch(turn)
            yield torch.tensor(x), torch.tensor(y)


class Trained(NamedTuple):
    change: Floats  # start − end, unpadded
    statistics: Floats
    slots: Floats
    loss: float

    def has_bits_of(self, other: "Trained") -> bool:
        return all(
            np.asarray(a).tobytes() == np.asarray(b).tobytes() for a, b in zip(self, other, strict=True)
        )


class OwnTraining:
    def __init__(
        self, table: WorkerSpec, base: Path, top_seed: bytes | int = 0, copies: bool = False
    ) -> None:
        """Refuses settings that `train` does not take. It `copies` under the flaw `copied_module`."""
        self._copies = copies
        self._path = path = base / str(table.file)
        with seeded(derive(top_seed, "worker")), plugin_errors():
            self._train = load_plugin(path, "train")
            told = inspect.signature(self._train), path, "train", "worker", table.settings
        self._keywords = partial(keywords_for, *told, 2)
        self._keywords(**dict.fromkeys(OFFERED))

    def apply(
        self, network: Network, batches: Batches, slots: Floats, seed: bytes, held: Held, **offered: int
    ) -> Trained:
        """From the model that `network` is bound to. `held` coordinates get no gradient, and stay."""
        start, slots = network.vector(network.size), slots.copy()
        names = {id(each): name for name, each in network.module.named_parameters()}

        def loss(output: Any, y: Tensor) -> Tensor:
            logits, y = counted(output.get("logits", output) if isinstance(output, dict) else output, y)
            return criterion(logits, y) if len(y) else logits.sum()

        def parameters() -> list[nn.Parameter]:
            return [module.get_parameter(names[id(each)]) for each in network.parameters]

        keywords = self._keywords(slots=slots, loss=loss, **offered)
        module, criterion = network.module, network.criterion
        fixed = {name: tensor.detach() for name, tensor in network.fixed_tensors().items()}
        with running(), np.errstate(all="ignore"), torch.enable_grad():
            with ExitStack() as loan:
                if self._copies:
                    module, criterion = copy.deepcopy((module, criterion))
                else:
                    loan.enter_context(borrowed(module, criterion))
                statistics = Statistics(module)
                if held is not None:
                    _hold(parameters(), held)
                seed_globals(seed)
                told = self._train(module, batches, **keywords)
                end = torch.cat([each.detach().reshape(-1) for each in parameters()]).float().numpy()
                self._refuse_other_changes(fixed, module, statistics)
                moved, told = statistics.values(), told.tolist() if isinstance(told, Tensor) else told
            if told is None or told is module:
                seed_globals(seed)
                with torch.no_grad():
                    told = network.loss(*next(iter(batches))).tolist()
            if not isinstance(told, Real):
                raise PluginError(
                    f"train() in {self._path.name} must train the model that it is given, in place, and "
                    f"return its loss or None. It returned a {type(told).__name__}."
                )
            change = start - end
        if held is not None:
            change[held] = 0
        return Trained(change, moved, slots, float(told))

    def _refuse_other_changes(
        self, fixed: dict[str, Tensor], module: nn.Module, statistics: Statistics
    ) -> None:
        """They would be lost."""
        now, running_ones = dict([*module.named_parameters(), *module.named_buffers()]), statistics.tensors()
        for name, before in fixed.items():
            if (after := now.get(name)) is None or any(after is each for each in running_ones):
                continue
            if not (torch.equal(after, before) or torch.allclose(after, before, 0, 0, equal_nan=True)):
                raise PluginError(
                    f"train() in {self._path.name} has changed {name}, which the model does not train. "
                    "Only trainable parameters and running statistics are sent."
                )


def _hold(parameters: list[nn.Parameter], held: Any) -> None:
    sizes = [each.numel() for each in parameters]
    masks = torch.zeros(sum(sizes), dtype=torch.bool).index_fill(0, torch.from_numpy(held), True)
    for parameter, mask in zip(parameters, torch.split(masks, sizes), strict=True):
        register: Callable[..., object] = parameter.register_hook
        register(partial(torch.masked_fill, mask=mask.view(parameter.shape), value=0))
