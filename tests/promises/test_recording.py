"""The recorders, on files and on a real cluster."""

import json
import math
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from checks.promises import clients, pauses
from checks.promises.__main__ import app
from checks.promises.evidence import (
    METRICS,
    RECALL,
    RECEIPTS,
    WORKERS,
    Receipt,
    read_evidence,
    read_lines,
    read_log,
)
from checks.promises.mirror import Mirror
from checks.promises.rules import live
from tests.service.lasting import ENDLESS, lasting_cluster
from tests.service.test_cluster import with_cores
from tests.support import eventually
from turncoat.worker.adoptions import Adoption, AdoptionLog

LIAR = '[[attack]]\nname = "sign_flip"\nids = [3]\n'


def test_a_mirror_keeps_what_a_fault_erases(tmp_path):
    log = tmp_path / "disk" / "keeper.log"
    log.parent.mkdir()
    mirror = Mirror(log.parent, tmp_path / "copies", "1")
    for text in ("one", "one two", "on", "on again"):
        log.write_text(text)
        mirror.catch_up()
    shutil.rmtree(log.parent)
    mirror.catch_up()
    assert [copy.read_text() for copy in sorted(tmp_path.glob("copies/*/*"))] == ["one two", "on again"]


def test_a_mirror_sees_a_torn_entry_cut_off_between_two_looks(tmp_path):
    log = tmp_path / "disk" / "0.log"
    log.parent.mkdir()
    mirror = Mirror(log.parent, tmp_path / "copies", "1")
    before, after = (Adoption(step, b"r" * 8, b"m" * 8, True) for step in (7, 9))
    AdoptionLog(log).join(before)
    with log.open("ab") as file:
        file.write(bytes(9))
    mirror.catch_up()
    AdoptionLog(log).join(after)
    mirror.catch_up()
    assert [read_log(copy) for copy in sorted(tmp_path.glob("copies/*/*"))] == [[before], [before, after]]


def test_zeros_that_a_power_loss_left_are_no_adoption(tmp_path):
    log, adoption = tmp_path / "0.log", Adoption(7, b"r" * 8, b"m" * 8, True)
    log.write_bytes(bytes(40))
    AdoptionLog(log).join(adoption)
    assert read_log(log) == [adoption]


@pytest.mark.cluster
@pytest.mark.quick
def test_a_real_record_passes_until_it_is_doctored(tmp_path):
    record, stop = tmp_path / "record", threading.Event()

    def invoke(*arguments):
        return CliRunner().invoke(app, [*map(str, arguments), str(record)], catch_exceptions=False)

    with lasting_cluster(tmp_path, "--machines", 3) as cluster, ThreadPoolExecutor() as pool:
        cluster.add(LIAR)
        cluster_file = cluster.out / "cluster.toml"
        [job] = cluster.admin.submit(cluster.spec, [ENDLESS])
        watching = pool.submit(clients.watch, cluster_file, job, record, 1.0, stop)
        try:
            cluster.await_job(job, lambda view: view.step > 20)
            eventually(lambda: len(read_lines(record / RECEIPTS, Receipt)) >= 2)
            eventually(lambda: clients.Node(cluster_file, 0).convicted(job))
        finally:
            stop.set()
        watching.result()
        for folder in cluster.out.glob("machines/*"):
            Mirror(folder, record / WORKERS, job).catch_up()
        invoke("recall", "--cluster", cluster_file, "--job", job)
        cluster.admin.cancel(job)
        (cluster.admin.fetch(job, tmp_path / "run") / METRICS).rename(record / METRICS)

    verdict = invoke("check", "--spec", cluster.spec).output
    for promise in ("Complete record", "Durable", "Ordered", "Fair", "Bounded"):  # the others are timed
        assert f"{promise}: holds" in verdict, verdict

    recall = json.loads((record / RECALL).read_text())
    recall["steps"][4]["record_hash"] = "00" * 32
    (record / RECALL).write_text(json.dumps(recall))
    verdict = invoke("check", "--spec", cluster.spec, "--set", "attack.0.ids=[2]")
    assert verdict.exit_code == 1
    assert all(f"{promise}: BROKEN" in verdict.output for promise in ("Durable", "Ordered", "Fair"))


@pytest.mark.cluster
def test_a_real_pause_is_excused_only_while_the_rival_works(tmp_path, monkeypatch):
    monkeypatch.setattr(pauses, "NOTICE_S", math.inf)  # the answer is taken late
    with with_cores(tmp_path, 1, cores=0.1) as cluster:
        node = clients.Node(cluster.out / "cluster.toml", 0)
        [job] = cluster.researcher("ann").submit(cluster.spec, [ENDLESS])
        cluster.await_job(job, lambda view: view.step)
        [rival] = cluster.researcher("bob").submit(cluster.spec, [ENDLESS])
        cluster.await_job(rival, lambda view: view.step)
        told = eventually(lambda: (answer := node.steps(job, 0)).state == "paused" and answer)
        clients.recall(node, job, tmp_path / "record")

    evidence = read_evidence(tmp_path / "record", 6, set(), waits_for_all=True)
    evidence.answers["client"] = [told]
    last = [step for step in evidence.recall.steps if step.time < told.asked][-1]
    [commits] = (each.commits for each in evidence.recall.jobs if each.id == rival)
    pause = pauses.pause_after(evidence, last, told.answered + 1)
    assert pause.breaches == [] and commits and set(commits) < set(pause.signs)
    evidence.recall = replace(evidence.recall, steps=[last], asked=max(pause.signs) + 31)
    assert any(each.startswith("no commit for") for each in live(evidence))
