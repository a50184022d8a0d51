"""Listings of a long queue share their work, and none is older or waits longer for that."""

import asyncio
import itertools
import threading
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from tests.service.test_job_files import ended_job
from tests.support import PATIENCE_S, eventually
from turncoat.queue.kept import Kept
from turncoat.server.http import waiting_views
from turncoat.server.http.listings import Filters, Listings
from turncoat.server.http.shared_calls import SharedCalls
from turncoat.server.http.waiting_views import LONG_QUEUE, LONGEST_S, OVERDUE_S, WaitingViews


def test_those_who_ask_during_a_call_share_the_next_even_if_one_of_them_leaves():
    numbers, begun, may_end = itertools.count(1), threading.Event(), threading.Event()

    def work():
        number = next(numbers)
        begun.set()
        may_end.wait(PATIENCE_S)
        return number

    async def ask():
        calls = SharedCalls()
        first = asyncio.create_task(calls.result("all", work))
        await asyncio.to_thread(begun.wait, PATIENCE_S)
        leaver, *later = (asyncio.create_task(calls.result("all", work)) for _ in range(40))
        assert await calls.result("another", lambda: "its own") == "its own"
        leaver.cancel()
        may_end.set()
        return await asyncio.gather(first, *later)

    assert asyncio.run(ask()) == [1] + [2] * 39


def test_a_call_that_fails_holds_up_no_later_one():
    async def ask():
        calls = SharedCalls()
        with pytest.raises(ZeroDivisionError):
            await calls.result("all", lambda: 1 / 0)
        return await calls.result("all", lambda: 1)

    assert asyncio.run(ask()) == 1


def queue_of(count, **phases):
    jobs = (replace(ended_job(k), phase=phases.get(f"job{k}", "queued")) for k in range(1, count + 1))
    return Kept(jobs={job.id: job for job in jobs})


def test_a_listing_that_is_written_from_its_draft_is_as_new_as_any():
    def view(job):
        return {"id": job.id, "state": job.phase, "step": now.step}

    def listed(kept, **filters):
        answer = msgspec.json.decode(listings.encoded(kept, Filters(**filters)))
        assert answer["jobs"] == listings.views(kept, Filters(**filters))
        return [job["id"] for job in answer["jobs"]], answer["total"]

    kept, now = queue_of(7, job1="closed", job2="deleting", job5="running"), SimpleNamespace(step=0)
    now.views = {job.id: view(job) for job in kept.waiting}
    listings = Listings(view, SimpleNamespace(of=lambda _: now.views))
    assert listed(kept) == (list("134567"), 6)
    now.step = 1
    listed(kept)
    now.views = {job.id: view(job) for job in kept.waiting}
    listed(kept)
    assert listed(kept, ended=0) == (list("34567"), 6)
    assert listed(queue_of(1, job1="running"), ended=0) == (["1"], 1)
    assert listed(kept, owner="nobody") == ([], 6)


def test_a_listing_waits_for_new_views_only_if_a_job_has_none_or_they_are_long_overdue(monkeypatch):
    clock, may_end = SimpleNamespace(now=100.0), threading.Event()
    ticks = itertools.count()
    time = SimpleNamespace(monotonic=lambda: clock.now, thread_time=lambda: next(ticks))
    monkeypatch.setattr(waiting_views, "time", time)

    def view(jobs):
        may_end.wait(PATIENCE_S)
        return [SimpleNamespace(id=job.id, state="queued", made_at=clock.now) for job in jobs]

    views, kept = WaitingViews(view), queue_of(LONG_QUEUE)
    may_end.set()
    assert views.of(kept)["1"].made_at == 100

    may_end.clear()
    clock.now += LONGEST_S
    assert views.of(kept)["1"].made_at == 100
    may_end.set()
    eventually(lambda: views.of(kept)["1"].made_at == clock.now)

    clock.now += LONGEST_S + OVERDUE_S
    assert views.of(kept)["1"].made_at == clock.now
    assert str(LONG_QUEUE + 1) in views.of(queue_of(LONG_QUEUE + 1))
