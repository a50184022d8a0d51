"""Every key that a spec accepts takes effect, or is refused."""

import msgspec
import numpy as np
import pytest

import turncoat
from tests.lab.small_runs import simulated, small_spec
from tests.training.bundles import make_spec
from turncoat.bundle.bundle import check_settings, check_spec
from turncoat.bundle.names import check_names
from turncoat.queue.machine.bundle_builder import BundleBuilder, _spec_within
from turncoat.queue.submission import pack
from turncoat.simulate.batch import check_sweep
from turncoat.spec import SpecError, spec_from_dict, spec_to_dict
from turncoat.spec.flaws import as_of
from turncoat.spec.sweep import expand
from turncoat.training.state import make_optimizer

SIZE = {"workers": 8, "steps": 3}
HEAVY_BALL = """
def update(model, gradient, slots, rate, momentum=0.9, gamma=1.0, floor=0.0):
    return model * 0 + [momentum, gamma, floor]
"""
ATTACK = "from turncoat.lab.attacks import Attack\nclass attack(Attack):\n    chance: float = 0.3\n"


@pytest.fixture
def base(tmp_path):
    (tmp_path / "mine.py").write_text("def defend(rows, T=1, t=1):\n    return rows.mean(0)\n")
    return tmp_path


def cells(base, sets=(), **tables):
    return [cell.spec for cell in expand(SIZE | tables, base, sets)]


def rules(specs):
    return [spec.defense.file or spec.defense.name for spec in specs]


def test_a_name_that_is_set_takes_the_place_of_a_file_and_a_file_that_of_a_name(base):
    own = {"file": "mine.py"}
    assert rules(cells(base, defense=own, sweep={"defense": ["median", "krum"]})) == ["median", "krum"]
    assert rules(cells(base, ["defense.name=median"], defense=own)) == ["median"]
    assert rules(cells(base, ["defense.name=krum"], sweep={"defense.file": ["mine.py"]})) == ["krum"]
    [spec] = cells(base, ["defense.file=mine.py"], defense={"name": "median"})
    assert spec.defense.name == "mine"
    sweep = {"defense": ["mean"], "case": [{}, {"defense.file": "mine.py"}]}
    assert rules(cells(base, sweep=sweep)) == ["mean", "mine.py"]


def test_a_built_ins_name_beside_a_file_is_refused(base):
    with pytest.raises(SpecError, match=r'defense\.name: is the built-in "median"'):
        check_spec(small_spec(base, defense={"name": "median", "file": "mine.py"}), base)


def test_a_plug_in_with_a_built_ins_name_is_reported_as_a_plug_in(base):
    (base / "mine.py").rename(base / "median.py")
    run, _ = simulated(base, steps=1, defense={"file": "median.py"})
    assert list(turncoat.Runs(run).summaries.defense) == ["median plug-in"]


@pytest.mark.parametrize(
    ("table", "source", "keys", "field"),
    [
        ("model", "def build(shape, classes, name='small'): ...", {"name": "large"}, "model.name"),
        ("data", "def load(alpha=1): ...", {"split": "dirichlet", "alpha": 5}, "data.alpha"),
        ("data", "def load(normalize=True): ...", {"normalize": False}, "data.normalize"),
        ("optimizer", HEAVY_BALL, {"schedule": "step", "gamma": 0.5}, "optimizer.gamma"),
        ("optimizer", "def update(a, b, c, d, warmup=1): ...", {"warmup": 5}, "optimizer.warmup"),
        ("defense", "def defend(rows, F=1): ...", {"F": 2}, "defense.f"),
        ("defense", "def defend(rows, f=2): ...", {}, "defense.f"),
        ("attack", ATTACK, {"chance": 0.5}, "attack.0.chance"),
    ],
)
def test_a_key_that_would_not_reach_the_plug_ins_setting_of_its_name_is_refused(
    base, table, source, keys, field
):
    def check(keys):
        given = {"file": "own.py", **keys}
        check_names(spec_from_dict(SIZE | {table: [given] if table == "attack" else given}, base), base)

    (base / "own.py").write_text(source)
    with pytest.raises(SpecError) as refusal:
        check(keys)
    assert refusal.value.field == field
    check({} if keys else {"f": 1})


def given_to_optimizer(spec, base):
    after = np.zeros((1, 3), np.float32)
    make_optimizer(spec).update(base, [3], 1, np.zeros(3, np.float32), after.copy(), after)
    return after[0].tolist()


def test_an_optimizer_plug_in_gets_every_setting_that_its_schedule_does_not_read(base):
    def spec(**keys):
        made = spec_from_dict(SIZE | {"optimizer": {"file": "ball.py", **keys}}, base)
        assert spec_from_dict(spec_to_dict(made), base) == made
        return made

    (base / "ball.py").write_text(HEAVY_BALL)
    assert given_to_optimizer(spec(), base) == pytest.approx([0.9, 1, 0])
    assert given_to_optimizer(spec(momentum=0.0, gamma=4, floor=-1), base) == [0, 4, -1]
    assert given_to_optimizer(as_of(0, spec(gamma=0.5)), base) == pytest.approx([0.9, 1, 0])
    (base / "ball.py").write_text("def update(model, gradient, slots, rate):\n    return model + 1\n")
    assert given_to_optimizer(spec(momentum=0, schedule="constant", decay_steps=9), base) == [1, 1, 1]
    with pytest.raises(SpecError, match=r"optimizer\.gamma"):
        given_to_optimizer(spec(gamma=0.5), base)


def test_a_submitted_momentum_of_zero_is_told_from_an_earlier_clients_default(base):
    (base / "ball.py").write_text("def update(model, gradient, slots, rate, momentum=0.9):\n    model += 1\n")
    package = msgspec.json.decode(
        pack([make_spec(base / "spec", optimizer={"file": base / "ball.py", "momentum": 0.0})], base / "spec")
    )
    [tables] = package["specs"]
    (base / "package").write_bytes(msgspec.json.encode(package))
    [checked] = BundleBuilder().check(base / "package", base / "files")
    assert checked.spec.optimizer.settings == {"momentum": 0}

    tables["optimizer"]["momentum"] = 0.0
    assert _spec_within(tables, base / "files").optimizer.settings == {}  # as in a job that waited
    del package["trials"]
    (base / "package").write_bytes(msgspec.json.encode(package))
    with pytest.raises(SpecError, match="Upgrade Turncoat where you submit"):
        BundleBuilder().check(base / "package", base / "again")


def test_gamma_without_its_schedule_is_refused(base):
    with pytest.raises(SpecError, match=r"optimizer\.gamma: applies only"):
        check_settings(cells(base, optimizer={"gamma": 0.5})[0], base)


@pytest.mark.parametrize("key", ["floor", "decay_steps"])
def test_a_key_of_schedules_is_refused_only_if_no_schedule_is_named(base, key):
    with pytest.raises(SpecError, match=rf"optimizer\.{key}: has no effect"):
        check_settings(cells(base, optimizer={key: 1})[0], base)
    for spec in cells(base, optimizer={key: 1}, sweep={"optimizer.schedule": ["constant", "cosine"]}):
        check_settings(spec, base)


def test_the_default_rate_does_not_follow_a_plug_ins_file_name(base):
    specs = []
    for name in ("transformer.py", "model.py"):
        (base / name).touch()
        specs += cells(base, model={"file": name})
    named, other, stored = (make_optimizer(spec).full_rate for spec in (*specs, as_of(0, specs[0])))
    assert named == other < stored == 0.3


@pytest.mark.parametrize("name", ["trimmed_mean", "mean_around_median", "multi_krum", "bulyan", "dnc", "caf"])
def test_aggregate_assumes_as_many_attackers_as_a_run(name):
    rows = np.random.default_rng(0).normal(size=(20, 50)).astype(np.float32)
    rows[:3] = 1e6
    assert np.array_equal(
        turncoat.aggregate(rows, name), turncoat.aggregate(rows, name, 4 if name == "bulyan" else 6)
    )
    assert abs(turncoat.aggregate(rows, name)).max() < 3


def test_a_plug_ins_settings_keep_their_case_in_an_axis_and_a_flag(base):
    own = {"file": "mine.py", "t": 2}
    for specs in (
        cells(base, defense=own, sweep={"Defense": {"T": [5]}}),
        cells(base, ["defense.T=5"], defense=own),
    ):
        assert [spec.defense.settings for spec in specs] == [{"t": 2, "T": 5}]
    specs = cells(
        base, ["defense.radius=5", "DEFENSE.F=1"], sweep={"defense.Radius": [1, 2], "defense.f": [2]}
    )
    assert [(spec.defense.settings, spec.defense.f) for spec in specs] == [({"radius": 5}, 1)]


def test_a_set_key_holds_in_every_cell_in_any_order_of_the_flags(base):
    sets = ["defense.f=1", 'sweep.defense=[{name="trimmed_mean"}, {name="krum"}]']
    assert cells(base, sets) == cells(base, sets[::-1])
    assert [spec.defense.f for spec in cells(base, sets)] == [1, 1]
    assert [spec.seed for spec in cells(base, ["seed=9", "sweep.seed=[1, 2]"])] == [1, 2]


@pytest.mark.parametrize("case", [["krum"], [{"name": "krum"}]])
def test_a_case_replaces_the_axis_of_its_key_in_any_spelling(base, case):
    sweep = {"defense.name": ["mean", "median"], "case": [{}, {"defense": case}]}
    assert rules(cells(base, sweep=sweep)) == ["mean", "median", "krum"]
    with pytest.raises(SpecError, match="would undo"):
        cells(base, sweep={"defense.name": ["mean"], "defense": ["krum"]})


@pytest.mark.parametrize(
    ("axis", "words"),
    [
        ({"loss": [{"nope": 1}, {}]}, r"loss\.nope"),
        ({"optimizer": [{"file": "own.py", "nope": 1}, {}]}, r"optimizer\.nope"),
        ({"defense": [{"file": "own.py"}, {}]}, r"defense\.step"),
    ],
)
def test_every_cell_of_a_sweep_is_checked_in_full(base, axis, words):
    (base / "own.py").write_text("def update(a, b, c, d): ...\ndef defend(rows, step=1): ...\n")
    tables = spec_to_dict(small_spec(base))
    with pytest.raises(SpecError, match=words):
        check_sweep(expand(tables | {"sweep": axis}, base), base, base / "out")


def test_a_sweep_whose_data_has_changed_is_refused_before_a_cell_starts(base):
    tables = spec_to_dict(small_spec(base, steps=1))
    turncoat.Experiment(base, **tables, sweep={"seed": [1]}).sweep(base / "out", cores=2)
    arrays = dict(np.load(base / "data.npz"))
    np.savez(base / "data.npz", **arrays | {"train_y": arrays["train_y"][::-1]})
    with pytest.raises(SpecError, match="has changed"):
        turncoat.Experiment(base, **tables, sweep={"seed": [1, 2]}).sweep(base / "out", cores=2)
    assert len(list((base / "out" / "runs").iterdir())) == 1


def test_a_linked_specs_files_lie_beside_the_link(experiment):
    target = experiment.spec.parent / "elsewhere" / "spec.toml"
    target.parent.mkdir()
    experiment.spec.rename(target)
    experiment.spec.symlink_to(target)
    experiment.turncoat(
        "simulate", experiment.spec, "--out", experiment.out, "--set", "steps=1", "--cores", 2
    )
    experiment.turncoat("sweep", experiment.spec, "--out", target.parent / "sweep", "--dry-run")


@pytest.mark.parametrize(
    ("tables", "field"),
    [
        ({"attack": [{"name": "alie", "ids": [1, 5], "placement": "together"}]}, "attack.0.placement"),
        ({"attack": [{"name": "mimic", "count": 2, "victim": 6}]}, "attack.0.victim"),
        ({"fault": [{"action": "kill", "target": "worker", "step": 1, "speed": 0.5}]}, "fault.0.speed"),
        ({"defense": {"file": "mine.py", "T": None}}, "defense.T"),
        ({"defense": {"file": "mine.py", "T": {"deep": None}}}, "defense.T.deep"),
        ({"defense": {"before": [{"file": "mine.py", "T": None}]}}, "defense.before.0.T"),
    ],
)
def test_a_key_that_could_not_take_effect_is_refused(base, tables, field):
    with pytest.raises(SpecError) as refusal:
        check_settings(cells(base, **tables)[0], base)
    assert refusal.value.field == field


def test_none_leaves_a_key_of_turncoats_unset(base):
    own = {"file": "mine.py"}
    assert cells(base, defense=own | {"f": None, "before": None}) == cells(base, defense=own)
    assert cells(base, defense={"file": None, "radius": None}) == cells(base)
    changes = {"defense.name": "median", "defense.file": None}
    assert rules(turncoat.Experiment(base, **SIZE, defense=own).set(changes).specs) == ["median"]
    swept = turncoat.Experiment(base, **SIZE, sweep={"defense": ["mean"]}).set({"defense.file": None})
    assert rules(swept.specs) == ["mean"]


def test_a_table_that_is_given_twice_is_set_once(base):
    table = {"name": "alie", "count": 1}
    spec = turncoat.Experiment(base, **SIZE, attack=[table, table]).set({"attack.1.count": 2}).spec
    assert [attack.count for attack in spec.attack] == [1, 2]


@pytest.mark.parametrize("path", ["a\0b", "x" * 300, "/" + "x" * 300, "x/" * 3000])
@pytest.mark.parametrize("key", ["path", "file"])
def test_a_submitted_path_that_no_file_can_have_is_the_specs_fault(tmp_path, key, path):
    with pytest.raises(SpecError, match="accepts a path of at most"):
        _spec_within({"workers": 4, "steps": 1, "data": {"name": "arrays", key: path}}, tmp_path)
