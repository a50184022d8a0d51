"""Whom a host says that it awaits, before and after the lab's preview."""

from types import SimpleNamespace

from turncoat.protocol.attendance import Attendance
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Version
from turncoat.protocol.round import Round

HONEST, ATTACKER = 0, 1


def new_round():
    round_ = Round(Version(SimpleNamespace(step=0, basis=b""), None))
    round_.owing, round_.asked = {HONEST, ATTACKER}, {HONEST: b"", ATTACKER: b""}
    return round_


def awaited(round_, attendance, held=(), released=()):
    ports = SimpleNamespace(
        held=lambda workers: len(set(held) & set(workers)),
        released=lambda workers: len(set(released) & set(workers)),
    )
    return round_.report(Attempt(1, 1), ports, attendance, cold=False).awaited


def test_a_held_worker_who_is_backed_off_does_not_hide_an_honest_one():
    attendance = Attendance()
    attendance.on_missed(ATTACKER, 0)
    assert awaited(new_round(), attendance, held=[ATTACKER]) == 1


def test_a_late_answer_does_not_end_the_wait_for_a_released_worker():
    round_, attendance = new_round(), Attendance()
    round_.previewing = True
    assert awaited(round_, attendance, released=[ATTACKER]) == 1
    round_.on_answer(HONEST, None)
    assert awaited(round_, attendance, released=[ATTACKER]) == 1
    round_.on_answer(ATTACKER, None)
    assert awaited(round_, attendance) == 0
