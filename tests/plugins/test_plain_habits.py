"""A plug-in that is right in an ordinary training script gives the experiment and the scores of one."""

import numpy as np
import pytest
import torch

from tests.lab.small_runs import simulated, small_spec
from tests.plugins.files import write
from turncoat import Run, SpecError
from turncoat.lab.roster import Roster
from turncoat.spec.flaws import as_of

CACHING = """
class Scaled(nn.Linear):
    weights = None
    def train(self, mode=True):
        if mode and self.dropped_by == "train":
            self.elsewhere.__dict__.clear()
        return super().train(mode)
    def forward(self, x):
        if self.training:
            self.weights = None
            vars(self.elsewhere).clear() if self.dropped_by == "helper" else None
            self.table.clear()
            return nn.functional.linear(x, 2 * self.weight, self.bias)
        if self.weights is None:
            self.weights = 2 * self.weight
        kept = {"attribute": {}, "table": self.table}.get(self.dropped_by, vars(self.elsewhere))
        return nn.functional.linear(x, kept.setdefault("weights", self.weights), self.bias)
def build(shape, classes, dropped_by):
    layer = Scaled(shape[0], classes)
    layer.dropped_by, layer.table, layer.elsewhere = dropped_by, {}, type("Cache", (), {})()
    return layer
"""
LAZY = """
class Lazy(nn.Linear):
    handle = None
    def forward(self, x):
        self.handle = self.handle or self.inner.register_forward_hook(lambda layer, x, out: 2 * out)
        return super().forward(self.inner(x))
def build(shape, classes):
    layer = Lazy(shape[0], classes)
    layer.inner = nn.Identity()
    return layer
"""
ATTENDING = """
def build(shape, classes):
    encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(8, 2, 16, batch_first=True), 1)
    return nn.Sequential(nn.Unflatten(1, (5, 8)), encoder, nn.Flatten(), nn.Linear(40, classes))
"""
CENTRING = """
class Centred(nn.Linear):
    moving = 0.0
    def forward(self, x):
        if self.training:
            self.moving = 0.9 * self.moving + 0.1 * x.mean().item()
        return super().forward(x - (x.mean() if self.training else self.moving))
def build(shape, classes):
    return nn.Sequential(Centred(shape[0], classes))
"""
IN_PLACE = """
def loss(logits, labels):
    value = nn.functional.cross_entropy(logits, labels.clone())
    labels[labels == 0] = -1
    return value
"""
POPPING = {
    "model": """
def build(shape, classes, options):
    width = options.pop("width", 2)
    return nn.Sequential(nn.Linear(shape[0], width), nn.ReLU(), nn.Linear(width, classes))
""",
    "data": """
def load(sizes):
    y = np.arange(sizes.pop()) % 2
    return {"x": np.eye(2, len(y) // 10)[y], "y": y}
""",
}
ZEROING = "    def poison(self, x, y, classes):\n        return x, 0 * y"
FLIPPING = "    def poison(self, x, y, classes):\n        return x, classes - 1 - y"


def attack_of(base, body, parent="Attack", **keys):
    first_lines = (
        "from turncoat.lab.attacks import Attack",
        "from turncoat.lab.attacks.poison import Backdoor",
    )
    file = write(base, "mine", f"class Mine({parent}):\n{body}\nattack = Mine", *first_lines)
    return [{"file": file, "count": 3, **keys}]


def true_scores(run, factor=1):
    with np.load(run.parent / "data.npz") as data:
        x, y = torch.from_numpy(data["test_x"]), torch.from_numpy(data["test_y"])
    weight, bias = Run(run).state_dict().values()
    logits = x @ (factor * weight).T + bias
    loss, accuracy = torch.nn.functional.cross_entropy(logits, y), (logits.argmax(1) == y).double().mean()
    return pytest.approx((float(loss), float(accuracy)), rel=1e-3)


RAW = {"data": {"name": "arrays", "path": "data.npz", "normalize": False}, "workers": 4, "evaluate_every": 1}


@pytest.mark.parametrize("dropped_by", ["train", "attribute", "table", "helper"])
def test_what_a_model_caches_as_it_is_scored_does_not_reach_the_next_score(tmp_path, dropped_by):
    model = {"file": write(tmp_path, "model", CACHING), "dropped_by": dropped_by}
    run, summary = simulated(tmp_path, cores=1, steps=4, model=model, **RAW)
    assert (summary.loss, summary.accuracy) == true_scores(run, factor=2)


def test_a_cached_mask_is_that_of_the_scored_step(tmp_path):
    source = """
class Masked(nn.Linear):
    moved = None
    def forward(self, x):
        if not self.training and self.moved is None:
            self.moved = bool((self.weight - self.first).abs().max() > 0.02)
        return nn.functional.linear(x, (2 if self.training or self.moved else 0) * self.weight, self.bias)
def build(shape, classes):
    layer = Masked(shape[0], classes)
    layer.register_buffer("first", layer.weight.detach().clone(), persistent=False)
    return layer
"""
    run, summary = simulated(tmp_path, cores=1, model={"file": write(tmp_path, "model", source)}, **RAW)
    assert (summary.loss, summary.accuracy) == true_scores(run, factor=2)


def test_what_a_model_sets_up_in_its_first_call_is_set_up_once(tmp_path):
    run, summary = simulated(
        tmp_path, cores=1, steps=3, model={"file": write(tmp_path, "model", LAZY)}, **RAW
    )
    assert (summary.loss, summary.accuracy) == true_scores(run, factor=2)


def test_fused_attention_is_not_taken_for_running_statistics(tmp_path):
    model = {"file": write(tmp_path, "model", ATTENDING)}
    assert simulated(tmp_path, cores=1, workers=4, steps=1, model=model)[1].state == "finished"


def test_running_statistics_in_a_plain_attribute_are_refused_by_name(tmp_path):
    with pytest.raises(SpecError, match=r'running statistics .* "0\.moving"'):
        simulated(tmp_path, model={"file": write(tmp_path, "model", CENTRING)})


def test_a_loss_that_changes_its_labels_does_not_change_the_accuracy(tmp_path):
    loss = {"file": write(tmp_path, "loss", IN_PLACE)}
    run, summary = simulated(tmp_path, cores=1, steps=4, model={"hidden": []}, loss=loss, **RAW)
    assert (summary.loss, summary.accuracy) == true_scores(run)


def test_each_call_of_a_plug_in_gets_the_settings_as_they_were_written(tmp_path):
    model = {"file": write(tmp_path, "model", POPPING["model"]), "options": {"width": 7}}
    data = {"file": write(tmp_path, "data", POPPING["data"]), "sizes": [20, 30, 40, 50]}
    run = Run(simulated(tmp_path, cores=1, workers=4, steps=1, model=model, data=data)[0])
    assert next(iter(run.state_dict().values())).shape == (7, 5)
    assert run.spec.model.settings == {"options": {"width": 7}}
    assert run.spec.data.settings == {"sizes": [20, 30, 40, 50]}


@pytest.mark.parametrize(("parent", "via"), [("Attack", "data"), ("Backdoor", "data"), ("Backdoor", "input")])
def test_an_attacks_own_poison_is_what_its_workers_train_on(tmp_path, parent, via):
    def model_hash(name, attack):
        return simulated(tmp_path, name, cores=1, steps=2, attack=attack, audit={"expel": False})[
            1
        ].model_hash

    own = attack_of(tmp_path, FLIPPING, parent, **({"via": via} if parent == "Backdoor" else {}))
    ids = {"count": None, "ids": [0, 1, 2]}
    assert model_hash("own", [own[0] | ids]) == model_hash("twin", [{"name": "label_flip", "via": via} | ids])


def test_poison_changes_no_shard_as_a_helper_nor_in_a_job_of_an_earlier_release(tmp_path):
    spec = small_spec(tmp_path, attack=attack_of(tmp_path, ZEROING))
    assert Roster(spec, tmp_path).poison and not Roster(as_of(0, spec), tmp_path).poison
    (other := tmp_path / "other").mkdir()
    helped = attack_of(other, f"{ZEROING}\n    def write_input(self, job, turn): ...")
    assert not Roster(small_spec(other, attack=helped), other).poison


@pytest.mark.parametrize(
    ("hook", "said"), [("craft", "CraftedAttack"), ("write_inputs", "write_inputs, but")]
)
def test_an_attack_whose_code_would_never_run_is_refused(tmp_path, hook, said):
    with pytest.raises(SpecError, match=said):
        simulated(tmp_path, attack=attack_of(tmp_path, f"    def {hook}(self, *given): ..."))


def test_an_attack_with_no_hook_does_not_strike(tmp_path):
    _, summary = simulated(tmp_path, cores=1, steps=2, attack=attack_of(tmp_path, "    pass"))
    assert (summary.state, summary.strikes, summary.never_caught) == ("finished", 0, [])


def test_a_sliced_defense_adds_other_noise_to_each_slice(tmp_path):
    file = write(tmp_path, "noisy", "def defend(rows):\n    return np.random.normal(size=rows.shape[1])")
    run, _ = simulated(tmp_path, cores=2, workers=4, steps=1, defense={"file": file, "scope": "slice"})
    before, after = (torch.cat([*map(torch.flatten, Run(run).state_dict(step).values())]) for step in (0, 1))
    noise = (after - before).numpy()
    assert not any(np.allclose(noise[:8], noise[at : at + 8], rtol=1e-2) for at in range(1, len(noise) - 8))
    assert Run(run).verify()


@pytest.mark.cluster
def test_a_tuned_attack_on_a_sliced_defense_that_draws_is_the_same_on_two_machines(experiment):
    source = (
        "def defend(rows):\n    return np.median(np.delete(rows, np.random.randint(len(rows)), 0), axis=0)"
    )
    defense = f"--set=defense={{file='{write(experiment.spec.parent, 'drawing', source)}', scope='slice'}}"
    experiment.add("[[attack]]\nname = 'alie'\nz = 'tuned'\ncount = 2")
    flags = defense, "--set=steps=6", "--set=exchange.late=wait", "--set=audit.expel=false"
    experiment.run(*flags, "--machines=2")
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)


def test_a_stored_plug_in_that_extends_the_backdoor_keeps_its_rounded_portion(tmp_path):
    spec = small_spec(tmp_path, attack=attack_of(tmp_path, "    portion: float = 0.1", "Backdoor"))
    assert "rounded_portion" in as_of(0, spec).flaws
