"""One machine's disk hangs, fails or rots, and its jobs go on."""

import http.client
import os

import psutil
import pytest

from tests.service.lasting import ENDLESS
from tests.service.test_cluster import with_cores
from tests.service.test_job_logs import go_on
from tests.support import PATIENCE_S, eventually

pytestmark = pytest.mark.cluster

FAILS_ON_MACHINE_3 = """
import errno

def defend(rows, step):
    if step > 3 and "/machines/3/" in __file__:
        raise OSError(errno.EIO, "Input/output error")
    return rows.mean(axis=0)
"""
MEETS_ITS_ROT = """
def defend(rows):
    with open(__file__) as source:
        assert not source.read().endswith("#")
    return rows.mean(axis=0)
"""


def status_of(cluster, method, path):
    link = http.client.HTTPConnection(cluster.url(3).removeprefix("http://"), timeout=PATIENCE_S)
    link.request(method, path, headers={"Authorization": f"Bearer {cluster.token}"})
    return link.getresponse().status


def test_a_machine_whose_disk_hangs_steps_out_and_returns(tmp_path):
    with with_cores(tmp_path, 4, cores=1) as cluster:
        [job] = cluster.admin.submit(cluster.spec, [ENDLESS], machines=4)
        go_on(cluster, job)
        [host] = eventually(lambda: cluster.listed(role="host", machine=3))
        upload = http.client.HTTPConnection(cluster.url(3).removeprefix("http://"), timeout=PATIENCE_S)
        headers = {"Authorization": f"Bearer {cluster.token}", "Content-Length": "9"}
        upload.request("PUT", "/api/submissions/under-way", headers=headers)
        os.mkfifo(pipe := tmp_path / "pipe")  # opening it to write waits for a reader
        (tmp_path / "probe").hardlink_to(pipe)
        probe = (tmp_path / "probe").replace(cluster.out / "machines/3/node/probe")
        try:
            assert b"does not answer" in upload.getresponse().read()
            assert status_of(cluster, "PUT", "/api/submissions/new") == 503
            assert status_of(cluster, "GET", "/api/jobs") == 200
            eventually(lambda: host.status() == psutil.STATUS_STOPPED)
            go_on(cluster, job)  # which takes every worker
        finally:
            probe.unlink()
            reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
        eventually(lambda: host.status() != psutil.STATUS_STOPPED)
        eventually(lambda: status_of(cluster, "GET", f"/api/jobs/{job}/view") == 200)
        os.close(reader)


def test_a_disk_error_in_a_plugin_on_one_machine_fails_no_run(experiment):
    experiment.spec.with_name("own.py").write_text(FAILS_ON_MACHINE_3)
    experiment.run("--set=defense={file='own.py'}", "--set=exchange.late=wait")
    assert experiment.read("summary")["state"] == "finished"
    assert any("Input/output" in event["text"] for event in experiment.lines("events") if "text" in event)


def test_an_error_of_a_plugin_whose_copy_has_rotted_fails_no_run(experiment):
    experiment.spec.with_name("own.py").write_text(MEETS_ITS_ROT)
    launcher = experiment.launch("--set=defense={file='own.py'}", "--set=steps=20000")
    experiment.await_step(2)
    [copy] = experiment.out.glob("machines/3/runs/*/bundle/**/own.py")
    copy.write_text(MEETS_ITS_ROT + "#")
    eventually(lambda: launcher.poll() is not None or copy.read_text() == MEETS_ITS_ROT)
    experiment.await_step(len(experiment.lines("steps")) + 5)
    launcher.terminate()
    launcher.wait()
