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
import errno, psutil

ON_MACHINE_3 = any("--machine=3" in each.cmdline() for each in psutil.Process().parents())

def defend(rows, step):
    if step > 3 and ON_MACHINE_3:
        raise OSError(errno.EIO, "Input/output error")
    return rows.mean(axis=0)
"""
READS_ITSELF = """
def defend(rows):
    with open(__file__) as source:
        assert not source.read().endswith("#")
    return rows.mean(axis=0)
"""
RAISES_ONCE = """
import os

def defend(rows):
    try:
        os.rmdir({flag!r})  # which only one call on one machine can do
    except OSError:
        return rows.mean(axis=0)
    raise {error}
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


@pytest.mark.parametrize(
    ("error", "machines", "rots"),
    [("OSError(5, 'Input/output error')", 4, False), ("SyntaxError('invalid syntax')", 1, True)],
    ids=["bad sector", "flipped bit"],
)
def test_an_error_that_one_machines_disk_causes_in_a_plugin_fails_no_run(
    experiment, tmp_path, error, machines, rots
):
    flag = tmp_path / "flags" / "raise"
    flag.parent.mkdir()
    experiment.spec.with_name("own.py").write_text(RAISES_ONCE.format(flag=str(flag), error=error))
    launcher = experiment.launch(
        "--set=defense={file='own.py'}", "--set=steps=20000", f"--machines={machines}"
    )
    experiment.await_step(2)
    for copy in experiment.out.glob("machines/0/runs/*/bundle/**/own.py") if rots else ():
        copy.write_text(copy.read_text() + "#")
    flag.mkdir()
    eventually(
        lambda: launcher.poll() is not None or any(e["kind"] == "exit" for e in experiment.lines("events"))
    )
    experiment.await_step(len(experiment.lines("steps")) + 20)
    assert not flag.exists()
    launcher.terminate()
    launcher.wait()


def test_a_lasting_disk_error_in_a_plugin_on_one_machine_fails_no_run(experiment):
    experiment.spec.with_name("own.py").write_text(FAILS_ON_MACHINE_3)
    experiment.run("--set=defense={file='own.py'}", "--set=exchange.late=wait")
    assert experiment.read("summary")["state"] == "finished"
    assert any("Input/output" in event["text"] for event in experiment.lines("events") if "text" in event)


def test_a_plugin_that_reads_itself_while_its_copy_rots_fails_no_run(experiment):
    experiment.spec.with_name("own.py").write_text(READS_ITSELF)
    launcher = experiment.launch("--set=defense={file='own.py'}", "--set=steps=20000")
    experiment.await_step(2)
    [copy] = experiment.out.glob("machines/3/runs/*/bundle/**/own.py")
    copy.write_text(READS_ITSELF + "#")
    experiment.await_step(len(experiment.lines("steps")) + 5)
    experiment.listed(role="host", machine=3)[0].kill()  # only a new host's plug-ins read that copy
    eventually(lambda: launcher.poll() is not None or copy.read_text() == READS_ITSELF)
    mended_at = len(experiment.lines("steps"))
    experiment.await_step(mended_at + 5)
    eventually(lambda: any(line["inputs"] == 8 for line in experiment.lines("steps")[mended_at + 5 :]))
    launcher.terminate()
    launcher.wait()
