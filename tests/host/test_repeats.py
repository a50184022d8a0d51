"""A host's referees hold back a plug-in's disputed result until they have repeated it enough."""

import asyncio
import itertools
from functools import partial
from types import SimpleNamespace

import pytest

from turncoat.host.audits import referees as module
from turncoat.host.audits.repeats import FIRST, LATER, Repeats
from turncoat.host.requests.workers import Live
from turncoat.protocol.statements import NOTHING, Statement, hash_of
from turncoat.spec.schema import DefenseSpec, ModelSpec, Spec
from turncoat.system import hangs
from turncoat.worker.frames import Answer, AuditRequest

TRUE, ODD = hash_of(b"true"), hash_of(b"odd")
PLUGINS = {"audit": {"model": ModelSpec(file="own.py")}, "slice": {"defense": DefenseSpec(file="own.py")}}


class Bench:
    """Real `Referees` over three processes that answer at once, on a clock that stands still."""

    def __init__(self, monkeypatch, matched=0, spread=1.0, **tables):
        self.asked, self.heard, self.failures = [], [], []
        self.now = 0.0
        pids, asked = itertools.count(1), self.asked

        class Child:
            def __init__(self, fork_server, switchboard, line, start, on_started):
                self.pid = next(pids)

            def restart(self):
                pass

        class Switchboard:
            def __init__(self, keys, threads):
                self.flush = lambda: None

            def listen(self, answer, on_news):
                self._on_news = on_news

            def ask(self, job, line, number, frame):
                asked.append(SimpleNamespace(pid=line + 1, on_answer=partial(self._on_news, line, job)))

            def withdraw(self, line, number):
                asked[:] = [each for each in asked if each.pid != line + 1]

        monkeypatch.setattr(module, "Child", Child)
        monkeypatch.setattr(module, "Switchboard", Switchboard)
        monkeypatch.setattr(asyncio, "get_running_loop", lambda: self)
        spec = Spec(workers=8, steps=9, **tables)
        self.referees = module.Referees(
            None, spec, 3, 1.0, None, self.failures.append, lambda: matched, spread
        )

    def call_soon(self, call):
        call()

    def time(self):
        return self.now

    def dispute(self, kind, subject=0, step=1):
        claim = Statement(kind, -1, step, NOTHING, subject, NOTHING, NOTHING)
        live = Live(AuditRequest(1, claim, None, None), None, lambda _, said: self.heard.append(said.result))
        self.referees.ask(live, again=kind == "audit", may_convict=True)
        return live

    def answer(self, results, each_s=0.0):
        """Give these results in turn, and return how many were asked for."""
        count = 0
        for result in results:
            if not self.asked:
                break
            self.now += each_s
            self.asked.pop(0).on_answer(Answer(1, result, b""))
            count += 1
        return count


@pytest.mark.parametrize("spread", [1, 50])
def test_a_referee_who_audits_a_large_shard_is_not_taken_for_silent(monkeypatch, spread):
    bench = Bench(monkeypatch, spread=spread)
    monkeypatch.setattr(module.HangClock, "look", lambda *_: "")
    bench.dispute("audit")
    bench.answer([TRUE], each_s=0.1)
    bench.dispute("audit", 1)
    [first], bench.now = bench.asked, bench.now + 5
    bench.referees.on_tick(0.01)
    assert (bench.asked[0] is first) == (spread == 50)


@pytest.mark.parametrize("kind", PLUGINS)
def test_built_in_code_is_not_repeated(monkeypatch, kind):
    other = next(tables for each, tables in PLUGINS.items() if each != kind)
    bench = Bench(monkeypatch, **other)
    bench.dispute(kind)
    assert bench.answer(itertools.repeat(TRUE)) == 1 and bench.heard == [TRUE]


@pytest.mark.parametrize("kind", PLUGINS)
def test_one_odd_result_among_the_repeats_fails_the_run_and_decides_nothing(monkeypatch, kind):
    bench = Bench(monkeypatch, **PLUGINS[kind])
    bench.dispute(kind)
    bench.answer(itertools.chain([TRUE] * (FIRST.most - 1), [ODD], itertools.repeat(TRUE)))
    assert bench.heard == [] and "does not repeat itself" in bench.failures[0]


def test_no_dispute_is_decided_before_the_count_is_paid_and_a_new_seal_keeps_the_count(monkeypatch):
    bench = Bench(monkeypatch, **PLUGINS["audit"])
    first, _ = bench.dispute("audit", 0), bench.dispute("audit", 1)
    bench.answer([TRUE] * (FIRST.most - 100))
    first.withdrawn = True
    bench.answer([TRUE] * 99)
    assert bench.heard == []
    assert bench.answer(itertools.repeat(TRUE)) < 10
    assert bench.heard == [TRUE] and not bench.failures


def test_slow_code_is_repeated_the_least_number_of_times_and_later_steps_less():
    repeats = Repeats()
    for step, quota in enumerate((FIRST, LATER, LATER), 1):
        repeats.on_dispute(step)
        for _ in range(quota.least):
            assert repeats.owed
            repeats.on_repeat(took_s=1.0)
        repeats.on_dispute(step)
        assert not repeats.owed


@pytest.mark.parametrize("limit_s", [120, 1000])
def test_a_referee_has_as_long_as_a_plug_in_may_take(monkeypatch, limit_s):
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", str(limit_s))
    bench = Bench(monkeypatch, **PLUGINS["audit"])
    monkeypatch.setattr(hangs, "time", SimpleNamespace(monotonic=bench.time))
    monkeypatch.setattr(hangs._Use, "add", lambda use, _: setattr(use, "ran_s", bench.now))  # it computes
    bench.dispute("audit")
    while not bench.failures:
        bench.now += 0.25
        bench.referees.on_tick(0.0)
    assert f"did not finish it in {limit_s} s" in bench.failures[0]


@pytest.mark.parametrize(("kind", "tables"), [("audit", {}), ("slice", PLUGINS["audit"])])
def test_a_referee_has_all_the_time_that_built_in_work_takes(monkeypatch, kind, tables):
    bench = Bench(monkeypatch, **tables)
    monkeypatch.setattr(hangs, "time", SimpleNamespace(monotonic=bench.time))
    monkeypatch.setattr(hangs._Use, "add", lambda use, _: setattr(use, "ran_s", bench.now))
    bench.dispute(kind)
    while bench.now < 3000:
        bench.now += 1
        bench.referees.on_tick(0.0)
    assert not bench.failures and bench.answer([TRUE]) == 1 and bench.heard == [TRUE]


def test_a_referee_that_waits_for_a_core_does_not_hang(monkeypatch):
    bench = Bench(monkeypatch, **PLUGINS["audit"])
    monkeypatch.setattr(hangs, "time", SimpleNamespace(monotonic=bench.time))
    monkeypatch.setattr(hangs._Use, "add", lambda use, _: setattr(use, "ran_s", bench.now / 100))
    bench.dispute("audit")
    while bench.now < 3000:
        bench.now += 1
        bench.referees.on_tick(0.0)
    assert not bench.failures and bench.answer([TRUE] * 10_000) and bench.heard == [TRUE]


def test_only_repeats_beyond_the_least_number_trail_and_all_of_them_are_made(monkeypatch):
    bench = Bench(monkeypatch, **PLUGINS["audit"])
    live = bench.dispute("audit")
    bench.answer([TRUE] * (FIRST.least - 1), each_s=0.004)
    assert bench.heard == []
    bench.answer([TRUE] * 10, each_s=0.004)
    assert bench.heard == [TRUE] and len(bench.asked) == 1
    live.withdrawn = True
    assert bench.referees.wind_up() and len(bench.asked) == 3
    bench.answer(itertools.repeat(TRUE), each_s=0.004)
    assert bench.now >= FIRST.time_s and not bench.referees.wind_up() and not bench.failures


@pytest.mark.parametrize(("matched", "least"), [(100, 412), (496, 16), (10**6, 16)])
def test_calls_that_repeaters_have_matched_count_toward_a_first_dispute(monkeypatch, matched, least):
    bench = Bench(monkeypatch, matched, **PLUGINS["audit"])
    bench.dispute("audit")
    bench.answer([TRUE] * (least - 1), each_s=0.004)
    assert bench.heard == []
    bench.answer([TRUE] * 3, each_s=0.004)
    assert bench.heard == [TRUE]


def test_an_odd_result_in_a_trailing_repeat_fails_the_run(monkeypatch):
    bench = Bench(monkeypatch, **PLUGINS["audit"])
    bench.dispute("audit")
    bench.answer([TRUE] * 2 * FIRST.least + [ODD], each_s=0.004)
    assert bench.heard == [TRUE] and "does not repeat itself" in bench.failures[0]


@pytest.mark.parametrize(("kind", "step"), [("audit", 9), ("slice", 1)])
def test_no_repeats_trail_behind_the_last_step_or_a_slice(monkeypatch, kind, step):
    bench = Bench(monkeypatch, **PLUGINS[kind])
    bench.dispute(kind, step=step)
    bench.answer([TRUE] * (FIRST.least - 1), each_s=0.1)
    assert bench.heard == []
    assert bench.answer(itertools.repeat(TRUE), each_s=0.1) < 10 and bench.heard == [TRUE]


@pytest.mark.parametrize("kind", PLUGINS)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeats that trail do not outlast a restart")
def test_a_slow_plugins_first_dispute_holds_no_step_for_ten_seconds(monkeypatch, kind):
    bench = Bench(monkeypatch, **PLUGINS[kind])
    bench.dispute(kind)
    bench.answer([TRUE] * 100, each_s=0.1)
    assert bench.heard


def test_deaths_on_a_trailing_repeat_add_up_only_while_no_step_commits(monkeypatch):
    bench = Bench(monkeypatch, **PLUGINS["audit"])
    bench.referees._on_started = lambda: None
    bench.dispute("audit")
    bench.answer([TRUE] * 2 * FIRST.least, each_s=0.004)
    for step in range(1, 9):
        for _ in range(2):
            bench.referees._on_new_process(bench.asked[0].pid - 1, True)
        bench.referees.forget(step)
    assert not bench.failures
    for _ in range(module.MAX_CRASHES):
        bench.referees._on_new_process(bench.asked[0].pid - 1, True)
    assert "referees died" in bench.failures[0]
