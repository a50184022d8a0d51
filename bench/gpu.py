"""Times a GPU run's honest gradients in a plain PyTorch loop, and its inputs through the device processes.

    python bench/gpu.py RUN

Nothing else of a step happens. The loop keeps no gradient, and its batch is on the GPU already.
"""

import sys
import time
from pathlib import Path

import numpy as np
import torch

from turncoat.lab.roster import Roster
from turncoat.process.fork_pool import ForkPool
from turncoat.protocol.manifest import read_manifest
from turncoat.training.stored import read_description
from turncoat.training.task import Task, load_network
from turncoat.worker.memory import ask_for_huge_pages, shared_zeros

CLIENTS = 32


def time_served(task, count):
    layout = task.layout
    file, memory = shared_zeros(4 * layout.padded + 2 * CLIENTS * layout.input_bytes)
    ask_for_huge_pages(memory)
    model = np.frombuffer(memory, np.float32, layout.padded)
    rows = np.frombuffer(memory, np.uint8, 2 * CLIENTS * layout.input_bytes, model.nbytes).reshape(
        CLIENTS, 2, -1
    )
    model[:] = task.initial_model
    task.device.share(file, memory)
    task.device.note(model, 1)

    def make(job: tuple[int, str]) -> bytes:
        return task.hash_input(model, 1, job[0], *rows[job[0] % CLIENTS], job[1])[0]

    make((0, "input"))
    with ForkPool([make], CLIENTS) as pool:
        for need in "input", "digest":
            report(
                f"served, for the {need}",
                count,
                lambda count, need=need: pool.map(make, [(w, need) for w in range(count)]),
            )


def time_plain(task, bundle, count):
    network = load_network(bundle, read_description(bundle), None)
    x, y = (torch.from_numpy(each).cuda() for each in task.batch(1, 0))

    def loop(count):
        for _ in range(count):
            network.loss(x, y, selects=False).backward()
        torch.cuda.synchronize()

    network.module.cuda()
    report("a plain loop in the run's precision", count, loop)
    network.module.bfloat16()
    x, network.autocasts = x.bfloat16() if x.is_floating_point() else x, False
    report("a plain loop, all in bfloat16", count, loop)


def report(name, count, work):
    work(min(count, CLIENTS))
    began = time.perf_counter()
    work(count)
    print(f"{name:40}{time.perf_counter() - began:8.3f} s", flush=True)


if __name__ == "__main__":
    bundle = Path(sys.argv[1]) / "bundle"
    task, honest = Task(bundle), len(Roster(read_manifest(bundle)[0].spec, bundle).honest)
    print(f"{honest} gradients of {task.layout.size:,} parameters")
    time_served(task, honest)
    time_plain(task, bundle, honest)
