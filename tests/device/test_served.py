"""An input from a device process is the same pure function, whatever happens to that process."""

import signal

import numpy as np
import pytest
import torch

from tests.device.devices import DEVICES, device_processes, needs_gpu, served_task
from tests.training.bundles import EXAMPLES, make_task, new_input
from turncoat.kernels.examine import examine
from turncoat.process.fork_pool import ForkPool
from turncoat.spec import PluginError, SpecError
from turncoat.spec.layout import Layout
from turncoat.system.failures import Failure
from turncoat.system.gpus import CHOSEN, VISIBLE, hiding_gpus, with_gpus
from turncoat.training.forked import in_fork
from turncoat.worker.arena import Arena
from turncoat.worker.memory import shared_zeros

TEXT = {"name": "text", "path": str(EXAMPLES.parent / "docs/reference/tasks.md"), "batch": 4}
TRANSFORMER = {"name": "transformer", "width": 32, "layers": 1, "heads": 2}
FAILING = """
import os, pathlib, sys, time, torch

class Model(torch.nn.Linear):
    def forward(self, x):
        order = pathlib.Path(os.environ["TURNCOAT_TEST_ORDER"])
        if "supervisor" in sys.argv[0] and order.exists():
            what, *rest = order.read_text().splitlines() or ["pass"]
            order.write_text("\\n".join(rest))
            exec(what)
        return super().forward(torch.nn.functional.dropout(x.flatten(1), 0.2, self.training))

def build(shape, classes):
    return Model(81, classes)
"""
NO_MEMORY = "torch.empty(1 << 40, device=x.device) if x.is_cuda else bytearray(1 << 60)"


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(
    "tables",
    [
        {"model": {"name": "resnet", "depth": 8}, "exchange": {"encoding": "int8"}},
        pytest.param(
            {"model": {"name": "resnet", "depth": 8}, "worker": {"local_steps": 2}}, marks=needs_gpu
        ),
        pytest.param({"model": TRANSFORMER, "data": TEXT | {"batch": 128}}, marks=needs_gpu),
        pytest.param({"model": {"name": "cnn"}, "exchange": {"encoding": "float32"}}, marks=needs_gpu),
    ],
)
def test_a_device_computes_what_a_worker_would_by_itself(tmp_path, device, tables):
    tasks = served_task(tmp_path, device, **tables)
    model, layout = tasks[0].initial_model, tasks[0].layout
    # A GPU's rounding decides the side of a ReLU at its kink.
    nudges = 16 * (device == "cuda" and tables["model"]["name"] == "resnet")
    noise = np.random.default_rng(0).normal(size=(nudges, len(model)))
    nudged, tolerance = (model * (1 + 3e-7 * noise)).astype(np.float32), 2e-3 if device == "cuda" else 1e-5

    def fewer(x, y):
        return x[1:], torch.where(y == y.max(), -100, y)[1:]

    for figures in (
        lambda task, model: task.gradient(model, 3, 2)[0],
        lambda task, model: task.gradient(model, 3, 2, fewer)[0],
        lambda task, model: task.root_gradient(model, 3, 20),
        lambda task, model: layout.report(new_input(task, model, 3, 2)),
        lambda task, model: layout.scales(new_input(task, model, 4, 2, new_input(task, model, 3, 2))),
        lambda task, model: np.array(task.evaluate(model)),
    ):
        served, plains = figures(tasks[0], model), (figures(tasks[1], each) for each in [model, *nudged])
        assert any(np.linalg.norm(served - plain) <= tolerance * np.linalg.norm(plain) for plain in plains)


@pytest.mark.parametrize(
    ("device", "dtype"),
    [
        ("cpu-process", "float32"),
        *(pytest.param("cuda", each, marks=needs_gpu) for each in ("float32", "bfloat16")),
    ],
)
def test_an_input_depends_on_neither_its_company_nor_its_process(tmp_path, device, dtype):
    tables = {"model": TRANSFORMER | {"dropout": 0.3}, "data": TEXT, "exchange": {"encoding": "int8"}}
    task, _ = served_task(tmp_path, device, dtype, workers=48, **tables)
    layout, shared = task.layout, shared_zeros(1 << 23)
    task.device.share(*shared)
    model = np.frombuffer(shared[1], np.float32, layout.padded)
    rows = np.frombuffer(shared[1], np.uint8, 49 * layout.input_bytes, model.nbytes).reshape(49, -1)
    task.probe()

    def made(worker: int) -> tuple[bytes, float]:
        return task.hash_input(model, 2, worker, rows[48], rows[worker], "norm")[:2]

    seen = set()
    for edition, ending in enumerate((signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT, signal.SIGCONT), 1):
        model[:] = task.initial_model * (1 + edition / 10)
        task.device.note(model, edition)
        task.compute_input(model, 1, 0, None, rows[48])
        with ForkPool([made], 12) as pool:
            together = pool.map(made, range(48))
        assert together == [examine(layout, row)[1:] for row in rows[:48]]
        seen |= set(together)
        for process in device_processes(task):
            process.send_signal(ending)
        assert [made(worker) for worker in (47, 0)] == [together[47], together[0]]
        for worker, (digest, _) in enumerate(together):
            assert task.recompute(model.copy(), 2, worker, rows[48].copy(), rows[0].copy(), digest) == digest
    assert len(seen) == 4 * 48
    with task.auditing():
        assert np.array_equal(new_input(task, model, 2, 47, rows[48]), rows[47])
    batch = [torch.from_numpy(each) for each in task.batch(1, 0)]
    one, other = (task.gradient(model, 1, worker, lambda *_: batch)[0] for worker in (0, 1))
    assert not np.array_equal(one, other)  # each has its own dropout


@pytest.mark.parametrize("device", DEVICES)
def test_a_device_process_that_fails_is_replaced_until_it_has_crashed_five_times(
    tmp_path, monkeypatch, device
):
    (tmp_path / "failing.py").write_text(FAILING)
    monkeypatch.setenv("TURNCOAT_TEST_ORDER", str(order := tmp_path / "order"))

    def work():
        order.write_text(f"{NO_MEMORY}\n" * 9)
        with pytest.raises(SpecError, match="328 parameters with a batch of 8 does not fit") as refused:
            served_task(tmp_path / "refused", device, model={"file": tmp_path / "failing.py"})
        assert device != "cuda" or "GiB were free" in str(refused.value)
        order.unlink()
        task, _ = served_task(tmp_path / "task", device, model={"file": tmp_path / "failing.py"})
        task.probe()
        first = new_input(task, task.initial_model, 1, 0)
        order.write_text(f"os.abort()\n{NO_MEMORY}")
        assert np.array_equal(new_input(task, task.initial_model, 1, 0), first) and not order.read_text()
        order.write_text("1 / 0")
        with pytest.raises(PluginError, match="ZeroDivisionError"):
            new_input(task, task.initial_model, 1, 0)
        order.write_text("x += 1")
        with pytest.raises(PluginError, match="does not repeat"):
            new_input(task, task.initial_model, 1, 0)
        order.write_text("x += 1")
        with pytest.raises(PluginError, match="does not repeat"):  # in place of a false accusation
            task.recompute(task.initial_model, 1, 0, None, first.copy(), examine(task.layout, first).digest)
        order.write_text("os._exit(7)\n" * 9)
        with pytest.raises(SpecError, match="ended with code 7"):
            new_input(task, task.initial_model, 1, 0)

    in_fork(work)


def test_a_task_that_was_not_probed_outlasts_crashes_and_refused_memory(tmp_path, monkeypatch):
    (tmp_path / "failing.py").write_text(FAILING)
    monkeypatch.setenv("TURNCOAT_TEST_ORDER", str(order := tmp_path / "order"))

    def work():
        order.write_text("os._exit(7)")  # nor does one crash refuse the model
        task, _ = served_task(tmp_path / "task", "cpu-process", model={"file": tmp_path / "failing.py"})
        first = new_input(task, task.initial_model, 1, 0)
        for fault in "os._exit(7)", "os._exit(7)", "torch.empty(1 << 55)":
            order.write_text(fault)
            assert np.array_equal(new_input(task, task.initial_model, 1, 0), first) and not order.read_text()

    in_fork(work)


def test_a_plugins_scores_share_a_supervisor_and_no_device_process(tmp_path, monkeypatch):
    (tmp_path / "failing.py").write_text(FAILING)
    monkeypatch.setenv("TURNCOAT_TEST_ORDER", str(order := tmp_path / "order"))

    def work():
        task, _ = served_task(tmp_path / "task", "cpu-process", model={"file": tmp_path / "failing.py"})
        for _ in range(3):
            order.write_text(f"print(os.getppid(), os.getpid(), file=open({str(seen)!r}, 'a'), flush=True)")
            task.evaluate(task.initial_model)

    seen = tmp_path / "seen"
    in_fork(work)
    assert [len(set(column)) for column in np.loadtxt(seen).T] == [1, 3]


def test_a_machine_without_the_device_scores_a_plugin_by_itself(tmp_path, monkeypatch):
    (tmp_path / "failing.py").write_text(FAILING)
    monkeypatch.setenv("TURNCOAT_TEST_ORDER", str(tmp_path / "order"))

    def work():
        task, _ = served_task(tmp_path / "task", "cpu-process", model={"file": tmp_path / "failing.py"})
        task.device.why_not_here = "it has none"
        assert np.isfinite(task.evaluate(task.initial_model)).all()

    in_fork(work)


@needs_gpu
def test_cuda_refuses_an_operation_without_a_repeatable_kernel_by_name(tmp_path):
    (tmp_path / "pooling.py").write_text(
        "from torch import nn\n"
        "def build(shape, classes):\n"
        "    return nn.Sequential(nn.Conv2d(1, 1, 3), nn.AdaptiveAvgPool2d(2), nn.Flatten())\n"
    )
    with pytest.raises(PluginError, match="adaptive_avg_pool2d_backward_cuda does not have a deterministic"):
        served_task(tmp_path / "task", "cuda", model={"file": tmp_path / "pooling.py"})


def test_a_machine_without_a_gpu_refuses_a_task_for_one(tmp_path, monkeypatch):
    monkeypatch.setenv(CHOSEN, "")
    with pytest.raises(SpecError, match=r"compute\.device: .* has no NVIDIA GPU"):
        make_task(tmp_path, compute={"device": "cuda"})


@pytest.mark.parametrize("given", [{}, {VISIBLE: ""}, {VISIBLE: "2,0"}])
def test_only_a_device_process_sees_the_gpus_that_the_user_chose(given):
    child = given | hiding_gpus(given)
    grandchild = child | hiding_gpus(child)
    assert grandchild[VISIBLE] == "" and with_gpus(grandchild).get(VISIBLE) == given.get(VISIBLE)


def test_a_state_in_a_reused_block_has_a_new_edition():
    arena = Arena(Layout(4, 100))
    state = arena.take((2, 256), np.float32)
    first = arena.ref(state)
    assert first.edition == arena.ref(state[1]).edition > 0
    del state
    second = arena.ref(arena.take((2, 256), np.float32))
    assert second.offset == first.offset and second.edition > first.edition


def test_a_request_ends_if_its_device_process_is_always_killed(tmp_path, monkeypatch):
    (tmp_path / "failing.py").write_text(FAILING)
    monkeypatch.setenv("TURNCOAT_TEST_ORDER", str(order := tmp_path / "order"))
    monkeypatch.setattr("turncoat.training.served.hang_limit_s", lambda: 0)

    def work():
        task, _ = served_task(tmp_path / "task", "cpu-process", model={"file": tmp_path / "failing.py"})
        order.write_text("raise ValueError('it does not fit, and is out of memory')")
        with pytest.raises(PluginError, match="ValueError"):  # its words are no shortage
            task.probe()
        order.write_text("os.kill(os.getpid(), 9)\n" * 20)
        with pytest.raises(PluginError, match="killed before it answers") as raised:
            task.probe()
        assert Failure.of(raised.value).blame == "machine"

    in_fork(work)
