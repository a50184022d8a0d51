"""A plug-in meets a disk error on the scheduler's machine. Its job fails only once every keeper has."""

import errno
import tempfile
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.service.lasting import lasting_cluster
from tests.service.test_scheduler import RUNNING, table_of
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.queue.errors import NotNow
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import Board
from turncoat.queue.machine.fitness import Fitness
from turncoat.queue.scheduling import job_actions, scheduler
from turncoat.system.failures import Failure

METRIC = """
import errno, psutil

WORDS = [set(each.cmdline()) for each in psutil.Process().parents()]

def metric(outputs, labels):
    if any({{"turncoat.queue.watch", "--machine={machine}"}} <= each for each in WORDS):
        raise OSError(errno.ENOSPC, "No space left on device")
    return outputs.abs().mean()
"""


@pytest.mark.cluster
def test_another_keeper_scores_the_job(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        first = cluster.scheduler()
        cluster.spec.with_name("metric.py").write_text(METRIC.format(machine=first))
        cluster.add('[[metric]]\nfile = "metric.py"')
        [job] = cluster.admin.submit(cluster.spec, machines=1)
        ended = cluster.await_job(job, lambda now: now.state in ("finished", "failed"))
        cluster.on("fetch", job, "--out", tmp_path / "fetched")
        assert cluster.admin.job(job).state == "finished", ended.reason
    cluster.turncoat("verify", tmp_path / "fetched")


def test_a_keeper_is_unfit_for_the_office_while_its_temporary_folder_is_full(tmp_path, monkeypatch):
    keeper = Fitness(load_cluster(write_local_cluster(tmp_path, 3)), 1, tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(tempfile, "TemporaryFile", Mock(side_effect=OSError(errno.ENOSPC, "it is full")))
        keeper.try_temporary_folder()
    assert keeper.problem == "machine 1 cannot write temporary files (No space left on device)"
    assert not keeper.host_problem
    keeper.try_temporary_folder()
    assert not keeper.problem


def test_each_keeper_tries_to_prepare_it_and_the_last_gives_up_after_a_minute(tmp_path, monkeypatch):
    def fit():
        return [keeper for keeper, (office, _) in enumerate(keepers) if office._is_fit()]

    def post(office):
        office._post(Mock(running={}), list(table.jobs.values()), {})

    cluster, job = load_cluster(write_local_cluster(tmp_path, 4)), replace(RUNNING, bundle=None)
    table, keepers = table_of([job]), []
    table.end = Mock(side_effect=lambda *_: table.jobs.clear())
    table.write_board = lambda board: setattr(table, "board", board)
    monkeypatch.setattr(scheduler, "BOARD_EVERY_S", 0)
    monkeypatch.setattr(scheduler.fair, "charge", lambda *_: {})
    for keeper in range(3):
        files = JobFiles(cluster, keeper, tmp_path / "node")
        actions, files.need = job_actions.JobActions(cluster, keeper, table, files), Mock()
        actions._bundle_builder.prepare = Mock(side_effect=Failure("no room", errno=errno.ENOSPC).exception())
        keepers.append((scheduler.Scheduler(cluster, table, SimpleNamespace(index=keeper), actions), actions))
    for (office, actions), fit_then in zip(keepers, ([1, 2], [2], [0, 1, 2]), strict=True):
        with pytest.raises(NotNow, match="no room"):
            actions.prepare(job)
        post(office)
        assert fit() == fit_then
    monkeypatch.setattr(job_actions, "PATIENCE_S", 0)
    actions.prepare(job)
    post(office)
    assert table.end.call_args.args == (job, "failed", "no room") and table.board == Board(machine=2)
