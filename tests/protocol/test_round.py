"""What a host says of its workers, before and after the lab's preview."""

from types import SimpleNamespace

from tests.protocol.made import entries
from turncoat.protocol.answer_times import AnswerTimes
from turncoat.protocol.attendance import Attendance
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Version
from turncoat.protocol.round import Round

HONEST, ATTACKER = 0, 1


def new_round():
    round_ = Round(Version(SimpleNamespace(step=0, basis=b""), None))
    round_.owing, round_.asked = {HONEST, ATTACKER}, {HONEST: b"", ATTACKER: b""}
    return round_


def holding(*held):
    return SimpleNamespace(held=lambda workers: len(set(held) & set(workers)))


def report(round_, attendance, *held):
    return round_.report(Attempt(1, 1), holding(*held), attendance, cold=False)


def test_a_held_worker_who_is_backed_off_does_not_hide_an_honest_one():
    attendance = Attendance()
    attendance.on_missed(ATTACKER, 0)
    assert report(new_round(), attendance, ATTACKER).awaited == 1


def test_a_worker_who_is_backed_off_is_awaited_for_as_long_as_its_own_shard_takes():
    attendance, answers = Attendance(), AnswerTimes()
    answers.on_asked([HONEST, ATTACKER], 0.0)
    answers.on_answer(HONEST, 0, 2.0), answers.on_answer(ATTACKER, 0, 2.0)
    attendance.on_missed(HONEST, 0), attendance.on_flood(ATTACKER, 0)
    answers.on_asked([HONEST, ATTACKER], 100.0)
    round_ = new_round()
    for now, awaited in ((104.9, 1), (105.1, 0)):
        round_.wait_for(answers.within_their_time(attendance.backed_off(round_.asked, 1), now))
        assert round_.changed and report(round_, attendance).awaited == awaited


def test_a_late_answer_does_not_end_the_wait_for_a_released_worker():
    round_, attendance = new_round(), Attendance()
    round_.on_preview([], holding(ATTACKER))
    assert report(round_, attendance).awaited == 1
    round_.on_answer(HONEST, None)
    assert report(round_, attendance).awaited == 1
    round_.on_answer(ATTACKER, None)
    assert report(round_, attendance).awaited == 0


def test_an_input_that_was_on_its_way_to_the_leader_has_missed_the_preview():
    round_ = new_round()
    round_.on_answer(HONEST, *entries([HONEST]))
    round_.on_preview([], holding(ATTACKER))
    assert report(round_, Attendance()).late == [HONEST]


def test_a_new_attempt_keeps_a_late_input_and_forgets_a_crafted_one():
    round_ = new_round()
    round_.on_preview([], holding(ATTACKER))
    for entry in entries([HONEST, ATTACKER]):
        round_.on_answer(entry.worker, entry)
    round_.restart()
    arrived = report(round_, Attendance())
    assert ([entry.worker for entry in arrived.entries], arrived.late) == ([HONEST], [])


def test_a_new_attempt_forgets_the_crafted_input_of_a_worker_whose_momentum_came_during_the_preview():
    round_, returning = new_round(), 2
    round_.on_preview([], holding(ATTACKER))
    round_.on_momenta([returning])
    round_.on_asked({returning: b""}, holding(ATTACKER, returning))
    round_.on_answer(returning, *entries([returning]))
    round_.restart()
    assert report(round_, Attendance()).entries.ids.tolist() == []


def test_a_worker_whose_draft_missed_the_preview_misses_the_step():
    round_ = new_round()
    round_.on_answer(HONEST, *entries([HONEST]))
    round_.on_preview([HONEST], holding(ATTACKER))
    round_.on_previewed(undrafted=[ATTACKER])
    assert report(round_, Attendance()).late == [ATTACKER]
