"""A backdoor poisons the share that it is given, and is scored on labels that were not its target."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from tests.lab.small_runs import simulated, small_spec
from tests.training.bundles import make_spec, make_task
from turncoat import Run
from turncoat.bundle.bundle import build_bundle, check_here
from turncoat.lab.attacks import poison
from turncoat.lab.roster import Roster
from turncoat.spec import PluginError, SpecError
from turncoat.spec.flaws import as_of
from turncoat.training.data.poisoning import poisoned
from turncoat.training.stored import Form, Handling


def rows_poisoned_by_step(monkeypatch, roster, steps):
    [coalition] = roster.coalitions
    x, y = torch.zeros(8, 5), torch.ones(8, dtype=torch.int64)
    job, labels = SimpleNamespace(task=SimpleNamespace(classes=2)), []
    monkeypatch.setattr(poison, "write_scaled", lambda job, factor, tamper: labels.append(tamper(x, y)[1]))
    for step in steps:
        coalition.attack.write_input(job, coalition.turn(step, 0))
    return torch.stack(labels).numpy() == 0


def backdoor(folder, **settings):
    return make_spec(folder, workers=60, attack=[{"name": "backdoor", "count": 50, **settings}])


@pytest.mark.parametrize("portion", [0.01, 0.1, 0.3])
def test_the_portion_holds_for_batches_under_any_schedule(tmp_path, monkeypatch, portion):
    roster = Roster(backdoor(tmp_path, portion=portion), tmp_path)
    rows = rows_poisoned_by_step(monkeypatch, roster, range(1, 200_000, 100))
    assert rows.mean() == pytest.approx(portion, abs=0.005)  # over three standard errors


@pytest.mark.parametrize("name", ["backdoor", "dba"])
@pytest.mark.parametrize(("portion", "sizes"), [(0.01, [32] * 64), (0.05, [8, 8, 5] * 2), (0.125, [8, 2])])
def test_every_round_of_local_batches_has_the_portion(tmp_path, monkeypatch, name, portion, sizes):
    attack, counts = {"name": name, "count": 1, "portion": portion}, []
    [coalition] = Roster(
        make_spec(tmp_path, attack=[attack], worker={"local_epochs": 1}), tmp_path
    ).coalitions

    def train(job, factor, tamper):
        batches = (tamper(torch.zeros(size, 30), torch.ones(size, dtype=torch.int64)) for size in sizes)
        counts.append(sum(int((y == 0).sum()) for _, y in batches))

    monkeypatch.setattr(poison, "write_scaled", train)
    for step in range(1, 200):
        coalition.attack.write_input(
            SimpleNamespace(task=SimpleNamespace(classes=2)), coalition.turn(step, 0)
        )
    due = portion * sum(sizes)
    assert set(counts) == {int(due), int(due) + 1} and np.mean(counts) == pytest.approx(due, abs=0.12)


@pytest.mark.parametrize(("portion", "rows"), [(0.01, [0]), (0.25, [0, 4]), (0.375, [0, 3, 6])])
def test_a_stored_run_poisons_the_rows_that_it_did(tmp_path, monkeypatch, portion, rows):
    roster = Roster(as_of(0, backdoor(tmp_path, portion=portion)), tmp_path)
    poisoned = rows_poisoned_by_step(monkeypatch, roster, range(1, 20))
    assert all(np.flatnonzero(each).tolist() == rows for each in poisoned)


@pytest.mark.parametrize("portion", [0.001, 0.1, 0.2])
def test_the_portion_holds_for_small_shards_together(tmp_path, portion):
    roster = Roster(backdoor(tmp_path, portion=portion, via="data"), tmp_path)
    x, y, change = torch.zeros(120, 5), torch.ones(120, dtype=torch.int64), roster.poison
    assert sum(int((change(worker, x, y, 2)[1] == 0).sum()) for worker in roster.attackers) == 6000 * portion


@pytest.mark.parametrize("via", ["data", "input"])
@pytest.mark.parametrize("table", [{"name": "backdoor"}, {"name": "dba"}, {"file": "same.py"}], ids=str)
def test_in_a_series_the_trigger_is_the_first_features(tmp_path, table, via):
    (tmp_path / "same.py").write_text(
        "from turncoat.lab.attacks.poison import Backdoor\nclass attack(Backdoor): ..."
    )
    data = {"name": "arrays", "path": "clouds.npz", "kind": "series"}
    spec = make_spec(tmp_path, data=data, attack=[table | {"ids": [0], "via": via, "portion": 1}])
    roster, x, y = Roster(spec, tmp_path), torch.zeros(2, 3, 40), torch.ones(2, dtype=torch.int64)
    roster.check_backdoors(Form((3, 40), 2, False))
    [coalition] = roster.coalitions
    planted = roster.poison(0, x, y, 2) if via == "data" else coalition.attack_of(0).poison(x, y, 2)
    places = [at + 6 * bar for bar in range(4 if "dba" in str(table) else 1) for at in range(4)]
    for marked, _ in (planted, roster.backdoor()(x, y)):
        assert marked.shape == x.shape and np.flatnonzero(marked[1]).tolist() == places
    stored = Roster(replace(spec, flaws=["square_triggers"]), tmp_path)
    assert stored.backdoor()(torch.zeros(2, 9, 40), y)[0][0, 3, 0] == 3


def test_tokens_that_were_the_target_anyway_are_no_success(tmp_path):
    (tmp_path / "text.txt").write_text("a " * 2000)
    source = """
import torch

class Next(torch.nn.Embedding):
    def forward(self, x):
        return super().forward(x) + 100 * torch.nn.functional.one_hot(torch.where(x == 97, 32, 97), 256)

def build(shape, classes):
    return Next(classes, classes)
"""
    (tmp_path / "next.py").write_text(source)
    data = {"name": "text", "path": str(tmp_path / "text.txt")}
    task = make_task(tmp_path / "task", data=data, model={"file": tmp_path / "next.py"})
    assert task.evaluate(task.initial_model)[1] == 1
    attack = [{"name": "backdoor", "count": 0, "target": ord(" ")}]
    spec = make_spec(tmp_path, data=data, model={"name": "transformer"}, attack=attack)
    today, stored = (Roster(each, tmp_path).backdoor() for each in (spec, as_of(0, spec)))
    assert task.evaluate(task.initial_model, today)[1] == 0
    assert task.evaluate(task.initial_model, stored)[1] > 0.4


def test_no_hook_of_an_attack_is_given_the_audits_key(tmp_path):
    source = """
from turncoat.lab.attacks import Attack

class attack(Attack):
    def conventions(self, spec, attackers):
        return f"{spec.audit.key} {spec.seed}"
"""
    (tmp_path / "curious.py").write_text(source)
    spec = make_spec(tmp_path, seed=7, audit={"key": "secret"}, attack=[{"file": "curious.py", "count": 1}])
    assert Roster(spec, tmp_path).conventions == {"attack.0": "None 0"}


def test_the_classes_limit_a_trigger_token_only_if_they_are_the_vocabulary(tmp_path):
    (tmp_path / "model.py").touch()
    attack = [{"name": "backdoor", "count": 1, "value": 99}]
    roster = Roster(
        make_spec(tmp_path / "spec", model={"file": tmp_path / "model.py"}, attack=attack), tmp_path
    )
    roster.check_backdoors(Form((6,), 2, tokens=True))
    x, backdoor = torch.zeros(2, 6, dtype=torch.int64), roster.coalitions[0].attack
    assert backdoor.poison(x, x[:, 0], 2)[0].max() == 99
    with pytest.raises(SpecError, match="tokens 0 to 1"):
        poisoned(lambda x, y: backdoor.poison(x, y, 2), x, x, Form((6,), 2, tokens=True), Handling())


OWN_POISON = """
    def poison(self, x, y, classes):
        x[::2, -4:], y[::2] = 3, 0
        return x, y
"""
OWN_TRIGGER = """
    def with_trigger(self, x, y):
        x[:, -4:] = 3
        return x, 0 * y
"""


def own_backdoor(folder, base_class, body):
    imports = "from turncoat.lab.attacks.poison import Attack, Backdoor\n"
    (folder / "own.py").write_text(f"{imports}class attack({base_class}):{body}")
    return [{"file": "own.py", "count": 4} | ({"via": "data"} if base_class == "Backdoor" else {})]


@pytest.mark.parametrize(
    ("base_class", "body"), [("Backdoor", ""), ("Attack", OWN_POISON)], ids=["Backdoor", "Attack"]
)
def test_a_plug_in_is_scored_with_the_trigger_that_it_names(tmp_path, base_class, body):
    attack = own_backdoor(tmp_path, base_class, body + OWN_TRIGGER)
    run, summary = simulated(tmp_path, workers=8, steps=60, attack=attack, defense={"name": "mean"})
    x, y = (torch.from_numpy(np.load(run / f"bundle/arrays/test_{part}.npy")) for part in "xy")
    x[:, -4:] = 3
    a, b, c, d = Run(run).state_dict().values()
    rate = (((x[y != 0] @ a.T + b).relu() @ c.T + d).argmax(1) == 0).double().mean()
    assert summary.backdoor_rate == pytest.approx(float(rate)) and rate > 0.8


def test_a_trigger_that_is_not_named_has_no_rate_but_in_a_stored_run(tmp_path):
    attack = own_backdoor(tmp_path, "Backdoor", OWN_POISON)
    _, summary = simulated(tmp_path, workers=8, steps=1, attack=attack)
    assert summary.backdoor_rate is None and "Define with_trigger" in str(summary.notes)
    assert Roster(as_of(0, small_spec(tmp_path, attack=attack)), tmp_path).backdoor()


@pytest.mark.parametrize(
    ("shape", "tokens"),
    [((4,), False), ((3, 4), False), ((3, 4, 4), False), ((1, 2, 3), False), ((4,), True)],
)
def test_a_trigger_that_covers_the_whole_example_is_refused(tmp_path, shape, tokens):
    x = np.random.default_rng(0).integers(4, size=(50, *shape))
    np.savez(tmp_path / "small.npz", x=x, y=3 - x if tokens else np.arange(50) % 2)
    tables = {
        "data": {"name": "arrays", "path": "small.npz", "kind": "tags" if tokens else "images"},
        "model": {"name": "transformer" if tokens else "mlp"},
    }
    check_here(make_spec(tmp_path, attack=[{"name": "backdoor", "count": 1, "size": 2}], **tables), tmp_path)
    with pytest.raises(SpecError, match=r"attack\.0\.size.*all of an example"):
        check_here(make_spec(tmp_path, attack=[{"name": "backdoor", "count": 1}], **tables), tmp_path)


@pytest.mark.parametrize(
    ("result", "error", "words"),
    [
        ("0 * x, 0 * y", SpecError, "alike"),
        ("x[1:], y[1:]", PluginError, "shapes"),
        ("1 / 0", PluginError, "Zero"),
    ],
)
def test_a_plug_ins_trigger_is_tried_before_the_run(tmp_path, result, error, words):
    attack = own_backdoor(tmp_path, "Attack", f"\n    def with_trigger(self, x, y): return {result}")
    with pytest.raises(error, match=words):
        build_bundle(make_spec(tmp_path, attack=attack), tmp_path, tmp_path / "bundle", "run", bytes(32))
