"""Runs with drawn pairs of features, each held to the same training in plain PyTorch.

Only the initial weights, the drawn workers and examples, and the shards' sizes are taken from the run. Labels
and clients follow from the examples. A draw has several features, and so many pairs.
With DRAWS=all, every pair is met.
"""

import copy
import os
import random
import runpy
from itertools import combinations, product

import numpy as np
import pytest
import torch
from torch.nn import functional
from torch.nn.utils import parameters_to_vector, vector_to_parameters

import turncoat
from tests.defenses import published
from tests.lab.small_runs import record_of, simulated, verdict
from tests.lab.suspects import assert_reported
from turncoat.replay.rebuild import state_after
from turncoat.training.state import AGGREGATE_ROW, MODEL_ROW
from turncoat.training.task import Task

KINDS = ("regression", "tagging", "tokens", "token file")
FLIPS = ("flipped batches", "flipped shards")
CRAFTED = ("alie", "coalition", "own attack")
TRIGGER = {"size": 1, "value": 3, "target": 0, "portion": 1}
ATTACKS = {
    "sign_flip": {"name": "sign_flip"},
    "flipped batches": {"name": "label_flip"},
    "flipped shards": {"name": "label_flip", "via": "data"},
    "alie": {"name": "alie", "z": 1},
    "coalition": {"name": "ipm", "sees": "coalition"},
    "own attack": {"file": "attack.py"},
    "dba": {"name": "dba", **TRIGGER, "gap": 0},
    "dba in shards": {"name": "dba", **TRIGGER, "gap": 0, "via": "data"},
    "neurotoxin": {"name": "neurotoxin", **TRIGGER, "top": 0.2},
}
BACKDOORS = ("dba", "dba in shards", "neurotoxin")
LOCAL = ("local momentum", "local adamw", "proximal")
OWN = ("model", "data", "loss", "metric", "optimizer", "worker", "defense", "stage")
PLAIN = ("batchnorm", "local steps", "sampling", "groups", "ignored label", "momentum", "clip", "device")
FEDERATED = ("epochs", *LOCAL, "train", "always drawn", "test groups")
RULES = {
    "weighted": {"name": "mean", "weights": "examples"},
    "own inputs": {"file": "inputs.py"},
    "flame": {"name": "flame"},
    "fldetector": {"name": "fldetector", "window": 1, "from_step": 1},
    "rlr": {"name": "rlr"},
    "told multi_krum": {"name": "multi_krum", "f": "attackers", "neighbours": 2},
}
FEATURES = (*PLAIN, *KINDS, *ATTACKS, *OWN, *RULES, *FEDERATED)
REFUSED = [*product(["regression"], [*FLIPS, "ignored label"]), *product(["token file"], ["groups", "data"])]
APART = {frozenset(pair) for pair in (*combinations(KINDS, 2), *combinations(ATTACKS, 2), *REFUSED)}
APART |= {frozenset(pair) for pair in combinations(["defense", *RULES], 2)}
APART |= {frozenset(pair) for pair in product(["train"], [*LOCAL, "worker", "device"])}
APART |= {frozenset(pair) for pair in product(["regression"], BACKDOORS)}
APART |= {frozenset(pair) for pair in [("epochs", "local steps"), LOCAL[:2], ("test groups", "token file")]}
APART |= {frozenset(["local adamw", it]) for it in ("batchnorm", "rlr", "neurotoxin")}  # as below, or ties
APART.add(frozenset(["told multi_krum", "always drawn"]))
APART.add(frozenset(["fldetector", "sampling"]))  # which is refused
APART.add(frozenset(["rlr", "batchnorm"]))  # the signs of a bias before it are those of rounding errors
WORKERS, ATTACKERS, STEPS, VOCABULARY, RATE, LOCAL_RATE = 8, [1, 6], 3, 24, 0.2, 0.1

FILES = {
    "model": """
from torch import nn

class Net(nn.Module):
    def __init__(self, first, classes, norm):
        super().__init__()
        self.first, self.norm, self.last = first, norm, nn.Linear(12, classes)

    def forward(self, x):
        hidden = self.first(x)
        return self.last(self.norm(hidden.flatten(0, -2)).view(hidden.shape).relu())

def build(shape, classes, words, has_norm):
    first = nn.Embedding(words, 12) if words else nn.Linear(shape[0], 12)
    return Net(first, classes, nn.BatchNorm1d(12) if has_norm else nn.Identity())
""",
    "data": "import numpy as np\ndef load(path): return dict(np.load(path))",
    "loss": """
from torch.nn.functional import cross_entropy, huber_loss

def loss(logits, labels):
    if labels.is_floating_point():
        return huber_loss(logits, labels)
    return cross_entropy(logits, labels, label_smoothing=0.2)
""",
    "metric": "def metric(outputs, labels): return float(outputs.square().mean() + labels.double().mean())",
    "optimizer": """
def update(model, gradient, slots, rate):
    slots[0] = 0.5 * slots[0] + gradient + 0.1 * model
    model -= rate * slots[0] / (1 + float(model @ model) / len(model))
""",
    "worker": """
def send(gradient, slots):
    slots[0] = (gradient + slots[0]) / 2
    return slots[0] + abs(gradient).mean()
""",
    "train": """
import torch

def train(model, batches, slots, loss, step, worker, examples):
    sgd = torch.optim.SGD(model.parameters(), 0.1 / step + float(slots[0, 0]), 0.5, weight_decay=0.1)
    for x, y in batches:
        sgd.zero_grad()
        loss(model(x), y).backward()
        sgd.step()
    slots += (worker + 1) / examples / 10
""",
    "defense": "def defend(rows): return (rows / (1 + abs(rows).mean(1, keepdims=True))).mean(0)",
    "inputs": """
def defend(inputs, start, model, state, report):
    state["fade"] = 0.9 * state.get("fade", 1)
    weights = 1 / (1 + inputs.distances(start) + abs(inputs.products(model, by_layer=True)[:, -1]))
    report(-weights, weights < weights.mean())
    return state["fade"] * inputs.mean(weights) + inputs.by_coordinate(lambda rows: rows.max(0)) / 10
""",
    "stage": "def stage(norms): return 1 / (1 + norms)",
    "attack": """
from turncoat.lab.attacks import CraftedAttack

class attack(CraftedAttack):
    def craft(self, view):
        return 0.01 - view.mean
""",
}


def pairs_of(features):
    return set(map(frozenset, combinations(features, 2)))


def draws(seed):
    """Each has a pair that no earlier one had, and each other feature that fits by the toss of a coin."""
    chance, left = random.Random(seed), pairs_of(FEATURES) - APART
    while left:
        drawn = chance.choice(sorted(map(sorted, left)))
        for feature in chance.sample(FEATURES, len(FEATURES)):
            if chance.random() < 0.5 and feature not in drawn and not pairs_of([*drawn, feature]) & APART:
                drawn.append(feature)
        left -= pairs_of(drawn)
        yield sorted(drawn)


class Plain:
    """The experiment with these features, as a spec and as PyTorch's own training."""

    def __init__(self, base, features):
        self.base, self.has = base, lambda *some: not set(features).isdisjoint(some)
        self.words = VOCABULARY * self.has(*KINDS[1:])
        self.is_language = self.has("tokens", "token file")
        self.classes = VOCABULARY if self.is_language else 4 - self.has("ignored label")
        for name, text in FILES.items():
            (base / f"{name}.py").write_text(text)
        self.own = {name: runpy.run_path(base / f"{name}.py") for name in (*OWN, "train")}
        self.model = self.own["model"]["build"]((6,), self.classes, self.words, self.has("batchnorm"))
        self.sent, self.slots = torch.zeros(2, WORKERS, len(parameters_to_vector(self.model.parameters())))
        self.velocity = np.zeros_like(self.sent[:1].numpy())
        self.suspects = []
        self.sizes = None  # of the shards
        self.start, self.detector = 0, published.FLDetector(window=1, from_step=1)

    def written_labels(self, x):
        if self.is_language:
            return (5 * x + 7) % VOCABULARY
        return (
            x[:, 1:5] ** 2 if self.has("regression") else 1 + (x % 4 if self.words else x[:, 1:5].argmax(1))
        )

    def labels(self, x, flips=False):
        y = self.written_labels(x)
        if y.is_floating_point():
            return y
        written = range(VOCABULARY) if self.is_language else range(1, 5)
        kept = [each for each in written if each != 2 or not self.has("ignored label")]
        classes = kept if self.is_language else range(len(kept))
        table = torch.full([VOCABULARY], -100)
        table[kept] = torch.tensor(classes[::-1] if flips else classes)
        return table[y]

    def data_table(self):
        has, values = self.has, np.random.default_rng(0)
        x = values.integers(VOCABULARY, size=(400, 6)) if self.words else values.normal(size=(400, 6))
        x[:, 0] = group = np.arange(400) % 11 % WORKERS  # three clients have twice the data
        arrays = {"x": x, "y": self.written_labels(x), "group": group}
        if has("test groups"):
            arrays = {f"train_{name}": each[:352] for name, each in arrays.items()} | {
                f"test_{name}": each[352:] for name, each in arrays.items()
            }
        np.savez(self.base / "own.npz", **arrays)
        table = {"file": "data.py"} if has("data") else {"name": "arrays"}
        table |= {"path": "own.npz", "normalize": False, "split": "groups" if has("groups") else "iid"}
        if self.words:
            table["kind"] = "tokens" if self.is_language else "tags"
        if has("token file"):
            self.written_labels = lambda x: (x + 1) % VOCABULARY
            (np.arange(3000) % VOCABULARY).astype("u2").tofile(self.base / "ids.bin")
            table = {"name": "tokens", "path": "ids.bin", "context": 7}
        return table | {"task": "regression"} if has("regression") else table

    def tables(self):
        has = self.has

        def given(feature, **keys):
            return keys if has(feature) else {}

        mean = {"name": "mean"}
        model = {"file": "model.py", "words": self.words, "has_norm": has("batchnorm")}
        return {
            "workers": WORKERS,
            "steps": STEPS,
            "exchange": {"encoding": "float32"},
            "audit": {"expel": False},
            "model": model if self.words or has("model", "batchnorm") else {"hidden": [12]},
            "data": self.data_table() | given("epochs", batch=25) | given("ignored label", ignore_label=2),
            "loss": given("loss", file="loss.py"),
            "metric": [{"file": "metric.py", "name": "own"}] * has("metric"),
            "optimizer": {"rate": RATE, "worker_momentum": 0.5 * has("momentum")}
            | given("optimizer", file="optimizer.py", slots=1),
            "worker": given("local steps", local_steps=2)
            | given("epochs", local_epochs=2)
            | ({"file": "train.py", "slots": 1} if has("train") else {"local_rate": self.local_rate})
            | given("local momentum", local_momentum=0.5)
            | given("local adamw", local_optimizer="adamw")
            | given("proximal", proximal=2)
            | given("sampling", participation=0.5)
            | given("clip", clip=0.3)
            | given("worker", file="worker.py", slots=1),
            "defense": (given("defense", file="defense.py") or next(map(RULES.get, filter(has, RULES)), mean))
            | given("stage", before=[{"file": "stage.py"}], scope="whole"),
            "attack": [
                table | {"ids": ATTACKERS} | given("always drawn", always_drawn=True)
                for name, table in ATTACKS.items()
                if has(name)
            ],
            "compute": given("device", device="cpu-process"),
        }

    @property
    def local_rate(self):
        return LOCAL_RATE / 100 if self.has("local adamw") else LOCAL_RATE

    @property
    def reach(self):
        return self.local_rate * (1 + self.has("local steps", "epochs"))

    def counted(self, logits, y):
        return (logits, y) if y.is_floating_point() else (logits[y != -100], y[y != -100])

    def loss(self, logits, y):
        usual = functional.mse_loss if self.has("regression") else functional.cross_entropy
        return (self.own["loss"]["loss"] if self.has("loss") else usual)(logits, y)

    def triggered(self, x, y, columns):
        x = x.clone()
        x[:, columns] = 3
        return x, y.masked_fill(y != -100, 0)

    def batches(self, task, step, worker):
        has, lies = self.has, worker in ATTACKERS
        turns = 2 * -(-self.sizes[worker] // 25) if has("epochs") else 1 + has("local steps")
        drawn = [torch.from_numpy(task.batch(step, worker, turn)[0]) for turn in range(turns)]
        assert not has("epochs") or len(torch.cat(drawn)) == 2 * self.sizes[worker]
        for turn, x in enumerate(drawn):
            y, columns = self.labels(x, lies and has(*FLIPS)), [[0, 2], [1, 3]][worker == ATTACKERS[1]]
            if lies and has("dba in shards"):  # whose labels no longer follow from the examples
                y = torch.from_numpy(task.batch(step, worker, turn)[1])
                assert (x[:, columns] == 3).all() and (y[y != -100] == 0).all()
            else:
                assert not has("groups") or (x[:, 0] == worker).all()
            yield (
                self.triggered(x, y, [0] if has("neurotoxin") else columns)
                if lies and has(*BACKDOORS)
                else (x, y)
            )

    def trained(self, task, step, worker, local):
        """(start - end), over what the manual divides it by."""
        has, batches = self.has, [*self.batches(task, step, worker)]
        start = parameters_to_vector(local.parameters()).detach()
        free = torch.ones(len(start), dtype=torch.bool)
        if has("neurotoxin") and worker in ATTACKERS and step > 1:
            free = self.last_sizes <= self.last_sizes.sort(descending=True)[0][len(start) // 5]
        for each, mask in zip(
            local.parameters(), free.split([it.numel() for it in local.parameters()]), strict=True
        ):
            each.register_hook(mask.view(each.shape).mul)

        def loss(logits, y):
            return self.loss(*self.counted(logits, y))

        if has("train"):
            slots = self.slots[worker, None].numpy()
            self.own["train"]["train"](local, batches, slots, loss, step, worker, self.sizes[worker])
            return free * (start - parameters_to_vector(local.parameters()).detach())
        if has("local adamw"):
            optimizer = torch.optim.AdamW(local.double().parameters(), self.local_rate, weight_decay=0)
        else:
            optimizer = torch.optim.SGD(local.double().parameters(), LOCAL_RATE, 0.5 * has("local momentum"))
        for x, y in batches:
            optimizer.zero_grad()
            pull = (parameters_to_vector(local.parameters()) - start).square().sum() * has("proximal")
            x, y = (each.double() if each.is_floating_point() else each for each in (x, y))
            (loss(local(x), y) + pull).backward()
            optimizer.step()
        change = start - parameters_to_vector(local.parameters()).detach()
        local.float()
        return change.float() / self.reach

    def gradient(self, task, step, worker):
        """As it goes into the momentum, and the worker's running statistics."""
        has, local = self.has, copy.deepcopy(self.model)
        gradient = self.trained(task, step, worker, local)
        if has("clip"):
            gradient *= min(1, 0.3 / gradient.norm())
        if has("worker"):
            gradient = torch.tensor(
                self.own["worker"]["send"](gradient.numpy(), self.slots[worker, None].numpy())
            )
        return -gradient if worker in ATTACKERS and has("sign_flip") else gradient, statistics_of(local)

    def defend(self, task, step, workers, rows, model):
        has = self.has
        if has("own inputs"):
            last = [*self.model.parameters()][-1].numel()
            weights = 1 / (1 + ((rows - self.start) ** 2).sum(1) + abs(rows[:, -last:] @ model[-last:]))
            self.suspects.append((workers, -weights, weights < weights.mean()))
            return 0.9**step * np.average(rows, 0, weights) + rows.max(0) / 10
        if has("told multi_krum"):
            scores = np.sort(((rows[:, None] - rows.astype("f8")) ** 2).sum(2))[:, :3].sum(1)
            f = len(ATTACKERS) * has(*ATTACKS) * len(rows) // WORKERS
            flagged = scores.argsort(kind="stable").argsort() >= len(rows) - f
            self.suspects.append((workers, scores, flagged))
            return rows[~flagged].mean(0)
        if has("weighted"):
            return np.average(rows, 0, self.sizes[workers])
        if has("flame"):
            models = model - (1 if has("train") else self.reach) * rows.astype(float)
            return published.flame(rows, models, task.data_seed, step)
        if has("fldetector"):
            return self.detector.step(rows, workers, model, task.data_seed, step)
        if has("rlr"):
            return published.rlr(rows, (len(rows) - 1) // 3 + 1)
        return self.own["defense"]["defend"](rows) if has("defense") else rows.mean(0)

    def step(self, task, step, workers):
        """Returns the next running statistics."""
        has, own = self.has, self.own
        honest = [worker for worker in workers if worker not in ATTACKERS or not has(*CRAFTED)]
        gradients, statistics = {}, {}
        for worker in workers if has("coalition") else honest:
            gradients[worker], statistics[worker] = self.gradient(task, step, worker)
            self.sent[worker] = gradients[worker].lerp(self.sent[worker], 0.5 * has("momentum"))
        if others := sorted(set(workers) - set(honest)):
            seen = (
                torch.stack([gradients[each] for each in others]) if has("coalition") else self.sent[honest]
            )
            mean = seen.mean(0)
            self.sent[others] = (
                -2 * mean if has("coalition") else mean - seen.std(0) if has("alie") else 0.01 - mean
            )
        rows = self.sent[workers].numpy()
        if has("stage"):
            rows *= own["stage"]["stage"](np.linalg.norm(rows, axis=1))[:, None]
        weights = parameters_to_vector(self.model.parameters()).detach()
        self.start = aggregate = self.defend(task, step, workers, rows, weights.numpy().copy()).astype("f4")
        if has("optimizer"):
            own["optimizer"]["update"](weights.numpy(), aggregate, self.velocity, RATE)
        else:
            weights -= RATE * torch.from_numpy(aggregate)
        vector_to_parameters(weights, self.model.parameters())
        clean = [worker for worker in workers if worker not in ATTACKERS or not has(*ATTACKS)]
        reports = torch.stack([statistics[worker] for worker in clean])
        mean = (says := torch.tensor(self.sizes[clean] ** has("weighted")).float()) @ reports / says.sum()
        if has("batchnorm"):  # the count of batches stays whole
            mean[-1] = reports[:, -1].sort()[0][len(clean) // 2]
        return mean


def statistics_of(model):
    return torch.cat([torch.empty(0), *(each.flatten() for each in model.buffers())])


@pytest.mark.parametrize(
    "features",
    [*draws(os.environ.get("SEED", "0"))][: None if os.environ.get("DRAWS") == "all" else 5],
    ids=", ".join,
)
def test_a_run_has_the_weights_statistics_and_scores_of_plain_pytorch(tmp_path, features):
    plain = Plain(tmp_path, features)
    folder, summary = simulated(tmp_path, cores=1, **plain.tables())
    assert summary.state == "finished", summary.reason
    task, model, has = Task(folder / "bundle"), plain.model, plain.has
    plain.sizes = np.load(folder / "bundle/arrays/shards.npy")[:, 2]
    vector_to_parameters(torch.tensor(task.initial_model), model.parameters())
    for step in range(1, STEPS + 1):
        workers = [entry.worker for entry in record_of(folder, step).entries]
        assert len(workers) == WORKERS // (1 + has("sampling"))
        assert not (has("always drawn") and has(*ATTACKS)) or {*ATTACKERS} <= {*workers}
        statistics, state = plain.step(task, step, workers), state_after(folder, step)
        plain.last_sizes = torch.tensor(abs(state[AGGREGATE_ROW, : task.layout.size]))
        stored = task.state_dict(state[MODEL_ROW].copy()).values()
        weights = parameters_to_vector(model.parameters())
        model.load_state_dict(dict(zip(model.state_dict(), stored, strict=True)))
        torch.testing.assert_close(parameters_to_vector(model.parameters()), weights)
        torch.testing.assert_close(statistics_of(model), statistics)
    with torch.no_grad():
        x = turncoat.Run(folder).test_set()[0]
        labels, outputs = plain.labels(x), model.eval()(x)
        logits, y = plain.counted(outputs, labels)
        if has(*BACKDOORS):
            answers = model(plain.triggered(x, labels, [0] if has("neurotoxin") else [0, 1, 2, 3])[0]).argmax(
                -1
            )
            assert summary.backdoor_rate == pytest.approx((answers[labels > 0] == 0).numpy().mean(), abs=1e-4)
    scores = {"own": plain.own["metric"]["metric"](logits, y)} if has("metric") else {}
    if has("regression"):
        scores["rmse"] = functional.mse_loss(logits, y).sqrt().item()
    else:
        assert summary.accuracy == pytest.approx((logits.argmax(1) == y).double().mean().item(), abs=1e-4)
    if has("test groups"):
        parts = [plain.counted(outputs[x[:, 0] == it], labels[x[:, 0] == it]) for it in x[:, 0].unique()]
        if has("regression"):
            each = [functional.mse_loss(*part).sqrt().item() for part in parts]
            scores |= {"worst_client_rmse": max(each), "mean_client_rmse": np.mean(each)}
        else:
            each = [(a.argmax(1) == b).double().mean().item() for a, b in parts if len(b)]
            scores |= {"worst_client_accuracy": min(each), "mean_client_accuracy": np.mean(each)}
    if plain.words:
        scores["perplexity"] = functional.cross_entropy(logits, y).exp().item()
    assert summary.loss == pytest.approx(plain.loss(logits, y).item(), 1e-4)
    assert (summary.metrics or {}) == pytest.approx(scores, 1e-4)
    if plain.suspects:
        assert_reported(folder, plain.suspects, ATTACKERS * has("flipped shards"))
    assert verdict(folder)[0]
