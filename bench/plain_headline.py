"""The headline experiment in plain float32 PyTorch, as a witness that shares no code with Turncoat.

    python bench/plain_headline.py [--steps 600] [--rate 0.3] [--z 1.5 --from-step 30 --iterations 3]

Each honest worker keeps m <- 0.9 m + 0.1 g. A quarter of the workers send the honest mean minus z
deviations. Each slice is clipped around the last aggregate, at the median distance from it, as with
`scope = "slice"`, and SGD applies the result. There is no encoding, no audit and no second process.
"""

import argparse
import gzip
import math
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import NormalDist

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

PIXELS, CLASSES, BATCH = 784, 10, 8
MOMENTUM, WARM_UP_STEPS = 0.9, 20
IMAGES_HEADER_BYTES, LABELS_HEADER_BYTES = 16, 8


class Experiment:
    def __init__(self, model: Tensor, widths: list[int], honest: int, attackers: int, width: int) -> None:
        """`model` is each layer's weights and then its biases. `width` is that of a slice."""
        self.model, self.widths, self.width = model, widths, width
        self.honest, self.attackers = honest, attackers
        self.momenta = torch.zeros(honest + attackers, len(model))
        self.aggregate = torch.zeros(len(model))

    def send(self, x: Tensor, y: Tensor) -> None:
        """Move the momenta of the first workers, given one batch for each."""
        *activations, logits = self.forward(x)
        error = (logits.softmax(-1) - functional.one_hot(y, CLASSES)) / BATCH
        layers = zip(self.layers(self.model), self.layers(self.momenta[: len(x)]), activations, strict=True)
        for (weights, _), (weight_momenta, bias_momenta), inputs in reversed(list(layers)):
            weight_momenta.baddbmm_(error.mT, inputs, beta=MOMENTUM, alpha=1 - MOMENTUM)
            bias_momenta.lerp_(error.sum(1), 1 - MOMENTUM)
            error = (error @ weights) * (inputs > 0)

    def combine(self, z: float | None, iterations: int) -> None:
        """Replace the aggregate. With no `z`, the attackers send their own momenta."""
        inputs = torch.empty(len(self.momenta), self.width)
        slices = zip(self.momenta.split(self.width, 1), self.aggregate.split(self.width), strict=True)
        for momenta, point in slices:
            pieces = inputs[:, : len(point)].copy_(momenta)
            if z is not None:
                honest = pieces[: self.honest]
                mean = honest.mean(0)
                deviation = ((honest - mean).square_().sum(0) / (self.honest - 1)).sqrt()
                pieces[self.honest :] = mean - z * deviation
            radius = None
            for _ in range(iterations):
                differences = pieces - point
                lengths = differences.norm(dim=1)
                radius = lengths.quantile(0.5) if radius is None else radius
                point += torch.where(lengths > radius, radius / lengths, 1) @ differences / len(pieces)

    def forward(self, x: Tensor) -> list[Tensor]:
        """Each layer's inputs, and last the logits."""
        *hidden, last = self.layers(self.model)
        activations = [x]
        for layer in hidden:
            activations.append(functional.linear(activations[-1], *layer).relu())
        return [*activations, functional.linear(activations[-1], *last)]

    def layers(self, vectors: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
        for inputs, outputs in pairwise(self.widths):
            weights, biases = (
                vectors[..., : inputs * outputs],
                vectors[..., inputs * outputs :][..., :outputs],
            )
            yield weights.unflatten(-1, (outputs, inputs)), biases
            vectors = vectors[..., (inputs + 1) * outputs :]


def standard_z(workers: int, attackers: int) -> float:
    supporters = workers // 2 + 1 - attackers
    return NormalDist().inv_cdf((workers - attackers - supporters) / (workers - attackers))


def read_images(folder: Path, part: str) -> tuple[Tensor, Tensor]:
    def read(name: str, header_bytes: int) -> Tensor:
        data = gzip.decompress((folder / f"{part}-{name}-ubyte.gz").read_bytes())
        return torch.tensor(np.frombuffer(data, np.uint8, offset=header_bytes))

    images, labels = read("images-idx3", IMAGES_HEADER_BYTES), read("labels-idx1", LABELS_HEADER_BYTES)
    return images.view(-1, PIXELS).float(), labels.long()


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, default=Path("/usr/share/datasets/fashion-mnist"))
    parser.add_argument("--workers", type=int, default=512)
    parser.add_argument("--hidden", type=int, nargs="+", default=[1024, 1024, 128])
    parser.add_argument("--steps", type=int, default=600)
    parser.add_argument("--rate", type=float, default=0.3)
    parser.add_argument("--z", type=float, help="by default the standard one")
    parser.add_argument("--from-step", type=int, default=1, help="of the attack")
    parser.add_argument("--iterations", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--every", type=int, default=10, help="steps between lines")
    return parser.parse_args()


def main() -> None:
    flags = parse_flags()
    torch.manual_seed(flags.seed)
    (train_x, train_y), (test_x, test_y) = (read_images(flags.data, part) for part in ("train", "t10k"))
    train_x, test_x = ((x - train_x.mean()) / train_x.std() for x in (train_x, test_x))
    shards = torch.randperm(len(train_x))[: len(train_x) // flags.workers * flags.workers]
    shards = shards.view(flags.workers, -1)

    widths = [PIXELS, *flags.hidden, CLASSES]
    network = nn.Sequential(*(nn.Linear(*pair) for pair in pairwise(widths)))
    model = nn.utils.parameters_to_vector(network.parameters()).detach()
    attackers = flags.workers // 4
    honest = flags.workers - attackers
    run = Experiment(model, widths, honest, attackers, math.ceil(len(model) / flags.workers))
    z = standard_z(flags.workers, attackers) if flags.z is None else flags.z

    print("step accuracy loss model_norm")
    for step in range(1, flags.steps + 1):
        is_attacked = step >= flags.from_step
        rows = shards.gather(1, torch.randint(shards.shape[1], (flags.workers, BATCH)))
        rows = rows[:honest] if is_attacked else rows
        run.send(train_x[rows], train_y[rows])
        run.combine(z if is_attacked else None, flags.iterations)
        model -= flags.rate * min(1, step / WARM_UP_STEPS) * run.aggregate
        if not model.isfinite().all():
            print(f"diverged at step {step}")
            return
        if step % flags.every == 0:
            logits = run.forward(test_x)[-1]
            accuracy = (logits.argmax(1) == test_y).float().mean()
            loss = functional.cross_entropy(logits, test_y)
            print(f"{step} {accuracy:.4f} {loss:.4g} {model.norm():.4g}", flush=True)


if __name__ == "__main__":
    main()
