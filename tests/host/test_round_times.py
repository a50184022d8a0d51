"""Hosts log what each round waited for, and bench/phases.py makes tables of that."""

import json
import re
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

from turncoat.exchange import round_times
from turncoat.exchange.round_times import RoundTime, RoundTimes
from turncoat.exchange.timeline import Timeline
from turncoat.host.health import phases
from turncoat.host.requests.early import EarlyTimes
from turncoat.protocol.messages import Attempt, Ticket

TICKET = Ticket(Attempt(1, 1), 1)
SCRIPT = Path(__file__).parents[2] / "bench" / "phases.py"


def test_a_round_s_waits_add_up_and_one_that_never_ended_is_left_out(monkeypatch):
    monkeypatch.setattr(round_times, "time", SimpleNamespace(monotonic=iter([1, 4, 7, 8, 9]).__next__))
    times = RoundTimes()
    times.on_sent(5, TICKET, 0)
    times.on_received(5, TICKET, 0, "sums", since=2, last=3)
    times.on_received(5, TICKET, 0, "sums", since=6, last=2)
    times.on_received(5, TICKET, 0, "sums", since=7, last=None)
    times.on_sent(5, TICKET, 1)
    assert times.take(5) == [RoundTime("sums", 1, 8, 3, 2)] and times.take(5) == []


def test_the_tables_name_the_machine_that_others_wait_for_whatever_its_clock_says(monkeypatch, tmp_path):
    """Machine 2 has its inputs after 50 ms and the others after 10, but in two steps all after 50."""
    clock = SimpleNamespace(monotonic=lambda: clock.now, time=lambda: clock.now + 7 * machine)
    monkeypatch.setattr(phases, "time", clock)
    for machine in range(3):
        (folder := tmp_path / f"machines/{machine}/runs/run").mkdir(parents=True)
        log = phases.Phases(folder, Timeline())
        for step in range(1, 111):
            clock.now, took_s = step, 0.05 if machine == 2 or step in (20, 21) else 0.01
            log.open(step)
            clock.now += took_s
            log.end(step, "send")
            table = RoundTime("table", clock.now, step + 0.054, 0.054 - took_s, 2 if machine < 2 else 0)
            clock.now = step + 0.06
            for phase in ("extension", "build", "audit"):
                log.end(step, phase)
            log.close(step, 0, [table])
        log.flush()
    assert json.loads((folder / phases.FILE_NAME).read_text().splitlines()[0])["rounds"] == [
        ["table", 50, 54, 4, 0]
    ]
    printed = subprocess.check_output([sys.executable, SCRIPT, tmp_path], text=True)
    assert "| Has its own inputs | 10 | 10 | 50 | 40 |" in printed
    assert "| Waiting: a peer has yet to send round 1 | 26 | 44% |" in printed
    assert re.search(r"\| 2 \| (9[89]|100)% \|", printed)


def test_work_on_a_guess_is_not_booked_as_waiting_for_the_seal(monkeypatch, tmp_path):
    """The round ends after 10 ms and the seal comes after 100. The state takes 20 of them, and inputs 30."""
    clock = SimpleNamespace(monotonic=lambda: clock.now, time=lambda: clock.now)
    monkeypatch.setattr(phases, "time", clock)
    for machine in range(2):
        (folder := tmp_path / f"machines/{machine}/runs/run").mkdir(parents=True)
        log = phases.Phases(folder, Timeline())
        for step in range(1, 401):
            clock.now = began = step / 10
            log.open(step, EarlyTimes(began - 0.07, [began - 0.04], is_complete=True))
            log.on_input()
            log.end(step, "send")
            clock.now += 0.1
            for phase in ("extension", "build", "audit"):
                log.end(step, phase)
            log.close(step, 0, [RoundTime("table", began, began + 0.01, 0.01, 1 - machine)])
        log.flush()
    printed = subprocess.check_output([sys.executable, SCRIPT, tmp_path], text=True)
    assert "| Computing: the host, until the next state | 20 | 20% |" in printed
    assert "| Computing: its workers' inputs | 30 | 30% |" in printed
    assert "| Waiting: for the leader's seal | 40 | 40% |" in printed
    assert "| A worker's input | 30 | 30 |" in printed
