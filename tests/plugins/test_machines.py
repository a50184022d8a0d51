"""A plug-in that the checks accept gives one result on any number of machines, and in any process."""

import json

import numpy as np
import pytest

from tests.attacks.scene import Scene
from tests.lab.small_runs import CORES, simulated, small_spec, verdict
from tests.plugins.files import write
from turncoat.bundle.bundle import build_bundle, with_audit_key
from turncoat.process.clean_process import run_apart
from turncoat.results.files import read_metrics
from turncoat.simulate.command import simulate
from turncoat.simulate.states import RUN_ID
from turncoat.spec.seeds import derive
from turncoat.worker.hooks import AT_FIRST

WAIT = {"late": "wait"}


def attack_file(folder, body, base="CraftedAttack", top=""):
    lines = "".join(f"    {line}\n" for line in body.strip().splitlines())
    return write(folder, "mine", f"{top}\nclass Mine({base}):\n{lines}attack = Mine\n")


def crafting(folder, *lines):
    return attack_file(folder, "\n    ".join(["def craft(self, view):", *lines]))


def assert_run_gives_the_simulated_model(experiment, file, *sets):
    experiment.add(f"[[attack]]\nfile = '{file}'\nids = [1, 6]\n[exchange]\nlate = 'wait'")
    flags = [f"--set={each}" for each in ("steps=4", "audit.expel=false", *sets)]
    experiment.run("--machines", 2, *flags)
    assert [event for event in experiment.lines("events") if event["kind"] == "exit"] == []
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)


@pytest.mark.cluster
def test_an_attack_that_reads_an_extreme_in_one_step_gives_the_simulated_model_and_verifies(experiment):
    line = "return -np.sign(view.mean) * (np.abs(view.mean).max() if view.step == 3 else 0.01)"
    assert_run_gives_the_simulated_model(experiment, crafting(experiment.spec.parent, line))
    assert verdict(experiment.out, [3])[0]


def test_a_hook_may_share_its_machines_figure_and_seed_a_global_generator(tmp_path):
    lines = (
        "np.random.seed(view.step)",
        "most = view.gather(np.full(len(view.slices), view.mean.max())).max()",
        "return most * np.random.normal(size=view.gather(view.mean).shape)[view.slices]",
    )
    run, summary = simulated(tmp_path, steps=2, attack=[{"file": crafting(tmp_path, *lines), "count": 2}])
    assert (summary.state, verdict(run, [1, 2])[0]) == ("finished", True)


def test_what_an_exchange_may_still_be_sending_is_not_handed_to_a_hook(tmp_path):
    class Sending:
        def __init__(self):
            self.sent = []

        def agree(self, measure, choose):
            self.sent.append(choose(sum(measure())))
            return self.sent[-1]

        def collect(self, part, choose, copies):
            self.sent.append(choose([part()]))
            return self.sent[-1:]

    scene, link = Scene({"name": "alie"}), Sending()
    view = scene.lab.view(
        scene.lab.roster.coalitions[0], 1, scene.pieces(link=link), scene.start, AT_FIRST, [15]
    )
    results = view.gather(view.mean), view.total(view.mean.astype(float))
    assert not any(np.shares_memory(result, sent) for result, sent in zip(results, link.sent, strict=True))


@pytest.mark.cluster
def test_a_hook_may_read_its_view_on_one_machine_only(experiment, monkeypatch):
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "30")
    body = """
def learn(self, view, state):
    if 0 in view.slices:
        view.weights, view.deviation
def craft(self, view):
    vector = np.zeros(view.start.shape)
    if 0 in view.slices:
        vector[0] = -view.mean[0]
    return vector
"""
    assert_run_gives_the_simulated_model(experiment, attack_file(experiment.spec.parent, body))


@pytest.mark.cluster
@pytest.mark.parametrize("path", ["stripes", "sums"])
def test_a_hook_may_ask_for_distances_on_one_machine_only(experiment, monkeypatch, path):
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "30")
    lines = (
        "vector = -view.mean",
        "if 0 in view.slices: vector[0] *= view.distances(view.mean)[0].max()",
        "return vector",
    )
    assert_run_gives_the_simulated_model(
        experiment, crafting(experiment.spec.parent, *lines), f"exchange.path={path}"
    )


@pytest.mark.cluster
def test_distances_from_a_float64_point_travel_on_sums(experiment):
    lines = "far = view.total(view.distances(view.mean.astype(float))).max()", "return -view.mean / (1 + far)"
    assert_run_gives_the_simulated_model(
        experiment, crafting(experiment.spec.parent, *lines), "exchange.path=sums"
    )


def test_whether_an_owner_lies_does_not_depend_on_its_slices(tmp_path):
    """The last slices of so small a model are padding."""
    file = attack_file(tmp_path, "def own(self, turn, result):\n    return 2 * result", "Attack")
    tables = {"steps": 2, "model": {"hidden": [4]}, "exchange": WAIT}
    _, summary = simulated(tmp_path, attack=[{"file": file, "ids": [0, 12]}], **tables)
    assert [(each.worker, each.step) for each in summary.convicted] == [(0, 1), (12, 1)]


def test_an_owner_that_lies_only_about_odd_slices_fails_a_run_that_waits(tmp_path):
    body = "def own(self, turn, result):\n    return result if result.any() else result + 1"
    attack = [{"file": attack_file(tmp_path, body, "Attack"), "ids": [12]}]
    _, summary = simulated(tmp_path, steps=2, model={"hidden": [4]}, exchange=WAIT, attack=attack)
    assert summary.state == "failed"
    assert "depends on the number of machines" in summary.reason


def test_learn_is_no_hook_in_a_run_of_a_release_that_had_none(tmp_path):
    body = (
        "def learn(self, view):\n    return -view.mean\ndef craft(self, view):\n    return self.learn(view)"
    )
    spec = small_spec(tmp_path, steps=2, attack=[{"file": attack_file(tmp_path, body), "ids": [3]}])
    run, secret = tmp_path / "run", derive(spec.seed, "simulated cluster")
    spec = with_audit_key(spec, None)
    run_apart(build_bundle, spec, tmp_path, run / "bundle", RUN_ID, secret, True, False)
    assert simulate(spec, tmp_path, run, cores=CORES).state == "finished"
    assert verdict(run, [1, 2])[0]


def test_speak_may_return_none_to_say_nothing(tmp_path):
    body = "def withholds(self):\n    return True\ndef speak(self, turn, reply, frames):\n    return None"
    run, summary = simulated(
        tmp_path, steps=2, attack=[{"file": attack_file(tmp_path, body, "Attack"), "ids": [3]}]
    )
    assert (summary.state, [step.left_out for step in read_metrics(run)]) == ("finished", [[3], [3]])


def test_a_gradient_may_be_scaled_by_zero(tmp_path):
    def models(factor):
        body = f"def write_input(self, job, turn):\n    return write_scaled(job, {factor})"
        attack = [{"file": attack_file(tmp_path, body, "Attack"), "ids": [3], "from_step": 2}]
        tables = {"audit": {"expel": False}, "exchange": {"encoding": "float32"}, "defense": {"name": "mean"}}
        run, summary = simulated(tmp_path, str(factor), steps=4, attack=attack, **tables)
        assert (summary.state, summary.attackers_included) == ("finished", 1)
        return read_metrics(run)[-1].loss

    assert models(0) == pytest.approx(models(1e-9), rel=1e-5)


DEFENSES_THAT_REMEMBER = {
    "a generator": """
rng = np.random.default_rng(0)
def defend(rows):
    return rng.permutation(rows)[:3].mean(0)
""",
    "a variable": """
last = 0
def defend(rows):
    global last
    last = last / 2 + rows.mean(0)
    return last
""",
    "by step": """
old = {}
def defend(rows, step):
    old[step] = rows.mean(0)
    return sum(old.values())
""",
    "its columns": """
rng = np.random.default_rng(0)
def columns(size):
    return rng.choice(size, 5)
def defend(sample):
    return np.abs(sample).sum(1)
""",
}


@pytest.mark.cluster
@pytest.mark.parametrize("source", DEFENSES_THAT_REMEMBER.values(), ids=DEFENSES_THAT_REMEMBER)
def test_a_defense_that_remembers_outside_its_state_commits_no_step_that_shows_it(experiment, source):
    experiment.add(f"[defense]\nfile = '{write(experiment.spec.parent, 'mine', source)}'")
    experiment.run("--machines", 2, "--set=steps=4", code=1)
    summary = json.loads((experiment.out / "summary.json").read_text())
    assert (summary["state"], summary["steps"]) == ("failed", int("old" in source))
    assert "keeps state in" in summary["reason"]


@pytest.mark.parametrize(
    ("table", "source"),
    [
        ("defense", "def defend(rows):\n    return rows.mean(0) * DRAWN"),
        (
            "attack",
            "class attack(CraftedAttack):\n    def craft(self, view):\n        return view.mean * DRAWN",
        ),
    ],
)
def test_a_constant_that_each_process_draws_anew_fails_the_first_step(tmp_path, table, source):
    file = {"file": write(tmp_path, "mine", source, "DRAWN = np.random.default_rng().random()")}
    _, summary = simulated(tmp_path, steps=2, **{table: [file | {"count": 2}] if table == "attack" else file})
    assert (summary.state, summary.steps) == ("failed", 0)
    assert "does not repeat itself" in summary.reason


def test_an_optimizer_that_comes_to_remember_outside_its_slots_fails_the_run(tmp_path):
    source = """
seen = {}
def update(model, gradient, slots, rate, step):
    if step > 4:
        seen[step] = True
    return model - rate * gradient / (1 + len(seen))
"""
    _, summary = simulated(tmp_path, steps=8, optimizer={"file": write(tmp_path, "mine", source)})
    assert (summary.state, summary.steps) == ("failed", 5)
    assert "keeps state in seen" in summary.reason


def test_a_defense_may_keep_a_cache(tmp_path):
    source = """
from functools import cache
even = cache(lambda count: np.ones(count) / count)
def defend(norms):
    return even(len(norms))
"""
    run, summary = simulated(tmp_path, steps=6, defense={"file": write(tmp_path, "mine", source)})
    assert (summary.state, verdict(run, [1, 6])[0]) == ("finished", True)


ORDINARY = {
    "a converted setting": (
        "angle: float = 90.0\n"
        "def __post_init__(self):\n    msgspec.structs.force_setattr(self, 'angle', self.angle / 180)\n"
        "def craft(self, view):\n    return -self.angle * view.mean",
        "import msgspec",
    ),
    "an enum": (
        "way: Way = Way.BACK\ndef craft(self, view):\n    return view.mean * (self.way == Way.BACK)",
        "import enum\nclass Way(enum.Enum):\n    BACK = 'back'",
    ),
    "its own processes": (
        "def craft(self, view):\n    view.total(view.mean.sum(1))\n"
        "    with multiprocessing.Pool(1) as pool:\n        return pool.apply(turned, [view.mean])",
        "import multiprocessing\ndef turned(mean):\n    return -mean",
    ),
    "no gradients": (
        "def craft(self, view):\n    return (torch.tensor(view.mean) * FACTOR).numpy()",
        "import torch\ntorch.set_grad_enabled(False)\nFACTOR = torch.nn.Parameter(-torch.ones(1))",
    ),
    "its own threads": (
        "def craft(self, view):\n    with ThreadPoolExecutor(2) as pool:\n"
        "        low, high = pool.map(view.each_slice, [lambda x: x.min(0), lambda x: x.max(0)])\n"
        "    return low - high",
        "from concurrent.futures import ThreadPoolExecutor",
    ),
}


@pytest.mark.cluster
@pytest.mark.parametrize("kind", ORDINARY)
def test_a_sound_attack_in_ordinary_python_runs(experiment, kind):
    body, top = ORDINARY[kind]
    experiment._environment["TURNCOAT_HANG_LIMIT_S"] = "60"
    assert_run_gives_the_simulated_model(experiment, attack_file(experiment.spec.parent, body, top=top))


def test_a_model_that_adds_to_the_path_still_finds_a_file_in_the_current_folder(experiment, monkeypatch):
    monkeypatch.chdir(folder := experiment.spec.parent)
    (folder / "width.txt").write_text("20")
    source = "import sys, torch\nsys.path.append('/nowhere')\ndef build(shape, classes):\n"
    (folder / "own.py").write_text(
        source + "    return torch.nn.Linear(int(open('width.txt').read()), classes)\n"
    )
    assert experiment.simulated_hash("--set=model={file='own.py'}", "--set=steps=2")


@pytest.mark.cluster
def test_a_defense_that_imports_torch_in_its_call_finds_it_seeded(experiment):
    source = "def defend(rows, f):\n    import torch\n    return rows[int(torch.randint(len(rows), ()))]\n"
    experiment.spec.with_name("own.py").write_text(source)
    flags = "--set=defense={file='own.py'}", "--set=steps=3", "--set=exchange.late=wait"
    experiment.run("--machines", 2, *flags)
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)


@pytest.mark.cluster
def test_work_on_each_slice_may_have_effects_and_return_any_array(experiment):
    lines = (
        "seen = []",
        "turned = view.each_slice(lambda rows: seen.append(1) or rows.T)",
        "return -turned.sum(2) / len(seen)",
    )
    assert_run_gives_the_simulated_model(experiment, crafting(experiment.spec.parent, *lines))
