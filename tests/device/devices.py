"""Tasks on each kind of device. A GPU's tests are skipped where there is none."""

import psutil
import pytest

from tests.training.bundles import make_spec
from turncoat.system.gpus import gpu_names
from turncoat.training.prepare import move_to_device, prepare_task
from turncoat.training.task import Task

needs_gpu = pytest.mark.skipif(not gpu_names(), reason="there is no GPU")
DEVICES = ["cpu-process", pytest.param("cuda", marks=needs_gpu)]


def served_task(folder, device, dtype="float32", **tables):
    spec = make_spec(folder, compute={"device": device, "dtype": dtype, "instructions": "portable"}, **tables)
    prepared = prepare_task(spec, folder)
    plain = None if spec.has_own_gradient else Task(folder)
    move_to_device(folder, prepared)
    return Task(folder), plain


def device_processes(task):
    return psutil.Process(task.device._supervisor.pid).children()
