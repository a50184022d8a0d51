"""Runs and queues that a release stored (see make.py) open whole in today's code.

Most of a release's runs compute all their gradients natively, so they must verify on every processor.
"""

import fcntl
import json
import os
import re
import subprocess
import sys
import tempfile
from contextlib import chdir, contextmanager
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

import turncoat
from tests.command import Experiment
from tests.makers import as_other_maker, is_intel
from tests.releases import many_workers
from tests.releases.make import CASES, FIRST_JOB, SPEC, STOP_AT, extend, joined, uses_autograd
from tests.support import eventually
from turncoat import Client, Run, Runs
from turncoat.bundle.bundle import open_bundle
from turncoat.ledger.cluster import reserve_ports
from turncoat.ledger.local.moving import MOVING_NAME
from turncoat.process.clean_process import CannotReproduce, run_apart
from turncoat.protocol.manifest import read_manifest
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError, spec_to_dict
from turncoat.training.probes import ROOT, unlike_parts

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
SINCE_0_4 = [archive for archive in ARCHIVES if archive.name >= "0.4.0"]
SINCE_0_6 = [archive for archive in ARCHIVES if archive.name >= "0.6.0"]
SINCE_0_8 = [archive for archive in ARCHIVES if archive.name >= "0.8.0"]
PARTS = 4  # of one release's runs, for as many processes


class Release:
    def __init__(self, archive, folder):
        subprocess.run(["tar", "-xf", archive, "-C", folder, "--no-same-owner"], check=True)
        self.archive, self.folder = archive, folder
        self.said = json.loads((folder / "said.json").read_text())

    def stored(self, name):
        return Experiment(self.folder / "stopped.toml", self.folder / name)


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name.removesuffix(".tar.xz"))
def release(request, tmp_path):
    return Release(request.param, tmp_path)


@contextmanager
def only_user(name):
    with Path(tempfile.gettempdir(), f"turncoat-stored-{name}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def move(folder):
    """To reserved ports. Its own would look free while another test's cluster starts or restarts on them."""
    file = folder / "cluster.toml"
    file.write_text(re.sub(r"(?m)^port = \d+", lambda _: f"port = {reserve_ports(1)[0]}", file.read_text()))
    (folder / MOVING_NAME).touch()


@pytest.fixture
def ports(release):
    """A stored cluster takes its own ports while they look free, so two at once would race for them.

    The newest release's do. The others' are moved, as if theirs were taken, and so can run side by side.
    """
    if release.archive != ARCHIVES[-1]:
        for name in ("finished", "stopped", "queue"):
            move(release.folder / name)
        yield
        return
    with only_user("ports"):
        yield


def assert_opens_whole(folder, summary):
    run = Run(folder)
    assert summary.items() <= json.loads(msgspec.json.encode(run.summary)).items()
    assert list(run.metrics.index) == list(range(1, summary["steps"] + 1))
    assert list(run.convictions.worker) == [each["worker"] for each in summary["convicted"]]
    if has_foreign_root(folder):
        return on_its_maker(folder, f"assert turncoat.Run(folder).verify(range(1, {summary['steps']} + 1))")
    try:
        assert run.verify(range(1, summary["steps"] + 1))
    except CannotReproduce as refusal:  # raised only after every stored byte and the chain proved sound
        assert uses_autograd(run.spec) and "probe gradient" in str(refusal)


def has_foreign_root(folder):
    """PyTorch computes the root set's gradient, with kernels that it chooses by the processor's maker."""
    manifest, _ = read_manifest(folder / "bundle")
    is_other_maker = ("Intel" in manifest.made_with) != is_intel()
    return manifest.spec.defense.name == "fltrust" and is_other_maker


def other_libraries(folder):
    """From 0.7.0 on, a run with plug-ins goes on only where the libraries give its first bits."""
    probes = {part: bits for part, bits in read_manifest(folder / "bundle")[0].probes.items() if part != ROOT}
    return probes and run_apart(unlike_parts, probes, folder / "bundle", 0)


def need_libraries_of(folder):
    if parts := other_libraries(folder):
        pytest.skip(f"this machine lacks the stored run's bits for {parts}")


def on_its_maker(folder, code):
    head = f"import turncoat; from tests.releases.make import *; folder = Path({str(folder)!r})"
    with tempfile.TemporaryDirectory() as own:
        variables = os.environ | as_other_maker(Path(own))
        subprocess.run(
            [sys.executable, "-c", f"{head}; {code}"],
            env=variables,
            cwd=Path(__file__).parents[2],
            check=True,
        )


@pytest.mark.parametrize("part", range(PARTS))
def test_every_step_of_a_stored_run_is_recomputed(release, part):
    for name, summary in list(release.said["summaries"].items())[part::PARTS]:
        assert_opens_whole(release.folder / name, summary)


def test_a_stored_plug_ins_true_input_verifies_without_the_step_before(tmp_path):
    release = Release(Path(__file__).with_name("0.3.3.tar.xz"), tmp_path)
    run = Run(release.folder / "simulated" / str(CASES.index(("median", {"file": "late_liar.py"}, {}))))
    assert all(run.verify([step]) for step in (4, 5, 6))


@pytest.mark.parametrize("part", range(PARTS))
@pytest.mark.parametrize("release", SINCE_0_4, indirect=True, ids=lambda archive: archive.name)
def test_a_stored_simulation_goes_on_with_the_bits_of_its_release(release, part):
    for index, model in list(release.said["extended"].items())[part::PARTS]:
        folder = release.folder / "simulated" / index
        if has_foreign_root(folder):
            on_its_maker(folder, f"assert extend({index}, folder, folder.parents[1]) == {model!r}")
        elif other_libraries(folder):
            with pytest.raises(SpecError, match="probe of"):
                extend(int(index), folder, release.folder)
        else:
            assert extend(int(index), folder, release.folder) == model, CASES[int(index)]


def test_stored_runs_give_their_models_and_a_report(release):
    summaries = release.said["summaries"]
    runs = Runs(*(release.folder / name for name in summaries))
    assert sorted(runs.summaries.model_hash) == sorted(each["model_hash"] for each in summaries.values())
    assert "winsorized_mean" in runs.report(release.folder / "report.html").read_text()
    thinned = Run(release.folder / "finished").state_dict(step=3)
    assert [tuple(each.shape) for each in thinned.values()] == [(8, 32), (8,), (4, 8), (4,)]


@pytest.mark.parametrize("release", SINCE_0_8, indirect=True, ids=lambda archive: archive.name)
def test_stored_suspects_open(release):
    index = CASES.index(({"file": "trusting.py"}, "sign_flip", {}))
    run = Run(release.folder / "simulated" / str(index))
    by_step = run.suspicion.groupby("step").flagged
    assert list(by_step.size()) == [SPEC["workers"]] * run.summary.steps
    assert list(by_step.sum()) == [SPEC["workers"] // 2] * run.summary.steps


@pytest.mark.parametrize("release", SINCE_0_8, indirect=True, ids=lambda archive: archive.name)
def test_a_stored_run_whose_workers_share_slices_verifies_and_goes_on(release):
    folder = release.folder / "many"
    assert read_manifest(folder / "stored" / "bundle")[0].layout.slices < many_workers.SPEC["workers"]
    assert Run(folder / "stored").verify()
    assert many_workers.extend(folder / "stored", folder) == (folder / "extended").read_text()


@pytest.mark.parametrize("release", SINCE_0_8, indirect=True, ids=lambda archive: archive.name)
def test_a_stored_sweep_verifies_down_to_its_tables(release):
    sweep = release.stored("sweep")
    said = sweep.turncoat("verify", sweep.out, "--cores", 2)
    assert "export: its tables follow from" in said and "report.html: its tables follow from" in said


@pytest.mark.parametrize("release", SINCE_0_8, indirect=True, ids=lambda archive: archive.name)
def test_a_stored_search_verifies_and_gives_its_answer_again_from_its_runs(release):
    search = release.stored("search")
    found, runs = search.read("search"), set(search.out.glob("runs/*/bundle"))
    search.turncoat("verify", search.out, "--cores", 2)
    search.turncoat("search", release.folder / "search.toml", "--out", search.out, "--cores", 2)
    assert found.items() <= search.read("search").items()
    assert set(search.out.glob("runs/*/bundle")) == runs


@pytest.mark.cluster
def test_a_stopped_run_resumes_to_the_model_that_the_release_would_reach(release, ports):
    need_libraries_of(release.folder / "stopped")
    run = release.stored("stopped")
    before = run.lines("steps")
    assert run.status()["state"] == "stopped"
    run.run()
    assert run.lines("steps")[: len(before)] == before
    assert run.read("summary")["model_hash"] == release.said["last_model"]
    run.turncoat("verify", run.out, "--steps", "1-60", "--cores", 2)


@pytest.mark.cluster
@pytest.mark.quick
@pytest.mark.parametrize("release", [Path(__file__).with_name("0.3.3.tar.xz")], indirect=True)
def test_a_run_that_an_earlier_release_finished_is_extended(release, ports):
    folder, steps = release.folder / "finished", SPEC["steps"] + 3
    run = turncoat.Experiment(release.folder, **SPEC).set(steps=steps).run(folder)
    assert (run.summary.state, run.summary.steps) == ("finished", steps)
    assert run.verify(range(steps - 4, steps + 1))


@pytest.mark.cluster
def test_a_stored_queue_keeps_its_tokens_keys_and_results_and_finishes_its_jobs(release, ports):
    need_libraries_of(release.folder / "stopped")
    said, queue = release.said["queue"], release.stored("queue")
    finished, cancelled, under_way, waiting, *later = said["jobs"]
    queue.turncoat("up", "--cluster", queue.out)
    try:
        ann = Client(queue.out, said["token"], patience_s=120)
        for job in later[:-1]:
            ann.cancel(job["id"])
        for job in (finished, cancelled):
            assert job.items() <= msgspec.to_builtins(ann.job(job["id"])).items()
            fetched = ann.fetch(job["id"], release.folder / "again" / job["id"])
            assert_opens_whole(fetched, release.said["summaries"][f"fetched/{job['id']}"])
        steps = [line for update in ann.follow(under_way["id"]) for line in update.steps]
        assert msgspec.to_builtins(steps[: len(said["steps"])]) == said["steps"]
        ends = [(under_way, "last_model"), (waiting, "last_model")]
        ends += [(job, "last_job") for job in later[-1:]]  # it has no bundle yet, and its spec names no scope
        for job, model in ends:
            assert ann.wait(job["id"]).state == "finished"
            run = Run(ann.fetch(job["id"], release.folder / "again" / job["id"]))
            assert run.summary.model_hash == release.said[model]
            assert run.verify()
        with chdir(release.folder):
            assert ann.submit(FIRST_JOB, key="first") == [finished["id"]]
        new = str(len(said["jobs"]) + 1)
        assert ann.submit(queue.spec) == [new]
        ann.wait(new)
        assert Run(ann.fetch(new, release.folder / "again" / new)).spec.defense.scope == "whole"
    finally:
        queue.turncoat("down", "--cluster", queue.out)


@pytest.mark.cluster
@pytest.mark.parametrize("release", SINCE_0_4, indirect=True, ids=lambda archive: archive.name)
def test_paused_and_waiting_jobs_run_as_they_were_submitted(release):
    models, queue = release.said["paused"], release.stored("paused")
    move(queue.out)
    queue.turncoat("up", "--cluster", queue.out)
    try:
        admin = Client(queue.out, patience_s=120)
        for job in reversed(admin.queue()):
            if job.id not in models:
                admin.cancel(job.id)
        for job, model in models.items():
            assert admin.wait(job).state == "finished"
            run = Run(admin.fetch(job, release.folder / "again" / job))
            assert run.summary.model_hash == model
            assert run.verify()
    finally:
        queue.turncoat("down", "--cluster", queue.out)


@pytest.mark.cluster
@pytest.mark.parametrize("release", SINCE_0_6, indirect=True, ids=lambda archive: archive.name)
def test_a_stored_cluster_knows_who_joined_and_left_and_finishes_their_job(release):
    said, queue = release.said["joined"], release.stored("joined")
    need_libraries_of(next(queue.out.glob("machines/0/node/live/*")))
    move(queue.out)
    queue.turncoat("up", "--cluster", queue.out)
    try:
        with only_user("joined-port"), joined(queue.out, said["port"]):
            admin = Client(queue.out, patience_s=120)
            eventually(lambda: [each.machine for each in admin.machines() if each.up] == [0, 1, 2, 4])
            thinned, under_way = admin.queue()
            assert under_way.step >= STOP_AT
            for job in (thinned, under_way):
                assert admin.wait(job.id).state == "finished"
                run = Run(admin.fetch(job.id, release.folder / "again" / job.id))
                assert run.summary.model_hash == said["model"]
                assert run.verify(range(1, job.steps + 1))
    finally:
        queue.turncoat("down", "--cluster", queue.out)


@pytest.mark.parametrize(
    "case",
    [
        ("0.1.0", "geometric_median", "min_sum"),
        ("0.1.0", "centered_clip", "backdoor"),
        ("0.2.0", "centered_clip", "backdoor"),
        ("0.2.0", "norm_clip", "center"),
        ("0.2.0", "mean_around_median", "delayed"),  # after bucketing
    ],
    ids="-".join,
)
def test_a_defense_stays_sliced_in_a_stored_run_and_is_whole_in_a_new_one(tmp_path, case):
    release = Release(Path(__file__).with_name(f"{case[0]}.tar.xz"), tmp_path)
    index = [each[:2] for each in CASES].index(case[1:])
    stored = Run(release.folder / "simulated" / str(index))
    asked = turncoat.Experiment(**spec_to_dict(stored.spec)).set(
        {"data.path": str(release.folder / "blobs.npz"), "data.among": "all", "exchange.precision": "exact"}
    )

    def opened(scope):
        spec = replace(stored.spec, defense=replace(stored.spec.defense, scope=scope))
        return open_bundle(spec, release.folder, stored.folder / "bundle")

    assert opened(None) and opened("slice")
    with pytest.raises(SpecError, match="To resume it"):
        opened("whole")

    def model_hash(name, changes):
        return asked.set(changes).simulate(release.folder / name, cores=2).summary.model_hash

    new = model_hash("new", {})
    assert model_hash("new", {}) == new  # the same command opens it again
    assert new == model_hash("whole", {"defense.scope": "whole"})
    assert new != model_hash("slice", {"defense.scope": "slice"})
    flawed = replace(asked.set({"defense.scope": "slice"}).spec, flaws=stored.spec.flaws)
    again = simulate(flawed, release.folder, release.folder / "flawed", cores=2)
    assert again.model_hash == stored.summary.model_hash
