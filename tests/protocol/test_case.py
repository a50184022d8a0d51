import pytest

from tests.protocol.made import OUTCOME, SIGNATURE, entries, first_chain_state, make_spec, truth
from turncoat.protocol.audit import Case, Diverged, NotRepeatable, Recheck, Subject
from turncoat.protocol.entries import contents_of
from turncoat.protocol.statements import NOTHING, Signed, Statement, hash_of

WORKERS = range(10)
NONSENSE = hash_of(b"nonsense")


def sealed_case(false=(), malformed=(), **audit):
    spec = make_spec(**audit)
    case = Case(spec, first_chain_state(spec))
    case.seal(entries(WORKERS, false), malformed)
    return case


def audit(case, auditor, target, result):
    statement = Statement("audit", auditor, 1, case.chain_state.basis, target, NOTHING, result)
    case.on_peer(auditor, Signed(statement, SIGNATURE))


def referee(case):
    """Answer every recomputation truly, and return the workers whose inputs it took."""
    asked = []
    while wanted := case.wanted():
        for recheck in wanted:
            asked.append(recheck.subject.worker)
            case.on_recomputed(recheck, truth(recheck.subject.worker), True)
    return asked


def reasons(case):
    return {worker: conviction.reason for worker, conviction in case.convictions.items()}


def record_of(case):
    return case.record(NOTHING, OUTCOME, lab=NOTHING, assumed=0, owned=b"")


def test_a_peer_who_agrees_costs_no_referee():
    case = sealed_case(peers=1, spot=0)
    [(auditor, target)] = case.draw.peers
    assert not case.settled
    audit(case, auditor, target, truth(target))
    assert (referee(case), case.settled, reasons(case)) == ([], True, {})


@pytest.mark.parametrize(("late", "convicted"), [("wait", 0), ("drop", 2)])
def test_an_input_examined_in_a_stall_counts_only_where_faults_may_change_the_bits(late, convicted):
    spec = make_spec(late=late, peers=1, spot=0, escalate=False)
    lies = entries(WORKERS, false=WORKERS)
    [(auditor, target)] = Case(spec, first_chain_state(spec)).seal(lies).peers
    case = Case(spec, first_chain_state(spec))
    case.examine([Subject(target, NOTHING)])
    assert referee(case) == [target]
    case.seal(lies)
    audit(case, auditor, target, lies[target].digest)
    referee(case)
    assert len(case.convictions) == convicted


def test_a_silent_peer_is_replaced_by_a_referee_and_not_convicted():
    case = sealed_case(peers=1, spot=0)
    [(auditor, target)] = case.draw.peers
    case.on_peer(auditor, None)
    assert not case.settled
    assert (referee(case), case.settled, reasons(case)) == ([target], True, {})


def test_a_false_accuser_is_convicted_and_its_target_is_not():
    case = sealed_case(peers=1, spot=0)
    [(auditor, target)] = case.draw.peers
    audit(case, auditor, target, NONSENSE)
    assert referee(case) == [target, target]
    assert reasons(case) == {auditor: "false_accusation"}
    assert not case.must_reseal


def test_an_accuser_whose_own_machine_agrees_with_it_is_not_convicted():
    case = sealed_case(peers=1, spot=0)
    [(auditor, target)] = case.draw.peers
    audit(case, auditor, target, NONSENSE)
    case.on_recomputed(*case.wanted(), truth(target), True)
    [second] = case.wanted()
    assert second.beside == auditor
    with pytest.raises(NotRepeatable):
        case.on_recomputed(second, NONSENSE, True)
    assert reasons(case) == {}


def test_only_the_drawn_auditor_may_accuse_and_only_once():
    case = sealed_case(peers=1, spot=0)
    [(auditor, target)] = case.draw.peers
    audit(case, (auditor + 1) % len(WORKERS), target, NONSENSE)
    audit(case, auditor, target, truth(target))
    audit(case, auditor, target, NONSENSE)
    assert (referee(case), reasons(case)) == ([], {})


def test_a_conviction_needs_a_second_referee():
    case = sealed_case(false=[4], peers=0, spot=10)
    for recheck in case.wanted():
        case.on_recomputed(recheck, truth(recheck.subject.worker), True)
        case.on_recomputed(recheck, truth(recheck.subject.worker), True)  # a repeated answer is not one
    assert case.wanted() == [Recheck(Subject(4, NOTHING), again=True)]
    assert reasons(case) == {}


def test_referees_who_differ_end_the_run_and_convict_nobody():
    case = sealed_case(peers=0, spot=1)
    case.on_recomputed(*case.wanted(), NONSENSE, True)
    with pytest.raises(NotRepeatable):
        case.on_recomputed(*case.wanted(), hash_of(b"other nonsense"), True)
    assert reasons(case) == {}


@pytest.mark.parametrize(("escalate", "convicted"), [(True, 10), (False, 1)])
def test_with_escalation_one_false_input_brings_down_all(escalate, convicted):
    case = sealed_case(false=WORKERS, peers=0, spot=1, escalate=escalate)
    referee(case)
    assert len(case.convictions) == len(case.barred) == convicted
    assert case.must_reseal


def test_escalation_convicts_a_peer_who_covered_up():
    case = sealed_case(false=[2, 5], peers=10, spot=0)
    for auditor, target in case.draw.peers:
        audit(case, auditor, target, case.entries[2].digest if target == 2 else truth(target))
    referee(case)
    [accomplice] = [auditor for auditor, target in case.draw.peers if target == 2]
    assert reasons(case) == {2: "false_input", 5: "false_input", accomplice: "cover_up"}


def test_without_expulsion_a_conviction_is_recorded_and_changes_nothing_else():
    case = sealed_case(false=WORKERS, peers=0, spot=1, expel=False)
    referee(case)
    record = record_of(case)
    assert (len(record.convictions), len(record.entries), record.escalated) == (1, 10, False)
    assert case.barred == set()


def test_convictions_survive_a_new_seal_with_the_seal_that_they_are_about():
    case = sealed_case(false=[4], peers=0, spot=10)
    first = list(case.entries)
    lie = Statement("slice", 7, 1, case.chain_state.basis, 0, contents_of(first), NONSENSE)
    case.on_false_slice(Signed(lie, SIGNATURE), truth(0))
    referee(case)
    case.seal(entry for entry in first if entry.worker not in case.barred)
    assert referee(case) == []  # what referees got is remembered too
    record = record_of(case)
    assert [(c.worker, c.seal) for c in record.convictions] == [(4, []), (7, first)]
    assert record.left_out == [4, 7]


def test_a_malformed_input_is_absence_unless_it_truly_overflows_and_no_seal_is_possible():
    case = sealed_case(malformed=[Subject(11, NOTHING)], workers=12, peers=0, spot=0)
    assert (referee(case), case.settled, reasons(case)) == ([11], True, {})
    case.check_divergence(range(12))
    case = sealed_case(malformed=[Subject(11, NOTHING)], workers=12, peers=0, spot=0)
    case.on_recomputed(*case.wanted(), NONSENSE, False)
    case.check_divergence([9, 10, 11])
    with pytest.raises(Diverged, match="worker 11"):
        case.check_divergence([8, 9, 10, 11])
