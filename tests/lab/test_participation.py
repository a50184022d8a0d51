"""Runs in which a share of the workers is drawn for each step."""

import random
import shutil

import numpy as np
import pytest
import tomli_w
import torch
from blake3 import blake3
from msgspec.structs import replace

import turncoat
from tests.lab.small_runs import CORES, forge, record_of, simulated, small_spec, verdict
from tests.plugins.files import SOURCES, write
from tests.service.lasting import lasting_cluster
from tests.training.bundles import EXAMPLES, clouds
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import ChainState
from turncoat.replay.branching import Fork
from turncoat.report.timeline import UNDRAWN, worker_states
from turncoat.results.files import read_metrics, read_steps, read_summary
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError, load_spec
from turncoat.spec.seeds import derive
from turncoat.training.task import Task
from turncoat.verify.chain import record_problems

SEED = 37
PARTIAL = {"workers": 20, "worker": {"participation": 0.3}}


@pytest.mark.parametrize("momentum", [0, 0.9])
def test_it_matches_plain_pytorch_where_the_undrawn_keep_their_momentum(tmp_path, momentum):
    run, summary = simulated(
        tmp_path,
        **PARTIAL,
        optimizer={"rate": 0.2, "worker_momentum": momentum},
        defense={"name": "trimmed_mean"},
        exchange={"encoding": "float32"},
        audit={"expel": False},
        attack=[{"name": "ipm", "factor": 2, "count": 4}],
    )
    model = torch.nn.Sequential(torch.nn.Linear(40, 24), torch.nn.ReLU(), torch.nn.Linear(24, 3))
    flat, task = torch.nn.utils.parameters_to_vector, Task(run / "bundle")
    vector, momenta = flat(turncoat.Run(run).state_dict(0).values()), dict.fromkeys(range(20), 0)
    for step, reported in enumerate(read_metrics(run), 1):
        places = np.frombuffer(blake3(b"line", key=derive(5, "participation", step)).digest(160), "<u8")
        drawn = sorted(places.argsort()[:6].tolist())
        honest = [worker for worker in drawn if worker not in summary.attackers]
        assert (reported.drawn, reported.inputs, reported.attackers_admitted) == (drawn, 6, 6 - len(honest))
        torch.nn.utils.vector_to_parameters(vector, model.parameters())
        for worker in honest:
            x, y = map(torch.from_numpy, task.batch(step, worker))
            loss = torch.nn.functional.cross_entropy(model(x), y)
            gradient = flat(torch.autograd.grad(loss, list(model.parameters())))
            momenta[worker] = momentum * momenta[worker] + (1 - momentum) * gradient
        rows = torch.stack([momenta[worker] for worker in honest])
        rows = torch.cat([rows, -2 * rows.mean(0).expand(6 - len(honest), -1)])
        vector = vector - 0.2 * rows.sort(0).values[1:-1].mean(0)
    assert step == 12
    torch.testing.assert_close(flat(turncoat.Run(run).state_dict(12).values()), vector, rtol=0, atol=1e-5)


def drawn_tables(number, folder):
    """Attackers are many and the draws small, so that draws are topped up or hold no honest worker."""
    draws = random.Random(f"{SEED} {number}")

    def file(kind):
        return {"file": write(folder, kind, SOURCES[kind])}

    defenses = [
        {"name": "centered_clip"},
        {"name": "foolsgold"},
        file("whole"),
        {"name": "median", "before": ["bucketing"]},
        {"name": "multi_krum"},
    ]
    attacks = [
        {"name": "alie", "sees": "coalition"},
        {"name": "alie", "z": "tuned"},
        {"name": "delayed", "delay": 3},
        {"name": "not_finite"},
        {"name": "bad_owner"},
        {"name": "false_accuser"},
        file("crafted"),
        file("solo"),
    ]
    tables = {
        "workers": 24,
        "steps": 14,
        "seed": draws.randrange(100),
        "model": {"hidden": [32]},
        "data": {"name": "arrays", "path": "blobs.npz"},
        "worker": {"participation": draws.choice([4, 5, 8]) / 24, "local_steps": draws.choice([1, 3])},
        "optimizer": {"rate": 0.1, "worker_momentum": draws.choice([0, 0.9, 0.9])},
        "defense": defenses[number % len(defenses)],
        "audit": {"peers": 2, "spot": 1, "key": "the same everywhere", "expel": number % 3 != 2},
        "exchange": {"late": "wait", "encoding": draws.choice(["int8", "int8", "float32"])},
        "storage": {"inputs_every": draws.choice([5, 4000])},
        "attack": [each | {"count": 3} for each in [{"name": "alie"}, *draws.sample(attacks, 2)]],
        "fault": [
            {"action": "kill", "target": draws.choice(["host", "leader"]), "step": draws.randint(3, 9)}
        ],
    }
    if number % 3 == 1:  # workers with a state of their own
        shutil.copy(EXAMPLES / "top_k.py", folder)
        tables["worker"] |= {"file": "top_k.py", "slots": 1, "share": 0.2, "clip": 0.5, "noise": 0.001}
    if number % 3 == 2:  # BatchNorm
        np.savez(folder / "images.npz", **clouds())
        tables["model"], tables["data"]["path"] = {"name": "resnet", "depth": 8}, "images.npz"
    return tables


def gives_one_model(experiment, tables, machines):
    experiment.spec.write_text(tomli_w.dumps(tables))
    experiment.run("--machines", machines)
    summary = experiment.read("summary")
    assert (summary["state"], summary["model_hash"]) == ("finished", experiment.simulated_hash())
    for run in (experiment.out, experiment.out.with_name("simulated")):
        experiment.turncoat("verify", run, "--steps", f"1-{tables['steps']}", "--cores", 2)
    assert summary["convicted"] and not summary["honest_convicted"]


@pytest.mark.cluster
@pytest.mark.parametrize("number", range(3))
def test_a_run_with_a_killed_host_a_simulation_and_verify_agree(experiment, number):
    gives_one_model(experiment, drawn_tables(number, experiment.spec.parent), machines=3)
    assert any(event["kind"] == "fault" for event in experiment.lines("events"))


@pytest.mark.cluster
def test_a_coalition_keeps_its_slots_when_a_host_is_killed(experiment):
    attack = [{"name": "alie", "sees": "coalition", "count": 7}]
    tables = drawn_tables(1, experiment.spec.parent) | {"attack": attack}
    tables["audit"]["expel"] = False
    gives_one_model(experiment, tables, machines=3)


@pytest.mark.cluster
@pytest.mark.parametrize("path", ["sums", "stripes"])
def test_a_draw_may_hold_nobody_for_an_attack_to_see(experiment, path):
    tables = drawn_tables(0, experiment.spec.parent) | {
        "worker": {"participation": 4 / 24},
        "audit": {"expel": False},
        "exchange": {"late": "wait", "path": path, "encoding": "int8"},
        "attack": [{"name": "alie", "count": 18}],
        "fault": [],
    }
    gives_one_model(experiment, tables, machines=2)
    assert {0, 1} <= {line["honest_admitted"] for line in experiment.lines("metrics")}


@pytest.mark.cluster
def test_a_job_outlives_silent_workers_and_a_host_with_the_momenta_of_the_undrawn(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        tables = drawn_tables(0, cluster.spec.parent) | {
            "steps": 70,
            "data": {"name": "arrays", "path": "../shared data/blobs.npz"},
            "worker": {"participation": 0.25},
            "optimizer": {},
            "exchange": {},
            "attack": [{"name": "silent", "count": 5}, {"name": "alie", "count": 2, "from_step": 50}],
            "fault": [{"action": "kill", "target": "host", "step": 30}],
        }
        cluster.spec.write_text(tomli_w.dumps(tables))
        job = cluster.on("submit", cluster.spec, "--machines", 3).split()[-1]
        assert cluster.admin.wait(job).state == "finished"
        cluster.on("fetch", job, "--out", run := tmp_path / "job")
    assert verdict(run, range(1, 71))[0]
    summary = read_summary(run)
    assert not summary.honest_convicted and any("was topped up" in note for note in summary.notes)


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    return simulated(tmp_path_factory.mktemp("whole"), **PARTIAL, defense={"name": "foolsgold"})[0]


def test_a_branch_and_an_extension_go_on_with_the_same_draws_and_momenta(tmp_path, whole):
    tables = PARTIAL | {"defense": {"name": "foolsgold"}}
    branch = simulate(
        small_spec(tmp_path, steps=9, **tables),
        tmp_path,
        tmp_path / "branch",
        cores=CORES,
        fork=Fork(whole, 3),
    )
    simulated(tmp_path, steps=3, **tables)
    assert (
        branch.model_hash == simulated(tmp_path, **tables)[1].model_hash == read_steps(whole)[-1].model_hash
    )
    assert verdict(tmp_path / "branch")[0]


def test_verify_refuses_a_record_that_passes_over_somebody_in_line(tmp_path, whole):
    manifest, genesis = read_manifest(whole / "bundle")
    record, other = record_of(whole, 1), replace(manifest, spec=replace(manifest.spec, seed=6))
    problems = record_problems(other, ChainState.initial(manifest, genesis), record, record.assumed)
    assert "who was not drawn" in next(problems)
    hidden = forge(whole, tmp_path / "forged", 2, lambda record: replace(record, entries=record.entries[1:]))
    verifies, said = verdict(hidden)
    assert not verifies and "step 2: its list of workers left out is wrong" in said


def test_the_example_learns_and_reports_the_steps_beyond_its_defense(tmp_path):
    spec = load_spec(EXAMPLES / "participation.toml")
    summary = simulate(spec, EXAMPLES, tmp_path / "run", cores=CORES)
    metrics = read_metrics(tmp_path / "run")
    over = sum(line.attackers_admitted > 4 for line in metrics)
    assert summary.accuracy > 0.6 and summary.honest_included == 1
    assert any(f"{over} of 200 steps had more" in note for note in summary.notes)
    assert ((worker_states(spec, metrics) == UNDRAWN).sum(axis=1) == 90).all()


def test_one_command_runs_the_fedavg_study_and_draws_its_figure(experiment):
    random = np.random.default_rng(0)
    np.savez(
        data := experiment.spec.with_name("x.npz"), x=random.random((1000, 1, 8, 8)), y=np.arange(1000) % 3
    )
    sets = ["steps=2", "model.depth=8", "data.name=arrays", f"data.path={data}", "sweep.control=false"]
    flags = ["--out", experiment.out, "--export", "--cores", 2, *(f"--set={each}" for each in sets)]
    experiment.turncoat("sweep", EXAMPLES / "fedavg.toml", *flags)
    assert "median" in (experiment.out / "export" / "grid-backdoor_rate-curves.svg").read_text()
    assert [line.inputs for run in experiment.out.glob("runs/*/") for line in read_steps(run)] == [10] * 4


@pytest.mark.parametrize(
    ("tables", "words"),
    [
        ({"worker": {"participation": 0.1}}, "worker.participation: must draw at least 4"),
        ({"worker": {"participation": 0}}, "worker.participation"),
        ({"worker": {"participation": 10}}, "worker.participation"),
        ({"defense": {"name": "median", "f": 4}}, "at most 2 attackers among 6"),
    ],
)
def test_a_draw_that_cannot_serve_is_refused(tmp_path, tables, words):
    with pytest.raises(SpecError, match=words):
        simulated(tmp_path, **PARTIAL | tables)
