"""Gets back the momenta that a host lacks.

A momentum that some host has is fetched, unless its link is slow. Any other is replayed from an older copy,
where the hosts keep the models since if that can be. Otherwise the full replay falls to the worker's home
machine, or to the next one that answers. So however many hosts share out the workers of a lost machine, only
one fetches the models that their replay needs.

A replay that fails goes to the next machine, and so does a momentum that its holder lists and does not send.
A replay that fails in the code wherever it runs ends the run. If replays or fetches keep failing otherwise
while the run stands still, the host that waits for them steps out.
"""

import contextlib
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, compress

from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.catching_up.admissions import last_admissions
from turncoat.host.catching_up.quick_replay import QuickReplay
from turncoat.host.copies.left_momenta import LeftMomenta
from turncoat.host.copies.momentum_copies import Holders, Rebuild, ReplayFailure
from turncoat.host.health.gauges import RecoveryWork
from turncoat.host.health.troubles import RECOVER, Troubles
from turncoat.host.requests.inputs import Inputs
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import History
from turncoat.protocol.messages import Begin
from turncoat.protocol.record import ChainState, kept_from, last_momentum_checkpoint
from turncoat.protocol.statements import NOTHING
from turncoat.spec.schema import Spec
from turncoat.system.milestones import reached
from turncoat.worker.hooks import Sent

RETRY_S = 1.0
FETCHES_AT_ONCE = 4
FETCH_TRIES = 2  # after which a copy counts as missing, though it is still asked for
FAILURES, FAILING_MACHINES = 4, 2  # in the code, of one momentum's replay, before the run fails
GIVE_UP_S = 60.0  # from the first of as many other failures, with no commit since
SLOW_LINK_BYTES = 16 << 20  # of a machine's momenta; more are replayed sooner than sent over a slow link
AWAY_S = 2.5  # a machine that returns sooner was probably only paused, and has its momenta
AWAIT_S_PER_STEP = 0.05  # for a silent host that may have a copy, for each step that a replay without takes


def _not_sent_by(machines: Collection[int]) -> str:
    return f"machines {sorted(machines)} do not send it"


class Recovery:
    def __init__(
        self,
        spec: Spec,
        input_bytes: int,
        machine: int,
        homes: Sequence[int],
        inputs: Inputs,
        inbox: Inbox,
        make_holders: Callable[[], Holders],
        fail: Callable[[str], None],
        scale: float = 1.0,
        troubles: Troubles | None = None,
        left: LeftMomenta | None = None,
        quick: QuickReplay | None = None,
        work: RecoveryWork | None = None,
        *,
        leave: Callable[[str], None] = lambda reason: None,
        history: History | None = None,
    ) -> None:
        """`homes` has each worker's machine while all are well."""
        self._quick, self._work, self._leave = quick, work or RecoveryWork(), leave
        self._spec, self._machine, self.homes, self._history = spec, machine, homes, history
        self._inputs, self._inbox, self._make_holders = inputs, inbox, make_holders
        self._fail, self._scale, self._troubles, self._left = fail, scale, troubles, left
        self.shuns_slow_links = input_bytes * len(homes) > SLOW_LINK_BYTES * len(set(homes))
        self._away_since: dict[int, float] = {}  # by machine. Only the last member keeps it
        self._latest: ChainState | None = None
        self._lacked_at: dict[int, float] = {}  # since when no copy of a worker's momentum has been found
        self._failures: dict[bytes, list[tuple[int, ReplayFailure]]] = {}  # by digest, each with its machine
        self._failed_at: dict[bytes, list[float]] = {}  # likewise, for those since the last commit
        self._unsent: dict[bytes, Counter[int]] = {}  # likewise, how often each holder has failed to send it

    def start(self, chain_state: ChainState, workers: Collection[int], then: Callable[[], None]) -> None:
        """`then` is called once some of their momenta are here, or after a failure."""
        start_thread("recover", self._recover, chain_state, workers, then)

    def lacking(self, chain_state: ChainState, workers: Collection[int]) -> list[int]:
        """Those whose momentum is not here."""
        momenta = chain_state.momenta
        return [w for w in workers if momenta[w] != NOTHING and self._inputs.find(w, momenta[w]) is None]

    def on_committed(self, chain_state: ChainState, begin: Begin) -> None:
        """Have the momenta of a machine that stays away replayed, before it returns or its workers move."""
        self._latest, self._failed_at = chain_state, {}
        if self._left:
            start_thread("let-go", self._left.let_go)  # freeing gigabytes takes a while
            self._left = None
        members, now = [member.machine for member in begin.members], time.monotonic()
        away = begin.workers_on.keys() - members if members[-1] == self._machine else set()
        self._away_since = {machine: self._away_since.get(machine, now) for machine in away}
        if due := {machine for machine, since in self._away_since.items() if now - since > AWAY_S}:
            self._away_since.update(dict.fromkeys(due, math.inf))
            workers = {worker for machine in due for worker in begin.workers_on[machine]}
            wanted = {w: chain_state.momenta[w] for w in workers - chain_state.expelled(self._spec)}
            start_thread("anticipate", self._anticipate, chain_state.step, wanted)

    def _anticipate(self, step: int, wanted: Mapping[int, bytes]) -> None:
        with contextlib.closing(self._make_holders()) as holders:
            self._make_available(holders, step, {w: d for w, d in wanted.items() if d != NOTHING}, False)

    def _recover(self, chain_state: ChainState, workers: Collection[int], then: Callable[[], None]) -> None:
        wanted = {w: chain_state.momenta[w] for w in workers}
        found = left.take(chain_state.step, wanted) if (left := self._left) else []
        if found := found or self._dated(chain_state.step, self._obtain_current(chain_state.step, wanted)):
            reached("the host has lost momenta back")
        self._tell_trouble(self._current(chain_state.step, wanted).values())
        for sent_step, sent in found:
            self._inbox.post(self._inputs.add, sent_step, sent)
        self._inbox.post(then)

    def _obtain_current(self, step: int, wanted: Mapping[int, bytes]) -> list[tuple[int, Sent]]:
        found = []
        if (quick := self._quick) and not quick.sources.keys().isdisjoint(wanted):
            found = quick.take_over(step, wanted, self._inbox.ask(quick.at_hand, wanted.values()))
        rest = wanted.keys() - {sent.worker for _, sent in found}
        return found + self.obtain(step, {w: wanted[w] for w in rest}, is_past=False) if rest else found

    def _dated(self, step: int, found: list[tuple[int, Sent]]) -> list[tuple[int, Sent]]:
        """A copy from before the last momentum checkpoint may have the bytes of a later input."""
        checkpoint = last_momentum_checkpoint(self._spec, step + 1)
        if self._history and (old := [sent.worker for sent_step, sent in found if sent_step <= checkpoint]):
            with contextlib.suppress(Unavailable):
                later = last_admissions(self._history, old, kept_from(step, checkpoint), step)
                return [(later[sent.worker].step if sent.worker in later else at, sent) for at, sent in found]
        return found

    def _tell_trouble(self, digests: Collection[bytes]) -> None:
        failures = [each for digest in digests for each in self._failures.get(digest, ())[-1:]]
        if self._troubles and failures:
            machine, failure = failures[0]
            self._troubles.on_failure(RECOVER, f"its replay failed on machine {machine}: {failure.reason}")
        elif self._troubles and (unsent := next(filter(None, map(self._unsent.get, digests)), None)):
            self._troubles.on_failure(RECOVER, _not_sent_by(unsent))
        elif self._troubles:
            self._troubles.on_over(RECOVER)

    def obtain(self, step: int, wanted: Mapping[int, bytes], is_past: bool = True) -> list[tuple[int, Sent]]:
        """Some of these momenta after a step, each with the step that admitted it. Blocks.

        Unless they are wanted from the past, one is given up when its worker has a newer.
        """
        with contextlib.closing(self._make_holders()) as holders:
            # All wait for a replay: attackers' momenta are often at hand, and must not come back alone.
            self._make_available(holders, step, wanted, is_past)
            senders = defaultdict(list)
            for worker, digest in (wanted if is_past else self._current(step, wanted)).items():
                senders[digest].append(worker)
            with ThreadPoolExecutor(FETCHES_AT_ONCE) as pool:
                fetch = partial(self._fetch, holders, is_past)
                found = [*chain(*pool.map(fetch, senders, senders.values()))]
        if not found:
            time.sleep(RETRY_S)
        # The copy may be of the same bytes that somebody sent later, and must not pass for a later input.
        return [(min(sent_step, step), sent) for sent_step, sent in found]

    def _fetch(
        self, holders: Holders, is_past: bool, digest: bytes, workers: Collection[int]
    ) -> list[tuple[int, Sent]]:
        self._work.note()
        if not (fetched := holders.fetch(digest)):
            if machines := {machine for _, machine in holders.copies.get(digest, ())}:
                self._unsent[digest] = self._unsent.get(digest, Counter()) + Counter(machines)
                if not is_past and machines.issuperset(holders.answered):  # so no replay can help
                    self._on_setback(digest, f"a lost momentum cannot be fetched: {_not_sent_by(machines)}")
            return []
        self._unsent.pop(digest, None)
        self._failures.pop(digest, None)
        self._failed_at = {}
        for worker in workers:
            self._lacked_at.pop(worker, None)
        return [(fetched[0].sent_step, self._inputs.take(worker, digest, fetched[1])) for worker in workers]

    def _current(self, step: int, wanted: Mapping[int, bytes]) -> Mapping[int, bytes]:
        if (latest := self._latest) is None or latest.step <= step:
            return wanted
        return {worker: digest for worker, digest in wanted.items() if latest.momenta[worker] == digest}

    def _make_available(
        self, holders: Holders, step: int, wanted: Mapping[int, bytes], is_past: bool
    ) -> None:
        """Waits until each replayer has some. A machine that has them all may also return meanwhile."""

        def lost() -> dict[int, bytes]:
            holders.look()
            current = wanted if is_past else self._current(step, wanted)
            return {
                worker: digest for worker, digest in current.items() if not self._is_held(holders, digest)
            }

        def has_none_yet(machine: int) -> bool:
            if not (answer := holders.call(machine, Rebuild(step, orders[machine]))):
                return False
            for digest, failure in answer[0].failures.items():
                self._failures.setdefault(digest, []).append((machine, failure))
                if not is_past:
                    self._on_failure(step, digest, failure)
            return len(answer[0].rebuilding) == len(orders[machine])

        if (missing := lost()) and self._quick and not is_past:
            self._quick.replay(holders, step, missing)
            missing = lost()
        orders = self._orders(holders, step, missing)
        while orders:
            with ThreadPoolExecutor(len(orders)) as pool:
                awaited = list(compress(orders, pool.map(has_none_yet, orders)))
            lacking = lost().keys()
            orders = {machine: orders[machine] for machine in awaited if lacking & orders[machine].keys()}

    def _is_held(self, holders: Holders, digest: bytes) -> bool:
        unsent = self._unsent.get(digest, Counter())
        return any(unsent[machine] < FETCH_TRIES for _, machine in holders.copies.get(digest, ()))

    def _on_failure(self, step: int, digest: bytes, failure: ReplayFailure) -> None:
        reason = f"a lost momentum cannot be replayed up to step {step}: {failure.reason}"
        if failure.awaits_keepers:
            self._failed_at.pop(digest, None)
        elif self._is_hopeless(digest):
            self._inbox.post(self._fail, reason)
        else:
            self._on_setback(digest, reason)

    def _on_setback(self, digest: bytes, reason: str) -> None:
        (times := self._failed_at.setdefault(digest, [])).append(time.monotonic())
        if len(times) >= FAILURES and times[-1] - times[0] >= GIVE_UP_S:
            self._inbox.post(self._leave, reason)

    def _is_hopeless(self, digest: bytes) -> bool:
        """Whether its latest replays have all failed in the code, and not only on one machine."""
        latest = self._failures.get(digest, [])[-FAILURES:]
        machines = [machine for machine, failure in latest if failure.is_in_code]
        least_machines = min(FAILING_MACHINES, len(set(self.homes)))
        return len(machines) == FAILURES and len(set(machines)) >= least_machines

    def _orders(self, holders: Holders, step: int, lost: Mapping[int, bytes]) -> dict[int, dict[int, bytes]]:
        """Which machine is to replay which momenta."""
        copies = (copy for found in holders.copies.values() for copy, _ in found if copy.worker >= 0)
        copied = {self.homes[copy.worker] for copy in copies}  # machines whose holder answers
        orders: dict[int, dict[int, bytes]] = defaultdict(dict)
        for worker, digest in lost.items():
            home = self.homes[worker]
            if digest in holders.rebuilding:
                orders[holders.rebuilding[digest]][worker] = digest
            elif home in copied or not self._may_yet_find_copy(holders, step, worker):
                failed = [machine for machine, _ in self._failures.get(digest, ())]
                holding = {machine for _, machine in holders.copies.get(digest, ())}  # and not sending
                *_, replayer = min((m in holding, failed.count(m), m < home, m) for m in holders.answered)
                orders[replayer][worker] = digest
        return orders

    def _may_yet_find_copy(self, holders: Holders, step: int, worker: int) -> bool:
        if not holders.answered:
            return True
        waited_s = time.monotonic() - self._lacked_at.setdefault(worker, time.monotonic())
        is_worthwhile = waited_s < AWAIT_S_PER_STEP * self._scale * (
            step - last_momentum_checkpoint(self._spec, step)
        )
        return is_worthwhile and not set(self.homes).issubset(holders.answered)
