"""Listings of a long queue share their work, and none is older or waits longer for that."""

import asyncio
import itertools
import threading
from types import SimpleNamespace

import pytest

from tests.support import PATIENCE_S, eventually
from turncoat.server.http import waiting_views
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


def queue_of(count):
    return SimpleNamespace(live=[SimpleNamespace(id=k, phase="queued", waiting=True) for k in range(count)])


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
    assert views.of(kept)[0].made_at == 100

    may_end.clear()
    clock.now += LONGEST_S
    assert views.of(kept)[0].made_at == 100
    may_end.set()
    eventually(lambda: views.of(kept)[0].made_at == clock.now)

    clock.now += LONGEST_S + OVERDUE_S
    assert views.of(kept)[0].made_at == clock.now
    assert LONG_QUEUE in views.of(queue_of(LONG_QUEUE + 1))
