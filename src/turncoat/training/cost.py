"""What a gradient costs. A convolution or a transformer uses each parameter many times, so it is timed."""

import math
import time
from functools import partial
from pathlib import Path

import torch

from turncoat.spec.plugins import running
from turncoat.spec.schema import Spec
from turncoat.training.data.examples import Examples
from turncoat.training.data.sources import load_examples
from turncoat.training.forked import in_fork
from turncoat.training.losses import LOSSES
from turncoat.training.models import build_model
from turncoat.training.network import Network

PARAMETER_SAMPLE_S = 0.1e-9  # of a dense layer, for each parameter and each sample of a batch
MOST_TIMED = 20_000_000  # parameters
MOST_SAMPLES = 16
TRIALS = 3


def gradient_s(spec: Spec, base: Path, size: int) -> float:
    """The processor time of one, for a checked spec whose model has `size` parameters.

    A timing is rounded to a power of two, so that equal models mostly get equal figures.
    """
    dense_s = size * spec.data.batch * PARAMETER_SAMPLE_S
    if spec.model.file is None and spec.model.name == "mlp":
        return dense_s
    examples = load_examples(spec.data, base, base)
    if size > MOST_TIMED:
        return dense_s * int(examples.train_y[0].size)  # one label for each token
    timed_s = in_fork(partial(_timed_s, spec, base, examples), float)
    return max(dense_s, math.exp2(round(math.log2(timed_s))))


def _timed_s(spec: Spec, base: Path, examples: Examples) -> float:
    torch.set_num_threads(1)
    loss = LOSSES["mse" if examples.form.regression else "cross_entropy"]
    network = Network(build_model(spec.model, examples.form, base), loss)
    rows = [row % len(examples.train_x) for row in range(min(spec.data.batch, MOST_SAMPLES))]
    x, y = map(torch.from_numpy, examples.seen(examples.train_x[rows], examples.train_y[rows]))
    times_s = []
    for _ in range(TRIALS):
        began_s = time.thread_time()
        with running():
            torch.autograd.backward(network.loss(x, y))
        times_s.append(time.thread_time() - began_s)
    return max(min(times_s), 1e-6) * spec.data.batch / len(rows)
