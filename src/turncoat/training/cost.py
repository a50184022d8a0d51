"""What a gradient costs. A convolution or a transformer uses each parameter many times, so it is timed."""

import math
import time
from functools import partial
from pathlib import Path
from typing import NamedTuple

import torch
from torch.nn.modules.module import register_module_forward_hook

from turncoat.spec.plugins import running
from turncoat.spec.schema import Spec
from turncoat.training.data.examples import Examples
from turncoat.training.data.sources import load_examples
from turncoat.training.forked import in_fork
from turncoat.training.losses import LOSSES
from turncoat.training.models import build_model
from turncoat.training.network import Network

PARAMETER_SAMPLE_S = 0.1e-9  # of a dense layer, for each parameter and each sample of a batch
MOST_TIMED, MOST_TRIED = 20_000_000, 500_000_000  # parameters
FEWEST_SAMPLES, MOST_SAMPLES = 2, 16
TRIALS = 3
BACKWARD_COPIES = 2  # of the largest activation, beside all that the forward pass has left


class Cost(NamedTuple):
    gradient_s: float  # processor time
    activation_bytes: int = 0


def cost_of(spec: Spec, base: Path, size: int, saved_bytes: int) -> Cost:
    """That of one gradient, for a checked spec whose model has `size` parameters and saves so many bytes.

    A timing is rounded to a power of two, so that equal models mostly get equal figures.
    """
    dense_s = size * spec.data.batch * PARAMETER_SAMPLE_S
    if spec.model.file is None and spec.model.name == "mlp":
        return Cost(dense_s, (1 + BACKWARD_COPIES) * saved_bytes)
    examples = load_examples(spec.data, base, base, spec.flaws)
    if size > MOST_TIMED:
        gradient_s = dense_s * int(examples.train_y[0].size)  # one label for each token
        if size > MOST_TRIED or spec.compute.device == "cuda":
            return Cost(gradient_s, (1 + BACKWARD_COPIES) * saved_bytes)
        tried = in_fork(partial(_tried, spec, base, examples, FEWEST_SAMPLES, 0), Cost)
        return tried._replace(gradient_s=gradient_s)
    tried = in_fork(partial(_tried, spec, base, examples, MOST_SAMPLES, TRIALS), Cost)
    return tried._replace(gradient_s=max(dense_s, math.exp2(round(math.log2(tried.gradient_s)))))


def _tried(spec: Spec, base: Path, examples: Examples, samples: int, trials: int) -> Cost:
    torch.set_num_threads(1)
    loss = LOSSES["mse" if examples.form.regression else "cross_entropy"]
    network = Network(build_model(spec.model, examples.form, base), loss)
    rows = [row % len(examples.train_x) for row in range(min(spec.data.batch, samples))]
    x, y = map(torch.from_numpy, examples.seen(examples.train_x[rows], examples.train_y[rows]))
    times_s = []
    for _ in range(trials):
        began_s = time.thread_time()
        with running():
            torch.autograd.backward(network.loss(x, y))
        times_s.append(time.thread_time() - began_s)
    scale = spec.data.batch / len(rows)
    return Cost(max(min(times_s, default=0), 1e-6) * scale, round(_activation_bytes(network, x) * scale))


def _activation_bytes(network: Network, x: torch.Tensor) -> int:
    """An estimate from what the layers return."""
    kept, largest = 0, 0

    def note(layer: torch.nn.Module, _: object, output: object) -> None:
        nonlocal kept, largest
        parts = output if isinstance(output, tuple) else [output]
        size = sum(part.numel() * part.element_size() for part in parts if isinstance(part, torch.Tensor))
        kept += 0 if list(layer.children()) else size
        largest = max(largest, size)

    with running(), register_module_forward_hook(note):
        network.logits(x)
    return kept + BACKWARD_COPIES * largest
