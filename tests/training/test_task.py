"""An input is a pure function, a bundle repeats itself, and the built-in tasks learn with their defaults."""

import os
import random
import shutil
import subprocess
import sys

import numpy as np
import pytest
import torch

from tests.training.bundles import EXAMPLES, ZOO, make_spec, make_task, new_input, train
from turncoat.kernels.examine import examine
from turncoat.spec import PluginError, SpecError
from turncoat.training.debian import unpack_package
from turncoat.training.prepare import check_task, prepare_task
from turncoat.training.task import Task

RANDOM_KINDS = ["dropout", "python_choice", "numpy_choice"]


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("kind", ["plain", "also_read", *RANDOM_KINDS])
def test_an_input_depends_on_no_history_and_no_address(tmp_path, kind):
    task = make_task(tmp_path, model={"file": ZOO, "kind": kind})
    model = task.initial_model * np.float32(1.5)
    first = [new_input(task, model, step, 1) for step in range(1, 9)]
    other = Task(tmp_path)
    for step in range(8, 0, -1):
        other.evaluate(other.initial_model)
        new_input(other, other.initial_model, step, 3)
        moved = np.concatenate([np.zeros(step, np.float32), model])[step:]
        assert np.array_equal(new_input(other, moved, step, 1), first[step - 1])


def test_a_model_buffer_may_be_rewritten_between_inputs(tmp_path):
    task = make_task(tmp_path, model={"file": ZOO, "kind": "tanh"})
    for shift in range(17):  # one of these is aligned
        buffer = np.zeros(task.layout.padded + shift, np.float32)[shift:]
        new_input(task, buffer, 1, 0)
        buffer[:] = task.initial_model
        assert np.array_equal(new_input(task, buffer, 1, 0), new_input(task, task.initial_model, 1, 0))


@pytest.mark.parametrize("kind", RANDOM_KINDS)
def test_random_layers_draw_anew_for_each_step_and_worker(tmp_path, kind):
    task = make_task(tmp_path, model={"file": ZOO, "kind": kind}, workers=12)
    batch = tuple(map(torch.from_numpy, task.batch(1, 0)))

    def loss(step, worker):
        return task.gradient(task.initial_model, step, worker, lambda x, y: batch)[1]

    assert len({loss(step, 0) for step in range(1, 12)}) > 1
    assert len({loss(1, worker) for worker in range(12)}) > 1


def test_a_forked_worker_computes_the_same_input(tmp_path):
    task = make_task(tmp_path, model={"name": "cnn", "channels": [4], "hidden": [70], "dropout": 0.1})
    expected = new_input(task, task.initial_model, 2, 3)
    if (pid := os.fork()) == 0:
        same = False
        try:
            same = np.array_equal(new_input(task, task.initial_model, 2, 3), expected)
        finally:
            os._exit(0 if same else 1)
    assert os.waitpid(pid, 0)[1] == 0


def test_a_bundle_follows_from_the_spec_and_hides_the_seed(tmp_path):
    seed = 123456789123
    for name, value in (("a", seed), ("b", seed), ("c", 1)):
        make_task(tmp_path / name, seed=value)
        (tmp_path / name / "clouds.npz").unlink()
    assert contents(tmp_path / "a") == contents(tmp_path / "b") != contents(tmp_path / "c")
    assert str(seed) not in (tmp_path / "a" / "task.json").read_text()


def test_preparing_leaves_the_global_generators_alone(tmp_path):
    def states():
        return torch.get_rng_state().tolist(), np.random.get_state()[1].tolist(), random.getstate()

    before = states()
    make_task(tmp_path, model={"hidden": [8], "dropout": 0.5})
    assert states() == before


def test_poison_rewrites_only_the_shards_that_it_names(tmp_path):
    def poison(worker, x, y, classes):
        return (x + 100, classes - 1 - y) if worker in (1, 3) else None

    clean, poisoned = make_task(tmp_path / "clean"), make_task(tmp_path / "poisoned", poison)
    for worker in range(5):
        x, y = clean.batch(7, worker)
        expected = (x + 100, 3 - y) if worker in (1, 3) else (x, y)
        assert all(map(np.array_equal, poisoned.batch(7, worker), expected))
    with pytest.raises(PluginError, match="labels from 0 to 3"):
        make_task(tmp_path / "wrong", lambda worker, x, y, classes: (x, y + classes))


def test_a_tamper_may_change_or_drop_examples(tmp_path):
    task = make_task(tmp_path)
    model = task.initial_model
    whole = task.gradient(model, 1, 0)[0]
    assert np.array_equal(task.gradient(model, 1, 0, lambda x, y: (x, y))[0], whole)
    halves = [task.gradient(model, 1, 0, lambda x, y, k=k: (x[k::2], y[k::2]))[0] for k in (0, 1)]
    np.testing.assert_allclose(np.mean(halves, axis=0), whole, atol=1e-6)
    always = [task.evaluate(model, lambda x, y, k=k: (x, torch.full_like(y, k)))[1] for k in range(4)]
    assert sum(always) == pytest.approx(1)
    assert np.isnan(task.evaluate(model, lambda x, y: (x[:0], y[:0]))).all()


@pytest.mark.parametrize(
    ("kind", "error", "words"),
    [
        ("accumulating", SpecError, 'Model changes "offset"'),
        ("renormalising", SpecError, 'Linear changes "a.weight"'),
        ("clamping", SpecError, 'Linear changes "b.weight"'),
        ("lazy", SpecError, '"b.weight" is lazy'),
        ("double", SpecError, "must be float32"),
        ("scripted", SpecError, "'b' is TorchScript"),
        ("sparse_buffer", SpecError, '"links" is sparse'),
        ("same_memory", SpecError, '"a.weight" and "b.weight" share memory'),
        ("transposed_memory", SpecError, '"a.weight" and "b.weight" share memory'),
        ("buffer_in_weight", SpecError, '"a.weight" and "offset" share memory'),
        ("kept_view", SpecError, 'keeps a view of "a.weight"'),
        ("misshapen", SpecError, r"logits of shape \(8, 4\)"),
        ("counting", SpecError, "does not repeat itself: it keeps state in calls"),
        ("rarely_odd", PluginError, "does not repeat itself"),
        ("unseeded", PluginError, "does not repeat itself"),
        ("raising", PluginError, r"(?s)zoo\.py.*ZeroDivisionError"),
    ],
)
def test_a_model_that_cannot_be_audited_is_refused(tmp_path, kind, error, words):
    with pytest.raises(error, match=words):
        prepare_task(make_spec(tmp_path, model={"file": ZOO, "kind": kind}), tmp_path)


@pytest.mark.parametrize(
    ("tables", "field", "words"),
    [
        ({"model": {"name": "mpl"}}, "model.name", '"mlp"'),
        ({"model": {"hiden": [3]}}, "model.hiden", '"hidden"'),
        ({"model": {"hidden": [0]}}, "model.hidden", "at least 1"),
        ({"model": {"hidden": [1_000_000] * 2}}, "model", "the limit is"),
        ({"model": {"name": "transformer"}}, "model.name", "takes tokens"),
        ({"model": {"name": "cnn", "channels": [2] * 4}}, "model.channels", "too often"),
        ({"model": {"file": ZOO, "knid": "plain"}}, "model.knid", '"kind"'),
        ({"model": {"file": ZOO}}, "model", "kind"),
        ({"data": {"name": "mnist"}}, "data.path", "missing"),
        ({"data": {"name": "text", "path": "nowhere.txt"}}, "data.path", "does not exist"),
        ({"data": {"alpha": 0.1}}, "data.alpha", "dirichlet"),
        ({"workers": 361}, "workers", "360 training examples"),
    ],
)
def test_a_bad_spec_names_its_field(tmp_path, tables, field, words):
    with pytest.raises(SpecError, match=words) as refusal:
        check_task(make_spec(tmp_path, **tables), tmp_path)
    assert refusal.value.field == field


@pytest.mark.parametrize(
    ("model", "labels_shape", "words"),
    [
        ("mlp", (3,), "each example, and this data has 3"),
        ("cnn", (3,), "each example, and this data has 3"),
        ("transformer", (), "each token, and this data has 1"),
        ("transformer", (4,), "each token, and this data has 4"),
    ],
)
def test_a_built_in_model_refuses_labels_that_it_cannot_predict(tmp_path, model, labels_shape, words):
    tokens, draw = model == "transformer", np.random.default_rng(0).integers
    x = draw(9, size=(50, 8) if tokens else (50, 8, 8))
    np.savez(tmp_path / "odd.npz", x=x, y=draw(2, size=(50, *labels_shape)))
    data = {"name": "arrays", "path": "odd.npz", "kind": "tags" if tokens else "images"}
    with pytest.raises(SpecError, match=words):
        check_task(make_spec(tmp_path, model={"name": model}, data=data), tmp_path)


@pytest.mark.parametrize("optimizer", [{}, {"momentum": 0.9, "worker_momentum": 0}, {"name": "adamw"}])
def test_fashion_mnist_is_learned_at_the_default_rate(tmp_path, optimizer):
    assert train(tmp_path, workers=8, steps=200, data={}, optimizer=optimizer)[1] > 0.7


def test_the_cnn_learns(tmp_path):
    assert train(tmp_path, steps=100, model={"name": "cnn", "channels": [8], "hidden": [32]})[1] > 0.9


def test_the_transformer_learns_a_text_and_cannot_see_ahead(tmp_path):
    (tmp_path / "text.txt").write_text("the quick brown fox jumps over a lazy dog\n" * 100)
    model = {"name": "transformer", "width": 32, "layers": 1}
    data = {"name": "text", "path": "text.txt", "context": 8}
    assert train(tmp_path, workers=4, steps=100, model=model, data=data)[1] > 0.7

    task = Task(tmp_path)
    x = torch.from_numpy(task.batch(1, 0)[0])
    changed = torch.cat([x[:, :5], x[:, 5:] + 1], dim=1)
    assert torch.equal(task._network.module(x)[:, :5], task._network.module(changed)[:, :5])


def test_the_example_model_learns_the_example_data(tmp_path):
    model, data = {"file": EXAMPLES / "residual_model.py", "width": 64}, {"file": EXAMPLES / "spiral_data.py"}
    assert train(tmp_path, workers=4, steps=150, model=model, data=data)[1] > 0.8


def test_hosts_need_no_torch():
    code = "import sys, turncoat.training.state, turncoat.kernels.codec; sys.exit('torch' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@pytest.mark.parametrize("kind", ["dropout", "frozen_statistics"])
def test_a_model_that_comes_in_evaluation_mode_trains_as_any_other(tmp_path, kind):
    tasks = [make_task(tmp_path / str(k), model={"file": ZOO, "kind": kind, "evaluating": k}) for k in (0, 1)]
    assert tasks[0].probe() == tasks[1].probe()


def test_the_root_set_is_clean_and_the_same_at_every_step(tmp_path):
    clean = make_task(tmp_path / "clean")
    poisoned = make_task(tmp_path / "poisoned", lambda worker, x, y, classes: (x, classes - 1 - y))
    expected = clean.root_gradient(clean.initial_model, 1, 100)
    assert expected.any() and np.array_equal(poisoned.root_gradient(clean.initial_model, 9, 100), expected)


def test_a_cache_that_cannot_be_written_is_named_with_what_to_set(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file"))
    monkeypatch.setattr(shutil, "which", lambda program: program)
    with pytest.raises(SpecError, match="XDG_CACHE_HOME"):
        unpack_package("etcd-server")


def test_a_fetched_package_is_on_the_disk_before_it_has_its_name(tmp_path, monkeypatch):
    def call(command, folder):
        file = folder / ("tool.deb" if command[0] == "apt-get" else "root/bin/tool")
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("bytes")
        file.with_name(f"link to {command[0]}").symlink_to("nowhere")

    synced = []
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(shutil, "which", lambda program: program)
    monkeypatch.setattr("turncoat.training.debian._call", call)
    monkeypatch.setattr("os.fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    assert (unpack_package("tool") / "bin/tool").stat().st_ino in synced


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("model", [{"hidden": [67, 33]}, {"file": ZOO, "kind": "tanh"}])
def test_a_hashed_input_is_the_computed_one(tmp_path, model, encoding):
    task = make_task(tmp_path, model=model, exchange={"encoding": encoding})
    momentum = new_input(task, task.initial_model, 1, 0)
    wanted, out = np.empty_like(momentum), np.empty_like(momentum)
    loss = task.compute_input(task.initial_model, 2, 0, momentum, wanted)
    _, digest, norm = examine(task.layout, wanted)
    assert task.hash_input(task.initial_model, 2, 0, momentum, out, "digest")[0] == digest
    assert task.hash_input(task.initial_model, 2, 0, momentum, out, "norm") == (digest, norm, loss)
    assert np.array_equal(out, wanted)
