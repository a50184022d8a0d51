"""Times a worker's input against bare PyTorch gradients, in forked processes over shared memory.

    python bench/inputs.py [--set KEY=VALUE]...

All workers wake at once, as in a run, so their caches are cold. Nothing else of a step happens.
"""

import argparse
import mmap
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from turncoat.spec import parse_assignment, set_key, spec_from_dict
from turncoat.training.arithmetic import worker_environment

MODES = ("bare", "input")
WARM_ROUNDS = 3


def shared(shape, dtype):
    return np.frombuffer(mmap.mmap(-1, int(np.prod(shape)) * np.dtype(dtype).itemsize), dtype).reshape(shape)


def serve(task, worker, models, inputs, busy_s, asked, answered):
    step = 0
    while mode := os.read(asked, 1):
        began = time.thread_time()
        if MODES[mode[0]] == "bare":
            task.bare_gradient(step, worker)
        else:
            step += 1
            momentum, out = inputs[worker, step % 2], inputs[worker, 1 - step % 2]
            task.hash_input(models[step % len(models)], step, worker, momentum if step > 1 else None, out)
        busy_s[worker] = time.thread_time() - began
        os.write(answered, b".")


def measure(task, mode, models, inputs, rounds):
    workers = task.layout.workers
    busy_s = shared((workers,), np.float64)
    answers, answered = os.pipe()
    children = {}
    for worker in range(workers):
        asked, ask = os.pipe()
        if (pid := os.fork()) == 0:
            try:
                for pipe in (ask, *children.values()):
                    os.close(pipe)
                serve(task, worker, models, inputs, busy_s, asked, answered)
            finally:
                os._exit(0)
        os.close(asked)
        children[pid] = ask

    wall_s, processor_s = [], []
    for _ in range(WARM_ROUNDS + rounds):
        began, waiting = time.perf_counter(), workers
        for ask in children.values():
            os.write(ask, bytes([MODES.index(mode)]))
        while waiting:
            waiting -= len(os.read(answers, waiting))
        wall_s.append(time.perf_counter() - began)
        processor_s.append(busy_s.mean())
    private = sum(part.private_dirty for part in psutil.Process(pid).memory_maps() if "zero" not in part.path)
    for ask in children.values():
        os.close(ask)
    for pid in children:
        os.waitpid(pid, 0)
    wall_ms, processor_ms = (1e3 * statistics.median(times[WARM_ROUNDS:]) for times in (wall_s, processor_s))
    print(
        f"{mode:6} {wall_ms:8.1f} ms a round {processor_ms:8.2f} ms a worker {private / 1e6:6.1f} MB private"
    )
    return processor_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--rounds", type=int, default=7)
    arguments = parser.parse_args()
    from turncoat.training.prepare import prepare_task
    from turncoat.training.task import Task

    tables = {"workers": 512, "steps": 1}
    for assignment in arguments.set:
        set_key(tables, *parse_assignment(assignment))
    spec = spec_from_dict(tables, Path.cwd())
    with tempfile.TemporaryDirectory() as folder:
        prepare_task(spec, Path(folder), base=Path.cwd())
        task = Task(Path(folder))
        task.probe()
        task.bare_gradient(1, 0)
        models = shared((3, task.layout.padded), np.float32)
        models[:] = task.initial_model
        inputs = shared((spec.workers, 2, task.layout.input_bytes), np.uint8)
        print(f"{task.layout.size:,} parameters, {spec.workers} workers")
        bare_ms, input_ms = (measure(task, mode, models, inputs, arguments.rounds) for mode in MODES)
    print(f"input / bare: {input_ms / bare_ms:.2f}")


if __name__ == "__main__":
    if worker_environment() != dict(os.environ):  # glibc reads its settings as a process starts
        os.execve(sys.executable, [sys.executable, *sys.argv], worker_environment())
    main()
