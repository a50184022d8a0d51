"""A step's thread that has the right of way over the loop."""

import asyncio
import threading

from turncoat.exchange.threads import Inbox
from turncoat.system import right_of_way
from turncoat.system.right_of_way import RightOfWay, lending


def events_of(work, is_needed=bool):
    """`work` gets the inbox and a list, and runs on a thread that has the right of way."""

    async def main():
        inbox, events, ended = Inbox(asyncio.get_running_loop()), [], asyncio.Event()
        way = RightOfWay(inbox.post_first, is_needed)
        threading.Thread(target=lambda: (way.run(lambda: work(inbox, events)), inbox.post(ended.set))).start()
        await ended.wait()
        return events

    return asyncio.run(main())


def test_the_loop_goes_on_only_while_it_is_lent_and_then_takes_the_result_first(monkeypatch):
    monkeypatch.setattr(right_of_way, "MOST_S", 600)

    def work(inbox, events):
        inbox.post(events.append, "message")
        events.append("before the pass")
        with lending():
            inbox.ask(events.append, "in the pass")
        inbox.post(events.append, "next message")
        events.append("after the pass")
        inbox.post_first(events.append, "result")

    expected = ["before the pass", "message", "in the pass", "after the pass", "result", "next message"]
    assert events_of(work) == expected


def test_a_thread_that_waits_for_the_loop_does_not_hold_it_for_good():
    assert events_of(lambda inbox, events: inbox.ask(events.append, "answered")) == ["answered"]


def test_a_loop_that_is_needed_stands_by_only_once_it_no_longer_is(monkeypatch):
    monkeypatch.setattr(right_of_way, "MOST_S", 600)
    owed, paid = ["report"], threading.Event()

    def work(inbox, events):
        inbox.post(lambda: (events.append(owed.pop()), paid.set()))
        paid.wait(20)
        events.append("before the pass")
        with lending():
            inbox.ask(events.append, "in the pass")
        inbox.post(events.append, "message")
        events.append("after the pass")

    expected = ["report", "before the pass", "in the pass", "after the pass", "message"]
    assert events_of(work, lambda: bool(owed)) == expected
