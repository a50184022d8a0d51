"""What one call of a plug-in draws, keeps or changes gives no other call a wrong number."""

from statistics import NormalDist

import numpy as np
import pytest
import torch

from tests.lab.small_runs import simulated, small_spec, verdict
from tests.plugins.files import write
from tests.test_known_issues import holds, known
from turncoat import Run, SpecError, aggregate
from turncoat.plugins.process import plugin_at
from turncoat.spec import PluginError
from turncoat.training.stored import map_array

MODEL = """
class Lazy(nn.Linear):
    shift = None
    def forward(self, x):
        if self.shift is None:
            self.shift = {}
        return super().forward(x - self.shift)
def build(shape, classes): return Lazy(shape[0], classes)
"""
SEND = """
KEPT = dict()
def send(gradient, slots, worker, model): return gradient + (model - KEPT.setdefault(worker, {})) / 10
"""
ANCHORED = """
KEPT = dict()
def send(gradient, slots, step, worker, model):
    if {}: KEPT[worker] = model.copy()
    return gradient + model - KEPT.get(worker, model)
"""
METRIC = """
KEPT = []
def metric(outputs, labels, model):
    KEPT.append({})
    return {}
"""
TRIGGER = """
from turncoat.lab.attacks.poison import Backdoor
KEPT = {}
class attack(Backdoor):
    def with_trigger(self, x, y):
        KEPT[:] = KEPT or [{}]
        return x.view(len(x), -1) + KEPT[0], 0 * y
"""
HOOKED = """
SEEN = []
def metric(outputs, labels, model):
    SEEN or model.register_forward_hook(lambda layer, x, out: SEEN.append(out))
    model(torch.eye(40))
    return SEEN[-1].mean()
"""
SIZE = "sum(each.square().sum() for each in model.parameters())"


def table_of(base, part, source):
    table = {"file": write(base, f"own_{part}", source)} | (
        {"count": 2, "via": "data"} if part == "attack" else {}
    )
    return {part: [table] if part in ("attack", "metric") else table}


@pytest.mark.parametrize(
    ("part", "source", "words"),
    [
        ("model", MODEL.format("torch.randn(40)"), "state in shift"),
        ("model", MODEL.format("x.mean(0)"), "state in shift"),
        ("worker", SEND.format("model.copy()"), "state in KEPT"),
        ("metric", METRIC.format(SIZE, "KEPT[-1] - KEPT[0]"), "state in KEPT"),
        ("metric", METRIC.format("outputs.std()", "min(KEPT)"), "state in KEPT"),
        ("metric", METRIC.format("(outputs.argmax(1) == labels).all()", "max(KEPT)"), "state in KEPT"),
        ("attack", TRIGGER.format("[]", "torch.randn(40)"), "state in KEPT"),
        ("attack", TRIGGER.format("[torch.randn(40)]", ""), "not repeat itself"),
    ],
    ids=["drawn", "of_a_batch", "anchor", "drift", "least", "best", "lazy_trigger", "random_trigger"],
)
def test_a_plug_in_whose_result_depends_on_its_past_is_refused(tmp_path, part, source, words):
    with pytest.raises((SpecError, PluginError), match=words):
        simulated(tmp_path, steps=1, **table_of(tmp_path, part, source))


@pytest.mark.parametrize("when", ["step % 50 == 0", "step % 20 == 0", "step == 20"])
def test_so_is_a_step_that_begins_to_remember_later(tmp_path, when):
    with pytest.raises(SpecError, match="state in KEPT"):
        simulated(tmp_path, steps=55, **table_of(tmp_path, "worker", ANCHORED.format(when)))


@pytest.mark.parametrize("once", [False, True])
@pytest.mark.parametrize(("when", "found_at"), [("step == 13", 26), ("step == 53", 55)])
def test_one_that_begins_where_no_trial_looks_fails_its_run(tmp_path, when, found_at, once):
    tables = table_of(tmp_path, "worker", ANCHORED.format(when)) | {"compute": {"once": once}}
    audit = {"peers": 0, "spot": 0, "outliers": 0}
    _, summary = simulated(tmp_path, cores=1, steps=55, audit=audit, **tables)
    assert (summary.state, summary.steps) == ("failed", found_at - 1)
    assert "does not repeat itself" in summary.reason and "`slots`" in summary.reason


@known("only a sample of the inputs is repeated without a past")
def test_so_does_one_that_remembers_for_a_few_steps_only(tmp_path):
    source = ANCHORED.format("step == 15").replace("    return", "    if step > 17: KEPT.clear()\n    return")
    tables = table_of(tmp_path, "worker", source) | {"compute": {"once": True}}
    audit = {"peers": 0, "spot": 0, "outliers": 0}
    holds(simulated(tmp_path, cores=1, steps=22, audit=audit, **tables)[1].state == "failed")


def test_so_does_a_cache_behind_a_gate_that_no_trial_opens(tmp_path):
    source = """
class Late(nn.Linear):
    kept = None
    def forward(self, x):
        if self.kept is None and self.bias.abs().max() > 0.02:
            self.kept = self.bias.detach().clone()
        return super().forward(x) + (0 if self.kept is None else self.kept)
def build(shape, classes):
    model = Late(shape[0], classes)
    nn.init.zeros_(model.bias)
    return model
"""
    _, summary = simulated(tmp_path, steps=30, workers=4, **table_of(tmp_path, "model", source))
    assert summary.state == "failed" and "does not repeat itself" in summary.reason


def test_a_step_is_not_tried_far_beyond_the_runs_end(tmp_path):
    source = "import os\ndef send(gradient, slots, step):\n    return gradient if step < 9 else os.abort()\n"
    assert simulated(tmp_path, steps=6, **table_of(tmp_path, "worker", source))[1].state == "finished"


def test_a_loss_may_add_what_only_training_passes_set(tmp_path):
    model = """
class Penalised(nn.Linear):
    penalty = 0.0
    def forward(self, x):
        if self.training:
            self.penalty = super().forward(x).square().mean()
        return super().forward(x)
def build(shape, classes): return Penalised(shape[0], classes)
"""
    loss = (
        "def loss(logits, labels, model): return nn.functional.cross_entropy(logits, labels) + model.penalty"
    )
    tables = table_of(tmp_path, "model", model) | table_of(tmp_path, "loss", loss)
    assert simulated(tmp_path, steps=1, **tables)[1].state == "finished"


def test_each_may_keep_a_cache(tmp_path):
    sources = {
        "model": MODEL.format("torch.arange(40) / 40"),
        "worker": SEND.format("np.zeros_like(model)"),
        "metric": HOOKED,
        "attack": TRIGGER.format("[]", "torch.ones(40)"),
    }
    tables = {part: table_of(tmp_path, part, source)[part] for part, source in sources.items()}
    run, summary = simulated(tmp_path, steps=2, **tables)
    assert summary.state == "finished" and verdict(run)[0]


def test_what_a_metric_does_to_the_model_reaches_no_other_score(tmp_path):
    zeroing = "def metric(outputs, labels, model): return len([p.data.zero_() for p in model.parameters()])"
    size = f"def metric(outputs, labels, model): return {SIZE}"
    metrics = [
        {"file": write(tmp_path, "zeroing", zeroing), "by_batch": True},
        {"file": write(tmp_path, "size", size)},
    ]
    run, summary = simulated(tmp_path, steps=1, metric=metrics)
    true = sum(each.square().sum().item() for each in Run(run).state_dict(1).values())
    assert summary.metrics["size"] == pytest.approx(true, rel=1e-5)


def test_a_metric_keeps_its_cache_from_batch_to_batch(tmp_path):
    np.savez(tmp_path / "many.npz", x=np.random.default_rng(0).normal(size=(9000, 4)), y=np.arange(9000) % 2)
    source = f"""
@__import__("functools").cache
def teacher():
    with open({str(tmp_path / "loads")!r}, "a") as file: return file.write("x")
def metric(outputs, labels, model): return teacher()
"""
    metric = {"file": write(tmp_path, "mine", source), "by_batch": True}
    simulated(tmp_path, steps=1, metric=[metric], data={"name": "arrays", "path": "many.npz"})
    assert (tmp_path / "loads").read_text() == "x"


@pytest.mark.parametrize("change", ["model.train()", "model.bias = nn.Parameter(torch.ones(3))", "pass"])
def test_what_it_does_to_the_model_reaches_no_later_batch(tmp_path, change):
    x = np.random.default_rng(0).normal(size=(9000, 4))
    np.savez(tmp_path / "many.npz", x=x, y=(x[:, 0] > 0).astype(int))
    model = """
class Noisy(nn.Linear):
    size = 0.0
    def forward(self, x):
        self.size = (logits := super().forward(nn.functional.dropout(x, 0.5, self.training))).abs().mean()
        return logits
def build(shape, classes): return Noisy(shape[0], classes)
"""
    source = f"""
def metric(outputs, labels, model):
    {change}
    print(len(labels), file=open({str(tmp_path / "calls")!r}, "a"), flush=True)
    return dict(entropy=nn.functional.cross_entropy(outputs, labels), off=model.size - outputs.abs().mean())
"""
    tables = table_of(tmp_path, "model", model) | {"data": {"name": "arrays", "path": "many.npz"}}
    metric = {"file": write(tmp_path, "changing", source), "by_batch": True}
    summary = simulated(tmp_path, steps=1, metric=[metric], **tables)[1]
    assert summary.metrics == {"entropy": pytest.approx(summary.loss, rel=1e-5), "off": 0}
    assert sum(map(int, (tmp_path / "calls").read_text().split())) == len(
        map_array(tmp_path / "run/bundle", "test_y")
    )


def test_a_trigger_gets_no_empty_batch(tmp_path):
    attack = {"file": write(tmp_path, "mine", TRIGGER.format("[3.0]", "")), "count": 2, "portion": 0.05}
    assert simulated(tmp_path, steps=4, attack=[attack], audit={"expel": False})[1].state == "finished"


def test_the_plug_ins_of_one_defense_draw_numbers_of_their_own(tmp_path):
    halved = "2 * rows * (np.random.rand(*rows.shape) < 0.5)"
    (file := tmp_path / "halving.py").write_text(
        f"import numpy as np\ndef stage(rows): return {halved}\ndef defend(rows): return stage(rows).mean(0)"
    )
    before = [{"file": str(file)}] * 2
    assert aggregate(np.ones((5, 20_000)), file, before=before).mean() == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("before", [{"file": "lacking.py"}, [{"file": "lacking.py"}]])
def test_a_stages_missing_file_is_refused_by_its_key(tmp_path, before):
    with pytest.raises(SpecError, match=r"defense\.before\.0\.file"):
        small_spec(tmp_path, defense={"name": "mean", "before": before})


@pytest.mark.parametrize("is_own", [False, True])
def test_an_automatic_z_counts_the_drawn_attackers_who_rest(tmp_path, is_own):
    source = "class attack(Alie):\n    def craft(self, view): return super().craft(view)"
    file = write(tmp_path, "mine", source, "from turncoat.lab.attacks.shifts import Alie")
    attack = ({"file": file} if is_own else {"name": "alie"}) | {"count": 8, "strikers": 2}
    tables = {
        "worker": {"participation": 0.95},
        "exchange": {"encoding": "float32"},
        "audit": {"expel": False},
    }
    folder, summary = simulated(tmp_path, workers=20, steps=1, attack=[attack], **tables)
    inputs = (run := Run(folder)).inputs(1)
    honest = torch.stack([each for worker, each in inputs.items() if worker not in summary.attackers])
    z = (honest.mean(0) - inputs[run.metrics.struck[1][0]]).norm() / honest.std(0).norm()
    assert z.item() == pytest.approx(NormalDist().inv_cdf(9 / len(honest)), abs=0.002)


def test_what_a_loss_and_a_step_draw_at_their_top_follows_the_seed(tmp_path):
    loss = "DRAWN = random.random()\ndef loss(logits, labels): return 0 * logits.sum() + DRAWN"
    send = "DRAWN = random.random()\ndef send(gradient, slots): return gradient + DRAWN"
    tables, drawn = table_of(tmp_path, "loss", loss) | table_of(tmp_path, "worker", send), []
    for seed in (1, 2):
        run, summary = simulated(tmp_path, f"seed-{seed}", steps=1, seed=seed, **tables)
        drawn += [summary.loss, Run(run).inputs(1)[0][0].item()]
    assert len(set(drawn)) == 4 and verdict(run)[0]


def test_a_defense_in_a_notebook_follows_its_files_and_variables(tmp_path, monkeypatch):
    (tmp_path / "own").mkdir(), (limit := tmp_path / "limit").write_text("1")
    (tmp_path / "own/settings.py").write_text(f"LIMIT = float(open({str(limit)!r}).read())")
    (file := tmp_path / "own/mine.py").write_text(
        "import os\nfrom settings import LIMIT\nHAS_MORE = os.path.exists(__file__ + '.more')\n"
        "def defend(rows): return [LIMIT, float(os.environ['SHIFT']), HAS_MORE]"
    )
    monkeypatch.setenv("SHIFT", "2")
    for change, expected in [
        (lambda: None, [1, 2, 0]),
        (lambda: limit.write_text("30"), [30, 2, 0]),
        (lambda: monkeypatch.setenv("SHIFT", "4"), [30, 4, 0]),
        (file.with_suffix(".py.more").touch, [30, 4, 1]),
    ]:
        change()
        assert aggregate(np.ones((4, 3)), file).tolist() == expected
    loaded = plugin_at(file)
    aggregate(np.ones((4, 3)), file)
    assert plugin_at(file) is loaded
