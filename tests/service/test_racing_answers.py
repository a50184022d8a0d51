"""A request that races with its job's end gets a right answer, or one that clients try again."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.queue.errors import NotFound
from turncoat.queue.files.job_files import JobFiles
from turncoat.server.http.context import CONTEXT
from turncoat.server.http.planned import _planned
from turncoat.server.http.run_folders import hold_folders, run_folder
from turncoat.server.http.server import answer_errors


@pytest.fixture
def files(tmp_path):
    return JobFiles(load_cluster(write_local_cluster(tmp_path, 1)), 0, tmp_path / "node")


def ask(files, is_deleted=False, name="log"):
    """Reads a file of a job, whose folder is tidied away just before."""
    jobs = {"1": SimpleNamespace(run="1-a", bundle="b", started=1, live=True)}
    (folder := files.folder_of(jobs["1"])).mkdir(parents=True)
    (folder / "log").write_text("whole")
    files.complete_for_pages = files.folder_of

    def job(job_id):
        if job_id not in jobs:
            raise NotFound
        return jobs[job_id]

    async def read(request):
        found = await run_folder(request, "1")
        files.drop(folder, is_deleted and bool(jobs.pop("1")))
        return web.Response(text=(found / name).read_text())

    async def get():
        app = web.Application(middlewares=[answer_errors, hold_folders])
        table = SimpleNamespace(board=SimpleNamespace(machine=None))
        app[CONTEXT] = SimpleNamespace(job=job, job_files=files, table=table, folder=files.folder, index=0)
        app.router.add_get("/", read)
        async with TestClient(TestServer(app)) as client, client.get("/") as answer:
            return answer.status, await answer.text()

    return asyncio.run(get())


def test_the_folder_of_a_job_that_ends_stays_until_it_has_been_read_and_no_longer(files):
    assert ask(files) == (200, "whole")
    files.drop(folder := files.live_folder("1-a"), False)
    assert not folder.exists()


def test_a_deletion_waits_for_no_reader_and_that_one_is_told_to_ask_again(files):
    status, said = ask(files, is_deleted=True)
    assert status == 503 and "was deleted" in said and not files.live_folder("1-a").exists()


def test_an_error_names_its_file_but_not_where_the_node_keeps_it(files):
    status, said = ask(files, name="lost")
    assert status == 503 and "node/live/1-a/lost" in said and str(files.folder) not in said


def test_a_spec_that_only_an_earlier_release_took_hides_none_of_its_submissions_others(files):
    specs = [{"workers": 8, "steps": 5, "seed": seed} for seed in ("any", 7)]
    with files.blobs.scratch() as scratch:
        (scratch / "package").write_bytes(msgspec.json.encode({"format": 1, "specs": specs}))
        shared = {"package": files.blobs.adopt(scratch / "package"), "bundle": None, "live": True}
    jobs = [SimpleNamespace(id=id_, submission="1", workers=8, steps=5, name="a", **shared) for id_ in "12"]
    old, sound = (_planned(files, job).spec for job in jobs)
    assert (old.defense.name, sound.seed) == ("unknown", 7)
