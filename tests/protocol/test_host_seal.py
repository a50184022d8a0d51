"""When a host asks its owners and peers, and how long it waits for them."""

from unittest.mock import Mock

import pytest

from turncoat.protocol.attendance import Attendance
from turncoat.protocol.entries import Entry, EntryTable
from turncoat.protocol.host_seal import Assignment, HostSeal
from turncoat.protocol.messages import Attempt, AtWork, Begin, Member, Propose, Report, Seal, Ticket
from turncoat.protocol.ports import Built, Setting, Version
from turncoat.protocol.record import OWNED, Outcome
from turncoat.protocol.statements import NOTHING, Signed
from turncoat.spec import spec_from_dict

WORKERS = 64


@pytest.mark.parametrize(
    ("late", "silent", "took_s", "reported_at", "missed"),
    [
        ("drop", 0, 0, 0, 0),
        ("drop", 2, 0, 100, 2),
        ("drop", 3, 20, 100, 3),
        ("drop", 3, 60, 150, 3),
        ("wait", 1, 0, None, 0),
    ],
)
def test_how_long_silent_owners_hold_up_the_report(tmp_path, late, silent, took_s, reported_at, missed):
    spec = spec_from_dict({"workers": WORKERS, "steps": 9, "exchange": {"late": late}}, tmp_path)
    ports = Mock(**{"now.return_value": 0, "is_at_work_on_seal.return_value": False})
    attendance, attempt = Attendance(), Attempt(1, 1)
    begin = Begin(attempt, 0, NOTHING, [Member(0, 0, 0, WORKERS)], [0] * WORKERS)
    entries = [Entry(worker, NOTHING, bytes(64), 1.0) for worker in range(WORKERS)]
    seal = Seal(Ticket(attempt, 1), 1, EntryTable.of(entries), [], patience_s=100, contents=NOTHING)
    assignment = Assignment(0, 0, begin, Version(Mock(step=0, basis=NOTHING), None), seal)
    storing = Mock(**{"due.return_value": {}})
    host_seal = HostSeal(
        Setting(spec, WORKERS, [1], [0]), ports, attendance, storing, assignment, lambda: None
    )
    outcome = Outcome(NOTHING, NOTHING, NOTHING)
    host_seal.on_combined(range(WORKERS))
    host_seal.on_built(Built(None, outcome, lambda _: NOTHING, 0, took_s))
    host_seal.on_noted(b"")
    for claim in ports.ask_owners.call_args.args[1][silent:]:
        host_seal.on_owner(claim.signer, claim.subject, Signed(claim, bytes(64)))

    reports = {}
    for now in range(200):
        ports.now.return_value = now
        host_seal.on_tick()
        for _, message in (call.args for call in ports.send.call_args_list):
            if isinstance(message, Report):
                reports[now] = len(message.owned) // OWNED.size
        ports.send.reset_mock()
    assert reports == ({} if reported_at is None else {reported_at: WORKERS - silent})
    assert sum(not attendance.awaited(worker, 2) for worker in range(WORKERS)) == missed


def test_an_owner_is_awaited_past_its_deadline_while_the_lab_is_at_work_and_the_leader_hears_why(tmp_path):
    spec, attempt = spec_from_dict({"workers": 4, "steps": 9}, tmp_path), Attempt(1, 1)
    ports, storing = Mock(**{"now.return_value": 0}), Mock(**{"due.return_value": {}})
    begin = Begin(attempt, 0, NOTHING, [Member(0, 0, 0, 4)], [0] * 4)
    seal = Seal(
        Ticket(attempt, 1),
        1,
        EntryTable.of([Entry(0, NOTHING, bytes(64), 1.0)]),
        [],
        patience_s=1,
        contents=NOTHING,
    )
    assignment = Assignment(0, 0, begin, Version(Mock(step=0, basis=NOTHING), None), seal)
    host_seal = HostSeal(Setting(spec, 4, [1], [0]), ports, Attendance(), storing, assignment, lambda: None)
    host_seal.on_combined(range(4))
    host_seal.on_built(Built(None, Outcome(NOTHING, NOTHING, NOTHING), lambda _: NOTHING, 0, 0.0))
    host_seal.on_noted(b"")
    for now, is_at_work in ((100, True), (200, True), (300, False)):
        ports.now.return_value, ports.is_at_work_on_seal.return_value = now, is_at_work
        host_seal.on_tick()
    assert [type(call.args[1]) for call in ports.send.call_args_list] == [AtWork, AtWork, Report]


def test_peers_are_asked_at_the_seal_and_owners_before_the_candidate_is_built(tmp_path):
    spec, ports, attempt = spec_from_dict({"workers": 4, "steps": 9}, tmp_path), Mock(), Attempt(1, 1)
    ports.now.return_value = 0
    begin = Begin(attempt, 0, NOTHING, [Member(0, 0, 0, 4)], [0] * 4)
    entries = [Entry(worker, NOTHING, bytes(64), 1.0) for worker in range(4)]
    seal = Seal(Ticket(attempt, 1), 1, EntryTable.of(entries), [(0, 1)], patience_s=100, contents=NOTHING)
    assignment = Assignment(0, 0, begin, Version(Mock(step=0, basis=NOTHING), None), seal)
    host_seal = HostSeal(Setting(spec, 4, [1], [0]), ports, Attendance(), Mock(), assignment, ports.go_ahead)
    assert [call[0] for call in ports.mock_calls] == ["now", "combine", "ask_peer"]

    host_seal.on_combined(range(4))
    host_seal.on_built(Built(None, Outcome(NOTHING, NOTHING, NOTHING), lambda _: NOTHING, 0, 0.0))
    asked = [call[0] for call in ports.mock_calls[3:] if call[0] != "now"]
    assert asked == ["ask_owners", "go_ahead"] and len(ports.ask_owners.call_args.args[1]) == 4


def test_a_momentum_is_lent_only_to_a_machine_where_no_sealed_worker_has_it(tmp_path):
    spec, attempt = spec_from_dict({"workers": 6, "steps": 9}, tmp_path), Attempt(1, 1)
    begin = Begin(attempt, 0, NOTHING, [Member(0, 0, 0, 3), Member(1, 0, 3, 6)], [0, 0, 0, 1, 1, 1])
    momenta = [b"shared", b"own", b"left out", b"shared", b"other", b"left out"]
    chain_state = Mock(step=0, basis=NOTHING)
    chain_state.momentum = lambda _, worker, reset=False: momenta[worker]
    entries = [Entry(worker, NOTHING, bytes(64), 1.0) for worker in range(5)]
    seal = Seal(
        Ticket(attempt, 1),
        1,
        EntryTable.of(entries),
        [(4, 0), (3, 1), (4, 2)],
        patience_s=100,
        contents=NOTHING,
    )
    lender, borrower = hosts = [Mock(**{"now.return_value": 0}) for _ in range(2)]
    for machine, ports in enumerate(hosts):
        assignment = Assignment(machine, 0, begin, Version(chain_state, None), seal)
        HostSeal(Setting(spec, 6, [1, 1], [0]), ports, Attendance(), Mock(), assignment, lambda: None)
    assert [call.args[2] for call in lender.lend_momentum.call_args_list] == [1, 2]
    assert [call.args[3] for call in borrower.ask_peer.call_args_list] == [None, 0, 0]


def test_a_host_that_lost_a_proposal_with_its_link_does_not_serve_it(tmp_path):
    spec, ports, attempt = spec_from_dict({"workers": 4, "steps": 9}, tmp_path), Mock(), Attempt(1, 1)
    ports.now.return_value = 0
    begin = Begin(attempt, 0, NOTHING, [Member(0, 0, 0, 4)], [0] * 4)
    seal = Seal(Ticket(attempt, 1), 1, EntryTable(), [], patience_s=100, contents=NOTHING)
    assignment = Assignment(0, 0, begin, Version(Mock(step=0, basis=NOTHING), None), seal)
    host_seal = HostSeal(Setting(spec, 4, [1], [0]), ports, Attendance(), Mock(), assignment, ports.go_ahead)
    host_seal.on_serve(Propose(seal.ticket, b"record", b"lab", [0], NOTHING, NOTHING, b"", None))
    assert not ports.store.called
