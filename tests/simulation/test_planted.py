"""Each checker must notice a bug that is planted against its promise."""

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import twins_in
from tests.simulation.faults import Fault
from tests.simulation.promises import Breach, Live
from tests.simulation.scenario import (
    GUESSING_SEEDS,
    MOVING_SEEDS,
    TRAILING_SEEDS,
    OddTiming,
    Scenario,
    make_scenario,
)
from tests.simulation.test_seeds import ALL_SEEDS
from tests.simulation.workers import Liar, Workers
from tests.simulation.world import simulate
from turncoat.exchange.balance import Miscomputed
from turncoat.host.aggregation import guess, runner
from turncoat.host.aggregation.guess import Guess
from turncoat.host.aggregation.runner import Runner
from turncoat.host.requests.early import EarlyRequests
from turncoat.protocol import input_deadline, leader
from turncoat.protocol.agent import Agent
from turncoat.protocol.audit import Case
from turncoat.protocol.entries import EntryTable
from turncoat.protocol.host import Host
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.input_deadline import InputDeadline
from turncoat.protocol.leader import Leader
from turncoat.protocol.leader_seal import LeaderSeal
from turncoat.protocol.membership import Membership
from turncoat.protocol.messages import Committed, Found
from turncoat.protocol.ports import Setting
from turncoat.protocol.record import Conviction
from turncoat.protocol.round import Round
from turncoat.protocol.seal_relay import SealRelay
from turncoat.spec.schema import Spec

BUGS = []
TRAILING, GUESSING = TRAILING_SEEDS[0], GUESSING_SEEDS[0]


def against(promise, likely_seed=0):
    """Any of CI's seeds may catch the bug. Trying a likely one first only saves time."""

    def register(plant):
        BUGS.append(pytest.param(promise, plant, likely_seed, id=f"{promise}-{plant.__name__}"))
        return plant

    return register


def ignore(*args):
    pass


def after(patch, cls, name, extra):
    original = getattr(cls, name)

    def method(self, *args):
        original(self, *args)
        extra(self, *args)

    patch(cls, name, method)


@against("Durable")
def one_keeper_is_enough(patch):
    patch(LeaderSeal, "majority", lambda self: dict(self._acks))


@against("Durable")
def a_refusal_counts_as_stored(patch):
    original = HostSeal.on_stored
    patch(
        HostSeal,
        "on_stored",
        lambda self, keeper, incarnation, reason: original(self, keeper, incarnation or 1),
    )


@against("Durable", 3)
def incarnations_are_not_compared(patch):
    patch("tests.simulation.ledger.Ledger.still_incarnate", lambda self, acks: True)


@against("Recomputable", 1570)
def an_input_that_missed_the_preview_is_sealed(patch):
    after(patch, InputDeadline, "on_arrived", lambda self, *_: self._late.clear())


@against("Recomputable", 56)
def a_crafted_input_outlives_its_preview(patch):
    after(patch, Round, "on_preview", lambda self, *_: self.shown_to.clear())


@against("Ordered")
def a_proposal_is_applied_before_its_commit(patch):
    after(patch, Host, "on_propose", lambda self, _: self.host_seal and self._adopt(self.host_seal.proposed))


@against("Ordered")
def a_step_is_applied_again_when_etcd_shows_it(patch):
    def apply_again(self, committed):
        if self.version and self.version.record_hash == committed.record_hash:
            self._ports.adopt(self.version)

    after(patch, Host, "on_committed", apply_again)


@against("Ordered")
def an_unknown_outcome_counts_as_a_commit(patch):
    original = Leader.on_commit
    patch(Leader, "on_commit", lambda self, ticket, committed: original(self, ticket, committed is not False))


@against("Fair")
def an_accusation_is_believed(patch):
    def believe(self, auditor, signed):
        if signed and signed.statement.result != self.entries.entry_of(signed.statement.subject).digest:
            accused = self._commitment(signed.statement.subject)
            self._convict(Conviction("false_input", accused, signed.statement.result))

    after(patch, Case, "on_peer", believe)


@against("Fair")
def one_referee_is_enough(patch):
    after(
        patch,
        Case,
        "on_recomputed",
        lambda self, recheck, digest, _: self._truths[recheck.subject].append(digest),
    )


@against("Fair", 273)
def a_new_leader_forgets_convictions(patch):
    patch(Case, "restore", ignore)


@against("Recomputable", 171)
def a_silent_peer_passes_its_target(patch):
    original = Case.on_peer
    patch(
        Case, "on_peer", lambda self, w, signed: original(self, w, signed) if signed else self._peers.pop(w)
    )


@against("Recomputable")
def a_false_input_stays_in_the_seal(patch):
    patch(Case, "must_reseal", False)


@against("Recomputable")
def half_the_workers_are_a_quorum(patch):
    for module in input_deadline, leader:
        patch(module, "quorum", lambda workers: workers // 2)


@against("Recomputable")
def waiting_ends_at_the_deadline(patch):
    def hurry(self, spec, *_):
        self._spec = replace(spec, exchange=replace(spec.exchange, late="drop"))

    after(patch, InputDeadline, "__init__", hurry)


@against("Live")
def a_dead_leader_is_never_replaced(patch):
    original = Agent._should_take_over
    patch(Agent, "_should_take_over", lambda self, lead, now: not lead.epoch and original(self, lead, now))


@against("Live", 38)
def a_lost_message_goes_unnoticed(patch):
    after(patch, Agent, "on_link", lambda self, *_: setattr(self, "_broken", None))


@against("Live")
def a_stall_is_not_reported(patch):
    patch(Leader, "_patience_for_status_s", lambda self: float("inf"))


@against("Live", 5_000_124)
def an_overdue_proposal_is_awaited_for_ever(patch):
    original = Host.on_lead
    patch(Host, "on_lead", lambda self, lead, overdue: original(self, lead, 0))


@against("Durable", 9_000_009)
def a_proposal_counts_as_stored_with_the_one_under_it(patch):
    def pass_on(self, *_):
        for proposal in self._proposals:
            proposal._acks |= self._proposals[0]._acks

    after(patch, Leader, "_on_stored", pass_on)


@against("Ordered", TRAILING)
def a_commit_vouches_for_the_proposals_above_it(patch):
    def adopt_all(self, committed):
        while (
            self.version
            and self.version.record_hash == committed.record_hash
            and (round_ := self._round_on(self.step + 1))
            and round_.version.record_hash
        ):
            self._adopt(self._rounds[1].version)

    original = Agent.on_message

    def on_message(self, machine, message):
        original(self, machine, message)
        if isinstance(message, Committed):
            adopt_all(self.host, message)

    patch(Agent, "on_message", on_message)


@against("Fair", TRAILING)
def a_conviction_on_top_of_a_proposal_is_made_known(patch):
    def tell(self, case):
        if self._proposals and case.convictions.keys() - case.shared:
            case.shared = set(case.convictions)
            self._tell_members(Found(case.step, list(case.convictions.values()), []))

    after(patch, Leader, "_audit", tell)


@against("Live", TRAILING)
def a_keeper_is_given_steps_out_of_turn(patch):
    patch(HostSeal, "owes", lambda self, keeper: False)


@against("Live")
def entries_are_not_passed_on(patch):
    original = SealRelay.on_entries
    patch(SealRelay, "on_entries", lambda self, entries: original(self, replace(entries, onward=[])))


@against("Live")
def a_referee_is_asked_before_the_seal_has_its_entries(patch):
    patch(SealRelay, "on_recompute", lambda self, recompute: self._host.on_recompute(recompute))


@against("Live")
def a_report_waits_for_a_silent_worker(patch):
    original = Round.is_due
    patch(Round, "is_due", lambda self, ports, attendance, s: original(self, ports, attendance, 1e9 * s))


@against("Recomputable")
def peers_are_asked_before_the_last_step_is_judged(patch):
    after(patch, HostSeal, "__init__", lambda self, *_: self._is_checked or self._start_audits())


@against("Recomputable", 6_000_242)
def a_preview_outlives_a_conviction_that_it_did_not_know(patch):
    patch(LeaderSeal, "ends_attempt", False)


@against("Recomputable", 321)
def an_early_seal_is_judged_without_the_last_convictions(patch):
    patch(Case, "rest_on", ignore)


@against("Recomputable")
def a_seal_lacks_what_it_adds_to_its_preview(patch):
    original = SealRelay.on_seal
    patch(SealRelay, "on_seal", lambda self, seal: original(self, replace(seal, added=[])))


@against("Recomputable", 6_000_004)
def a_wrong_guess_of_the_preview_is_trusted(patch):
    def is_shown(self, chain_state, preview, original=Guess.is_shown):
        common = sorted(set(self.shown).intersection(preview.workers))
        return original(self, chain_state, preview.of(preview.ticket, preview.step, common))

    patch(Guess, "is_shown", is_shown)


def judge_another_seal(patch, entries_of):
    def is_right(self, chain_state, seal, original=Guess.is_right):
        return original(
            self, chain_state, replace(seal, entries=EntryTable.of(entries_of(self, seal.entries)))
        )

    patch(Guess, "is_right", is_right)


@against("Recomputable", 6_000_044)
def a_guess_that_lacks_a_sealed_input_is_trusted(patch):
    judge_another_seal(patch, lambda self, entries: [e for e in entries if e.worker in self._workers])


@against("Recomputable", 6_000_004)
def held_workers_are_trusted_to_sign_the_labs_vectors(patch):
    def as_crafted(self, entries):
        crafted = {w: self.crafted[0][i].digest for w, i in self.copies.items()} if self.crafted else {}
        return [replace(each, digest=crafted.get(each.worker, each.digest)) for each in entries]

    judge_another_seal(patch, as_crafted)


@against("Recomputable", 6_000_140)
def a_guess_of_the_twins_is_trusted(patch):
    def is_right(self, chain_state, seal, original=Guess.is_right):
        self.twins = twins_in(seal.entries)
        return original(self, chain_state, seal)

    patch(Guess, "is_right", is_right)


@against("Recomputable", 6_000_032)
def a_guess_outlives_a_conviction(patch):
    after(patch, Guess, "__init__", lambda self, *_: setattr(self, "_heeds_convictions", False))


@against("Recomputable", 6_000_248)
def a_late_draft_is_forgotten(patch):
    after(patch, Runner, "_start", lambda self, guess, *_: setattr(guess, "undrafted", ()))


@against("Recomputable", 6_500_059)
def inputs_that_were_asked_on_a_wrong_guess_are_taken_over(patch):
    def ask_early(self, version, *more, original=Workers.ask_early):
        if self._early and self._early.basis != version.chain_state.basis:
            self.drop_early()
        original(self, version, *more)

    def drop(self, guess, original=Runner._drop):
        early, self._intake._early = self._intake._early, None
        original(self, guess)
        self._intake._early = early

    patch(Workers, "ask_early", ask_early)
    patch(Runner, "_drop", drop)
    patch(
        EarlyRequests,
        "take",
        lambda self, basis, momenta, take=EarlyRequests.take: take(self, self.basis, momenta),
    )


@against("Live", 6_000_000)
def answers_that_were_kept_back_are_forgotten(patch):
    patch(EarlyRequests, "keep", ignore)


@against("Recomputable", 13)
def the_next_inputs_are_asked_on_the_state_before(patch):
    def version_after(self, built, shown, original=Guess.version_after):
        return original(self, built._replace(state=self.version.state), shown)

    patch(Guess, "version_after", version_after)


@against("Live", 6_000_051)
def a_guess_is_made_without_a_quorum(patch):
    patch(guess, "quorum", lambda workers: 0)


@against("Live", 6_000_001)
def a_host_guesses_only_if_it_has_workers_to_ask(patch):
    def on_asked(self, begin, version, original=Runner.on_asked):
        if any(begin.placement[worker] == self._machine for worker in self._present(begin, version)):
            original(self, begin, version)

    patch(Runner, "on_asked", on_asked)


@against("Live", 6_000_053)
def a_host_keeps_a_guess_only_if_it_has_crafted_by_the_preview(patch):
    original = Guess.is_shown
    patch(Guess, "is_shown", lambda self, *given: bool(self.crafted) and original(self, *given))
    patch(Live, "on_decided", ignore)  # so it is caught only if members really wait for each other


@against("Live", 6_000_004)
def a_guess_shares_its_frames_with_the_next_ticket(patch):
    patch(runner, "_key", lambda ticket, is_ahead=False: ticket._replace(number=ticket.number + is_ahead))


@against("Live", GUESSING)
def a_seals_work_ends_with_its_candidate(patch):
    after(patch, Runner, "on_asked", lambda self, *_: self._guess and [j.abandon() for j in self._unnoted])


@against("Ordered", MOVING_SEEDS[0])
def a_host_that_was_left_out_tells_its_workers_of_every_step(patch):
    patch(Membership, "_moved_at", lambda *_: {})


def breaches(seed):
    try:
        simulate(make_scenario(seed))
    except Breach as breach:
        return breach.promise
    except (AssertionError, KeyError, Miscomputed):  # a planted bug may also crash a host
        pass
    return None


@pytest.mark.parametrize(("promise", "plant", "likely_seed"), BUGS)
def test_a_planted_bug_fails_its_checker(promise, plant, likely_seed, monkeypatch):
    plant(monkeypatch.setattr)
    seed = next((seed for seed in [likely_seed, *ALL_SEEDS] if breaches(seed) == promise), None)
    assert seed is not None
    monkeypatch.undo()
    simulate(make_scenario(seed))


@pytest.mark.parametrize("seed", range(3))
def test_awaiting_an_overdue_proposal_for_ever_fails_the_checker_of_live(seed, monkeypatch):
    """A host is put out unawares, and is needed again one step later."""
    spec = Spec(workers=8, steps=103, seed=seed)
    faults, liars = [Fault("pause_host", 100, "Seal", 0, 1.5, 3)], {0: Liar(("silent",), 101, 1.0)}
    setting, timing = Setting(spec, 8, [1] * 4, [0, 1, 2]), OddTiming(away_s=60.0)
    scenario = Scenario(seed, setting, timing, liars, faults, timing.tick_s, 0.04, 0.001, 0.003)
    simulate(scenario)
    an_overdue_proposal_is_awaited_for_ever(monkeypatch.setattr)
    with pytest.raises(Breach, match="Live"):
        simulate(scenario)
