"""What `[worker]` asks for is what a plain PyTorch loop computes on the same batches."""

import copy
import shutil

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

import turncoat
from tests.lab.small_runs import simulated, small_spec
from tests.training.bundles import EXAMPLES, make_task, new_input
from turncoat.bundle.bundle import check_settings, check_spec
from turncoat.kernels.examine import examine
from turncoat.simulate.command import simulate
from turncoat.spec import PluginError, SpecError, load_spec, spec_to_dict
from turncoat.training.task import Task

WORKERS, STEPS = 4, 3
PLAIN = {"workers": WORKERS, "steps": STEPS, "defense": {"name": "mean"}, "exchange": {"encoding": "float32"}}


def plain_model(run):
    model = nn.Sequential(nn.Flatten(), nn.Linear(40, 24), nn.ReLU(), nn.Linear(24, 3))
    model.load_state_dict(turncoat.Run(run).state_dict(0))
    return model


def loss_on(model, batch):
    x, y = map(torch.from_numpy, batch)
    return functional.cross_entropy(model(x), y)


@pytest.mark.parametrize(
    ("batch", "keys", "rate"),
    [(8, {}, 0.4), (80, {"local_rate": 0.1}, 0.4), (8, {"local_rate": 0.1}, None)],
    ids=["native", "autograd", "by the local rate alone"],
)
def test_local_steps_are_federated_averaging(tmp_path, batch, keys, rate):
    run, _ = simulated(
        tmp_path,
        **PLAIN,
        data={"name": "arrays", "path": "data.npz", "batch": batch},
        worker={"local_steps": 4, **keys},
        optimizer={"worker_momentum": 0} | ({"rate": rate} if rate else {}),
    )
    task, model = Task(run / "bundle"), plain_model(run)
    assert len({task.batch(1, 0, turn)[0].tobytes() for turn in range(4)}) == 4
    for step in range(1, STEPS + 1):
        ends = []
        for worker in range(WORKERS):
            local = copy.deepcopy(model)
            sgd = torch.optim.SGD(local.parameters(), lr=0.1)
            for turn in range(4):
                sgd.zero_grad()
                loss_on(local, task.batch(step, worker, turn)).backward()
                sgd.step()
            ends.append(local.state_dict())
        model.load_state_dict({name: sum(end[name] for end in ends) / WORKERS for name in ends[0]})
    torch.testing.assert_close(turncoat.Run(run).state_dict(), dict(model.state_dict()))


def test_only_sgd_gives_local_steps_a_default_rate(tmp_path):
    with pytest.raises(SpecError, match=r"worker\.local_rate: is missing"):
        check_settings(small_spec(tmp_path, worker={"local_steps": 2}, optimizer={"name": "adamw"}), tmp_path)


TOP_K = {"file": "top_k.py", "slots": 1, "share": 0.1}
SLOT_LIAR = """
from turncoat.lab.attacks import Attack

class attack(Attack):
    def write_input(self, job, turn):
        loss = job.task.compute_input(job.model, job.step, job.worker, job.parent, job.out)
        job.task.layout.kept(job.out)[0, -1] += 1
        return loss
"""


@pytest.mark.parametrize("momentum", [0, 0.5])
def test_clipping_and_top_k_with_error_feedback_are_plain_ones_and_go_on_in_a_branch(tmp_path, momentum):
    shutil.copy(EXAMPLES / "top_k.py", tmp_path)
    tables = PLAIN | {
        "worker": TOP_K | {"clip": 1.1},
        "optimizer": {"rate": 0.5, "worker_momentum": momentum},
    }
    run, summary = simulated(tmp_path, **tables)
    task, model, lengths = Task(run / "bundle"), plain_model(run), []
    errors, sent = torch.zeros(2, WORKERS, task.layout.size)
    for step in range(1, STEPS + 1):
        for worker, error in enumerate(errors):
            model.zero_grad()
            loss_on(model, task.batch(step, worker)).backward()
            lengths.append(nn.utils.clip_grad_norm_(model.parameters(), 1.1))
            error += torch.cat([each.grad.flatten() for each in model.parameters()])
            largest = error.abs().topk(round(len(error) / 10)).indices
            sent[worker] *= momentum
            sent[worker, largest] += (1 - momentum) * error[largest]
            error[largest] = 0
        vector = nn.utils.parameters_to_vector(model.parameters()) - 0.5 * sent.mean(0)
        nn.utils.vector_to_parameters(vector, model.parameters())
    assert min(lengths) < 1.1 < max(lengths)
    torch.testing.assert_close(turncoat.Run(run).state_dict(), dict(model.state_dict()))

    def branch(name, **changes):
        spec = spec_to_dict(small_spec(tmp_path, **tables | {"steps": 1} | changes))
        return turncoat.Experiment(tmp_path, **spec).simulate(tmp_path / name, 2, (run, STEPS - 1))

    assert branch("same").summary.model_hash == summary.model_hash
    if momentum:
        assert branch("without", worker={}).verify()


def test_noise_is_normal_comes_after_clipping_and_is_new_for_each_worker_and_step(tmp_path):
    clipped = make_task(tmp_path / "clipped", worker={"clip": 0.1})
    noisy = make_task(tmp_path / "noisy", worker={"clip": 0.1, "noise": 0.5})

    def gradient(task, step, worker):
        return task.gradient(task.initial_model, step, worker)[0]

    assert np.linalg.norm(gradient(clipped, 1, 0)) == pytest.approx(0.1)
    noise = np.array([gradient(noisy, *at) - gradient(clipped, *at) for at in ((1, 0), (1, 1), (2, 0))])
    noise, padding = np.split(noise, [noisy.layout.size], axis=1)
    assert not padding.any()
    np.testing.assert_allclose(noise @ noise.T / noise.shape[1], np.eye(3) / 4, atol=0.02)
    assert np.mean(abs(noise) < 0.5) == pytest.approx(0.683, abs=0.015)


@pytest.mark.parametrize("table", [{}, {"local_steps": 2}, {"clip": 0.1}, {"noise": 0.1}], ids=str)
def test_a_worker_and_an_auditor_sign_the_input_that_a_simulation_computes(tmp_path, table):
    task = make_task(tmp_path, worker=table)
    true = examine(task.layout, out := new_input(task, task.initial_model, 1, 0)).digest
    assert task.hash_input(task.initial_model, 1, 0, None, out)[0] == true
    assert task.recompute(task.initial_model, 1, 0, None, out, bytes(32)) == true


def test_a_worker_who_lies_only_about_its_slots_is_convicted(tmp_path):
    shutil.copy(EXAMPLES / "top_k.py", tmp_path)
    (tmp_path / "liar.py").write_text(SLOT_LIAR)
    _, summary = simulated(
        tmp_path, steps=3, worker=TOP_K, attack=[{"file": "liar.py", "ids": [2], "from_step": 2}]
    )
    assert [(each.worker, each.step) for each in summary.convicted] == [(2, 2)]


@pytest.mark.parametrize(
    ("source", "keys", "words"),
    [
        ("seen = []\ndef send(g, slots): seen.append(1); return g * len(seen)", {}, "does not repeat itself"),
        ("def send(g, slots): return g[1:]", {}, "must return 1,059 values"),
        ("def send(g, slots): slots[0] += g", {}, r"worker\.slots: is 0"),
        ("def send(g, slots, k=1): ...", {"q": 2}, r"worker\.q: is not a parameter"),
        ("def send(g, slots, noise=1): ...", {"noise": 2}, r"worker\.noise: is a key of Turncoat's"),
        ("def send(g, slots, noise=1): ...", {"noise": 0}, r"worker\.noise: is a key of Turncoat's"),
        ("", {"file": None, "slots": 1}, r"worker\.slots: applies only"),
        ("", {"file": None, "clipp": 1}, r"worker\.clipp: is not a known key"),
    ],
)
def test_a_step_that_audits_could_not_follow_or_a_key_without_effect_is_refused(
    tmp_path, source, keys, words
):
    (tmp_path / "own.py").write_text(source)
    with pytest.raises((SpecError, PluginError), match=words):
        check_spec(small_spec(tmp_path, worker={"file": "own.py"} | keys), tmp_path)


@pytest.mark.parametrize("name", ["local-steps", "resnet", "own-step", "bfloat16"])
def test_an_example_learns(tmp_path, name):
    spec = load_spec(EXAMPLES / f"{name}.toml", ["steps=12", "evaluate_every=12"])
    assert simulate(spec, EXAMPLES, tmp_path / "run", cores=2).accuracy > 0.3
