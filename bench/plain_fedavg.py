"""examples/fedavg.toml as a plain PyTorch loop, which shares no code with Turncoat.

    python bench/plain_fedavg.py [--rounds 80] [--pool]   the study, cell after cell on all cores
    python bench/plain_fedavg.py --rounds 10 --turns 3    time `turncoat sweep` in turns with it

`--pool` gives each cell a process and a share of the cores, as a sweep does.
`--epochs 1` has clients make passes over their shards, and weighs the mean by examples.
"""

import argparse
import copy
import gzip
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

SPEC = Path(__file__).parents[1] / "examples" / "fedavg.toml"
CELLS = [(defense, attackers) for attackers in (0, 10) for defense in ("mean", "median")]
CLIENTS, DRAWN, LOCAL_STEPS, BATCH, RATE, ALPHA, BOOST, EVALUATE_EVERY = 100, 10, 5, 32, 0.1, 0.9, 3, 10


class Block(nn.Module):
    def __init__(self, inputs: int, outputs: int) -> None:
        super().__init__()
        self.more = (outputs - inputs) // 2
        self.layers = nn.Sequential(
            *convolution(inputs, outputs, outputs // inputs), nn.ReLU(True), *convolution(outputs, outputs)
        )

    def forward(self, x: Tensor) -> Tensor:
        skip = functional.pad(x[..., ::2, ::2], (0, 0, 0, 0, self.more, self.more)) if self.more else x
        return functional.relu(self.layers(x) + skip, inplace=True)


def convolution(inputs: int, outputs: int, stride: int = 1) -> list[nn.Module]:
    layer = nn.Conv2d(inputs, outputs, 3, stride, 1, bias=False)
    nn.init.kaiming_normal_(layer.weight, mode="fan_out")
    return [layer, nn.BatchNorm2d(outputs)]


def resnet20() -> nn.Module:
    widths = [16] * 4 + [32] * 3 + [64] * 3
    head = nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(64, 10)
    return nn.Sequential(*convolution(1, 16), nn.ReLU(True), *map(Block, widths, widths[1:]), *head)


def load(data: Path, part: str) -> tuple[Tensor, Tensor]:
    x, y = (
        torch.tensor(np.frombuffer(gzip.decompress((data / name).read_bytes()), np.uint8, offset=offset))
        for name, offset in ((f"{part}-images-idx3-ubyte.gz", 16), (f"{part}-labels-idx1-ubyte.gz", 8))
    )
    return (x.reshape(-1, 1, 28, 28) / 255 - 0.286) / 0.353, y.long()


def split(labels: Tensor, random: np.random.Generator) -> list[list[int]]:
    shards: list[list[int]] = [[] for _ in range(CLIENTS)]
    for label in range(10):
        rows = np.flatnonzero(labels.numpy() == label)
        cuts = (random.dirichlet([ALPHA] * CLIENTS).cumsum() * len(rows)).astype(int)
        for shard, part in zip(shards, np.split(rows, cuts[:-1]), strict=True):
            shard.extend(part)
    return shards


def batches(shard: list[int], epochs: int, random: np.random.Generator) -> list[np.ndarray]:
    if not epochs:
        return list(random.choice(shard, (LOCAL_STEPS, BATCH)))
    cuts = range(BATCH, len(shard), BATCH)
    return [rows for _ in range(epochs) for rows in np.split(random.permutation(shard), cuts)]


def with_trigger(x: Tensor) -> Tensor:
    x = x.clone()
    x[..., :4, :4] = 3
    return x


@torch.inference_mode()
def share_of(model: nn.Module, x: Tensor, y: Tensor | int) -> float:
    model.eval()
    return (torch.cat([model(batch).argmax(1) for batch in x.split(100)]) == y).float().mean().item()


def cell(defense: str, attackers: int, data: Path, rounds: int, epochs: int, threads: int) -> None:
    torch.set_num_threads(threads)
    torch.manual_seed(0)
    (train_x, train_y), (test_x, test_y) = load(data, "train"), load(data, "t10k")
    random = np.random.default_rng(0)
    shards, model = split(train_y, random), resnet20()
    local, weights = copy.deepcopy(model), dict(model.named_parameters())
    optimizer = torch.optim.SGD(local.parameters(), RATE)
    for number in range(1, rounds + 1):
        start, updates = model.state_dict(), []
        for client in (drawn := random.choice(CLIENTS, DRAWN, replace=False)):
            local.load_state_dict(start)
            for rows in batches(shards[client], epochs, random):
                x, y = train_x[rows], train_y[rows]
                if client < attackers:
                    x[::2], y[::2] = with_trigger(x[::2]), 0
                optimizer.zero_grad()
                torch.autograd.backward(functional.cross_entropy(local(x), y))
                optimizer.step()
            boost, end = BOOST if client < attackers else 1, local.state_dict()
            updates.append({k: (end[k] - start[k]) * (boost if k in weights else 1) for k in start})
        sizes = torch.tensor([len(shards[client]) if epochs else 1.0 for client in drawn]).float()
        for key, value in start.items():
            if value.is_floating_point():
                stacked = torch.stack([update[key] for update in updates])
                value += (
                    torch.tensordot(sizes / sizes.sum(), stacked, 1)
                    if defense == "mean"
                    else stacked.quantile(0.5, 0)
                )
        if number % EVALUATE_EVERY == 0 or number == rounds:
            scores = share_of(model, test_x, test_y), share_of(model, with_trigger(test_x[test_y != 0]), 0)
            print(defense, attackers, number, *(f"{score:.3f}" for score in scores), flush=True)


def time_in_turns(data: Path, rounds: int, epochs: int, turns: int) -> None:
    plain = [sys.executable, __file__, "--data", str(data), "--rounds", str(rounds), f"--epochs={epochs}"]
    sweep = [sys.executable, "-m", "turncoat", "sweep", str(SPEC), "--export", f"--set=steps={rounds}"]
    if epochs:
        sweep += ["--set=worker.local_steps=1", f"--set=worker.local_epochs={epochs}"]
        sweep += [f"--set=optimizer.rate={epochs * RATE}"]
        sweep += ['--set=sweep.defense=[{name="mean", weights="examples"}, {name="median"}]']
    for _ in range(turns):
        with tempfile.TemporaryDirectory() as out:
            for name, command in {
                "turncoat": [*sweep, "--out", f"{out}/float32"],
                "plain": plain,
                "turncoat in bfloat16": [*sweep, "--out", f"{out}/bfloat16", "--set=compute.dtype=bfloat16"],
                "plain in a pool": [*plain, "--pool"],
            }.items():
                began = time.monotonic()
                subprocess.run(command, check=True, capture_output=True)
                print(f"{name}: {time.monotonic() - began:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=Path("/usr/share/datasets/fashion-mnist"))
    parser.add_argument("--rounds", type=int, default=80)
    parser.add_argument("--epochs", type=int, default=0)
    parser.add_argument("--pool", action="store_true")
    parser.add_argument("--turns", type=int)
    flags, cores = parser.parse_args(), len(os.sched_getaffinity(0))
    if flags.turns:
        time_in_turns(flags.data, flags.rounds, flags.epochs, flags.turns)
    elif flags.pool:
        with multiprocessing.Pool(min(cores, len(CELLS))) as pool:
            pool.starmap(
                cell,
                [
                    (*each, flags.data, flags.rounds, flags.epochs, max(1, cores // len(CELLS)))
                    for each in CELLS
                ],
            )
    else:
        for each in CELLS:
            cell(*each, flags.data, flags.rounds, flags.epochs, cores)


if __name__ == "__main__":
    main()
