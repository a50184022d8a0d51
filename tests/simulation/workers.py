"""The workers of one machine, honest or not, with the host's copies of their inputs and the lab's hold.

What a liar does depends only on the seed, the worker and the step, so a calm run meets the same lies.
"""

from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from tests.simulation.arithmetic import crafted_input, honest_input
from turncoat.host.requests.early import EarlyRequests
from turncoat.protocol.statements import NOTHING, Statement
from turncoat.spec.seeds import derive
from turncoat.worker.hooks import Sent

HUGE_NORM = 100.0
START_S = 0.3


class Liar(NamedTuple):
    habits: tuple[str, ...]
    from_step: int
    chance: float


@dataclass
class Request:
    claim: Statement
    truth: bytes
    then: object
    withdrawn: bool = False


class Inputs:
    """Keeps as little as `node.inputs` does, so that a momentum that is dropped too early is missed."""

    def __init__(self):
        self.digests = {}  # by worker, then by step

    def add(self, worker, step, digest):
        self.digests.setdefault(worker, {})[step] = digest

    def at(self, worker, step):
        digest = self.digests[worker][step]
        return Sent(worker, digest, 0.0, digest, None)

    def has(self, worker, digest):
        return digest in self.digests.get(worker, {}).values()

    def step_of(self, worker, digest):
        return min(
            (step for step, each in self.digests.get(worker, {}).items() if each == digest), default=None
        )

    def prune(self, chain_state):
        for worker, by_step in self.digests.items():
            for step, digest in list(by_step.items()):
                if step <= chain_state.step and digest != chain_state.momenta[worker]:
                    del by_step[step]


class Workers:
    """It is also the `Intake`. A draft is empty."""

    def __init__(self, world, node):
        self._world, self._node, self._habits = world, node, world.scenario.habits
        self._started_at, self._forked_at = {}, {}  # of each worker placed here, and of those to come
        self._asked = {}  # each worker's live request for an input
        self.held, self._early = {}, None
        self.patience_s = 0.0
        self.drafts, self._basis, self._on_drafts = {}, None, None

    def place(self, workers):
        soon = self._world.clock.now + START_S * self._world.random.random()
        started_at = self._forked_at | self._started_at
        self._started_at = {worker: started_at.get(worker, soon) for worker in sorted(workers)}

    def fork_ahead(self, workers):
        soon = self._world.clock.now + START_S * self._world.random.random()
        self._forked_at = {worker: self._forked_at.get(worker, soon) for worker in workers}

    def ask_inputs(self, version, momenta, patience_s):
        self.patience_s, chain_state = patience_s, version.chain_state
        if chain_state.basis != self._basis:
            self._basis, self.drafts = chain_state.basis, {}
        taken = early.take(chain_state.basis, momenta) if (early := self._early) else {}
        for tell in early.answers if taken else ():
            self._node.process.later(0, tell)
        self.drop_early()
        for worker, momentum in momenta.items():
            assert worker not in self._asked and worker not in self.held, "one request at most"
            assert momentum == NOTHING or self._node.inputs.has(worker, momentum)
            request = self._request(version, worker, momentum)
            claim = request.claim
            if worker in taken:
                self._asked[worker] = taken[worker]
                continue
            if "held" in self._habits(worker, claim.step):
                self.held[worker] = request
                if worker in self.drafts or not self._world.scenario.traits.has_drafts:
                    continue
                request = Request(claim, request.truth, partial(self._on_draft, worker))
            self._asked[worker] = request
            self.ask(request)
        return early.head_start_s(self._world.clock.now) if taken else 0.0

    def ask_early(self, version, workers, notebook):
        self._early = early = self._early or EarlyRequests(version.chain_state.basis, self._world.clock.now)
        assert early.basis == version.chain_state.basis
        for worker in workers:
            momentum = version.chain_state.momentum(self._world.spec, worker)
            is_free = worker not in self._asked and worker not in self.held
            if is_free and (momentum == NOTHING or self._node.inputs.has(worker, momentum)):
                request = early.add(worker, momentum, self._request(version, worker, momentum))
                request.then = partial(self._on_early_input, request)
                self.ask(request)

    def drop_early(self):
        early, self._early = self._early, None
        for request in early.requests.values() if early else ():
            request.withdrawn = True

    def _request(self, version, worker, momentum):
        chain_state = version.chain_state
        claim = Statement("input", worker, chain_state.step + 1, chain_state.basis, worker, momentum, NOTHING)
        return Request(claim, honest_input(version, worker, momentum), partial(self._on_input, worker))

    def _on_early_input(self, request, signed):
        worker = request.claim.signer
        if self._early and self._early.requests.get(worker) is request:
            self._early.keep(partial(request.then, signed), self._world.clock.now)
        elif not request.withdrawn:
            self._on_input(worker, signed)

    def cancel_inputs(self, workers):
        for worker in workers:
            self.held.pop(worker, None)
            self._withdraw(worker)
        if self._on_drafts:
            self._node.process.later(0, lambda: self.after_drafts(self._on_drafts))

    def drafting(self):
        return self.held.keys() & self._asked.keys()

    def after_drafts(self, call):
        self._on_drafts = call
        if call and not self.drafting():
            self._on_drafts = None
            call()

    def release(self, crafted, seen):
        held, self.held, vectors = self.held, {}, [each.data for each in crafted]
        for worker, request in held.items():
            self._withdraw(worker)
            self._asked[worker] = request
            digest = crafted_input(vectors, worker, self._habits(worker, request.claim.step))
            is_unseen = self._world.scenario.traits.has_drafts and worker not in seen.workers
            self.ask(request, derive(digest, "without its draft") if is_unseen else digest)

    def _withdraw(self, worker):
        if request := self._asked.pop(worker, None):
            request.withdrawn = True

    def _on_draft(self, worker, signed):
        del self._asked[worker]
        if signed:
            self.drafts[worker] = b""
        self.after_drafts(self._on_drafts)

    def ask(self, request, crafted=None):
        claim, random = request.claim, self._world.random
        habits = self._habits(claim.signer, claim.step)
        if "silent" in habits:
            return
        wait_s = max(0.0, self._started_at[claim.signer] - self._world.clock.now)
        if "slow" in habits:
            wait_s += self.patience_s * random.uniform(0.6, 3 if claim.signer in self.held else 1.2)
            if claim.kind == "input":
                self._world.live.on_slow_input(wait_s)
        size = 0 if "hasty" in habits else 0.1 if claim.kind == "slice" else 1
        self._node.process.later(wait_s + self._node.work_s(size), self._answer, request, habits, crafted)

    def _answer(self, request, habits, crafted):
        claim = request.claim
        if request.withdrawn:
            return
        if self._world.stopped_workers[claim.signer]:
            self._node.process.later(0.1, self._answer, request, habits, crafted)
        elif ("malformed" if claim.kind == "input" else "garbled") in habits:
            request.then(None)
        else:
            result = crafted or _result(claim, request.truth, habits)
            request.then(self._world.sign(replace(claim, result=result), request.truth))

    def _on_input(self, worker, signed):
        step = self._asked.pop(worker).claim.step
        if signed:
            self._node.inputs.add(worker, step, signed.statement.result)
        norm = HUGE_NORM if "huge" in self._habits(worker, step) else 1.0
        self._node.agent.host.on_input(worker, signed, norm)
        if signed:
            self._node.runner.on_input(worker)


def _result(claim, truth, habits):
    lies = {"input": {"false_input", "huge"}, "audit": {"false_accuser"}, "slice": {"bad_owner"}}[claim.kind]
    if habits & lies:
        return derive(truth, "lie", claim.signer)
    return claim.result if claim.kind == "audit" and "cover_up" in habits else truth
