"""Keeping this keeper's etcd member in the cluster, without ever letting a stale disk vote.

A keeper that starts cannot know whether its disk is current, so it waits with etcd stopped.

- If the others have a quorum, are this disk's cluster (see `identity`), have sound databases (see
  `comparing`) and can take its etcd, it removes its old member, wipes its folder, joins as a learner and
  is promoted once it has caught up. Each of these is safe to interrupt and to repeat.
- If not, the first keeper restarts them all (see `restart`). A report carries a ticket that is void
  once that etcd has run again, so a `Start` that arrives late does nothing.
- A keeper that saw its own voter die, and finds the same folder there, knows that its disk is
  current. It restarts in place, as often as needed, if the others have no quorum without it.
- One that is leaving, or has left, never joins (see `change`).
"""

import contextlib
import logging
import math
import os
import secrets
import threading
import time
from collections.abc import Callable
from pathlib import Path

from turncoat.ledger import known_keepers
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd, Member, get, put, version_is
from turncoat.ledger.keyspace import check_place, pack, replaced_error, replaced_key
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import SILENT_MEMBER, Disown, Report, Role, Start
from turncoat.ledger.quorum.alone import abandon_move, move_alone
from turncoat.ledger.quorum.change import is_remembered
from turncoat.ledger.quorum.comparing import Inspector
from turncoat.ledger.quorum.database import read_database
from turncoat.ledger.quorum.member import MemberProcess, keeper_named, member_name
from turncoat.ledger.quorum.plan import can_spare, displaced
from turncoat.ledger.quorum.restart import restart_all
from turncoat.ledger.quorum.wal import (
    DAMAGE_NAME,
    Disk,
    Stamp,
    commit_whole_log,
    raise_commit,
    raise_term,
    read_disk,
    release_space,
    stamp_of,
    usable,
)
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.system.files import write_atomically
from turncoat.system.room import require_disk

log = logging.getLogger(__name__)

TICK_S = 0.05
PROBE_S = 0.4
WATCH_EVERY_S = 1.0  # how often a voter checks that there is a quorum
SILENT_AFTER_S = 5.0  # a voter whose member has not answered for this long is not ready
IN_PLACE_AFTER_S = 1.5  # longer than the others take to elect a leader
GIVE_WAY_S = 3.0  # to another keeper's rejoin, so that the voters are not reduced twice
LEARNER_STUCK_S = 20.0
PATIENCE_S, MAX_PATIENCE_S = 5.0, 120.0  # with running members that find no quorum
MISSING_S = 10.0  # for the fifth keeper, before four go on without it
COMPARED_S = 10.0  # for so long a comparison of the others' databases holds
MAX_FAILED_STARTS = 3


class EtcdMembership:
    def __init__(
        self, cluster: Cluster, keeper: int, folder: Path, has_stores: Callable[[], bool], owner: DiskOwner
    ) -> None:
        self._cluster, self._keeper, self._folder, self._has_stores = cluster, keeper, folder, has_stores
        self._owner, self.inspector = owner, Inspector(cluster, keeper)
        self._memory = known_keepers.Memory(cluster, folder / known_keepers.OF_KEEPER)
        self._compared_at = -math.inf
        self._url = cluster.machines[keeper].peer_url
        self._etcd = Etcd(cluster, keeper)
        self._own_etcd = Etcd(cluster, keeper, only=True)
        self._keepers = Keepers(cluster, keeper)
        self._lock = threading.Lock()  # held while the process or its folder changes
        self.process = MemberProcess(cluster, keeper, folder)
        self.role: Role = "waiting"
        self.is_serving = False  # a voter that has answered a linearizable read
        self.has_voted = False  # at any time since this keeper started
        self.is_stopping = False
        self.reason = ""
        self._had_quorum = False  # at the last look
        self._since = self._patient_from = time.monotonic()  # of the role, and of waiting for a quorum
        self._answered_at = self._own_answered_at = -math.inf  # any member, and this keeper's
        self._needed = cluster.majority  # with fewer members running, there is no election to wait for
        self._patience_s = PATIENCE_S
        self._ticket = b""  # names the stopped disk
        self._disk: Disk | None = None
        self._damage = ""  # why the stopped disk counts as empty, if it is not
        self._stamp: Stamp = frozenset()  # of the files that `_disk` was read from
        self._witness: int | None = None  # an open descriptor of the folder in which our voter ran
        self._failed_starts, self._last_words = 0, ""
        self._ended_when_full = False
        self._join_limit_s = LEARNER_STUCK_S
        self._strangers: dict[str, float] = {}  # other keepers' learners, and when each was first seen
        self._wait()

    @property
    def is_silent(self) -> bool:
        return self.is_serving and time.monotonic() - self._own_answered_at > SILENT_AFTER_S

    def run(self, stop: threading.Event) -> None:
        while not stop.wait(TICK_S):
            try:
                self._tick()
            except (Unavailable, OSError) as error:
                self._explain(f"cannot join etcd yet: {error}")
                stop.wait(4 * TICK_S)

    def report(self) -> Report:
        with self._lock:
            waiting, silence = self.role == "waiting", SILENT_MEMBER * self.is_silent
            is_full = self._is_full()  # which is not to be damaged
            return Report(
                role=self.role,
                ticket=self._ticket,
                disk=self._disk if waiting else None,
                has_moved=bool(
                    waiting and self._disk and self.process.url_on(self._disk) not in ("", self._url)
                ),
                fails_to_start=self._failed_starts >= MAX_FAILED_STARTS and not is_full,
                is_full=is_full,
                lacks_room=self._ended_when_full and is_full,
                has_stores=waiting and (self._has_stores() or self._owner.has_served),
                replaced=self._replaced(),
                keepers=self._cluster.keepers,
                keeper_set=self._memory.kept,
                sees_quorum=time.monotonic() - self._answered_at < 2 * WATCH_EVERY_S,
                reason=f"etcd fails to start ({self._last_words}); see {self.process.log_path}"
                if self._failed_starts
                else "; ".join(filter(None, [self._damage, self.reason or silence, self.inspector.finding])),
            )

    def hold_place(self, timeout_s: float = PROBE_S, client: Etcd | None = None) -> None:
        """Shut out any machine that this one replaces. Raises `ClusterError` if the place is not its own."""
        self._owner.confirm(self._etcd, timeout_s)
        key, mine = replaced_key(self._keeper), self._cluster.machines[self._keeper].replaced
        place, *listed = (
            (client or self._etcd).read(get(key), *known_keepers.READS, timeout_s=timeout_s).found
        )
        known_keepers.learn(self._cluster, self._etcd, listed)
        entry = next(iter(place.entries), None)
        version, highest = entry.version if entry else 0, check_place(self._keeper, mine, entry)
        if highest < mine and not self._etcd.txn([version_is(key, version)], [put(key, pack(mine))]).has_won:
            raise Unavailable("another machine claims this keeper's place")

    def on_halt(self) -> None:
        with self._lock:
            self._forget_witness()
            self._note_exit()
            if self.role != "waiting":
                self._wait()

    def on_start(self, order: Start) -> None:
        with self._lock:
            if self.role != "waiting" or order.ticket != self._ticket:
                raise Unavailable("its etcd has run since that report")
            self._ticket = secrets.token_bytes(16)
            if order.peers:
                self._forget_witness()
                self.process.wipe()
                self._start("voter", order.peers, order.token)
            elif stamp_of(self.process.data_folder) != self._stamp:
                self._wait()  # the folder was changed under us
            elif order.moves and self._disk:
                log.info("etcd moves from %s to %s", self.process.url_on(self._disk), self._url)
                try:
                    move_alone(self._url, self._keeper, self._folder, self._disk)
                finally:
                    self._wait()  # the next plan finds it the only voter
            else:
                try:
                    if order.is_alone and self._disk:
                        commit_whole_log(self.process.data_folder, self._disk)
                    if order.commit and self._disk:
                        raise_commit(self.process.data_folder, self._disk, order.commit)
                    if order.term and self._disk:
                        raise_term(self.process.data_folder, self._disk, order.term)
                except Unavailable:
                    self._wait()  # it has rotted since the report
                    raise
                self._take_witness()
                self._start("voter", is_alone=order.is_alone)

    def on_disown(self, order: Disown) -> None:
        with self._lock:
            if self.role != "waiting":
                self._wait()
            if self._disk and self._disk.member == order.member:
                self._disk, self._ticket = None, secrets.token_bytes(16)  # also if the disk takes no write
                write_atomically(self.process.data_folder / DAMAGE_NAME, order.damage.encode())
                self._wait()

    def stop(self, grace_s: float, keeps_room: bool) -> None:
        """If it `keeps_room` for its log, it can start again on a disk that has filled meanwhile."""
        with self._lock:
            self.role, self._ticket, self._disk = "learner", b"", None  # no plan may count on this disk
            self.process.stop(grace_s)
            if self.process.has_run and not keeps_room:  # if it has not, the disk may be another's
                with contextlib.suppress(OSError, ValueError):
                    release_space(self.process.data_folder)

    def _tick(self) -> None:
        self.process.trim_log()
        self._memory.keep()
        with self._lock:
            self._note_exit()
            role, ticket = self.role, self._ticket
        if role == "waiting":
            time.sleep(min(self._failed_starts * TICK_S, WATCH_EVERY_S))
        if role == "voter" and self.is_serving and time.monotonic() - self._answered_at < WATCH_EVERY_S:
            return
        had_quorum, self._had_quorum = self._had_quorum, self._has_quorum()
        if self.has_voted and had_quorum != self._had_quorum:
            log.warning("etcd answers again" if self._had_quorum else "etcd has no quorum, or is too slow")
        if not self._had_quorum:
            self._without_quorum(role, ticket)
        elif role == "waiting":
            self._join(ticket)
        elif role == "learner":
            self._seek_promotion()
        else:
            self._watch()

    def _note_exit(self) -> None:
        if self.role != "waiting" and not self.process.is_running:
            self._last_words = self.process.last_words()
            log.warning("etcd has stopped; see %s", self.process.log_path)
            self._failed_starts += self.process.has_failed and not self.is_serving
            self._ended_when_full = self.process.has_failed and self._is_full()
            self._wait()

    def _has_quorum(self) -> bool:
        keepers = self._cluster.all_keepers
        reports = self._keepers.reports(keepers) if self.role == "waiting" else {}
        if len(reports) == len(keepers) and all(r.role == "waiting" for r in reports.values()):
            return False  # no need to wait for a timeout
        for client in (self._own_etcd, self._etcd) if self.is_serving else (self._etcd,):
            with contextlib.suppress(Unavailable):
                self.hold_place(PROBE_S * self._patience_s / PATIENCE_S, client)
                break
        else:
            return False
        if client is self._own_etcd:
            self._own_answered_at = time.monotonic()
        self._patient_from = self._answered_at = time.monotonic()
        self._patience_s, self._needed = PATIENCE_S, self._cluster.majority
        return True

    def _watch(self) -> None:
        if not self.is_serving:
            try:
                self._own_etcd.get(replaced_key(self._keeper), PROBE_S)
            except Unavailable:
                self._give_up_if_stuck()  # the others may have gone on without this member
                return
            with self._lock:
                if self.role == "voter":
                    self._take_witness()
                    self._own_answered_at = time.monotonic()
                    self.is_serving, self._failed_starts, self._join_limit_s = True, 0, LEARNER_STUCK_S
                    self.has_voted = True
                    log.info("etcd votes")
        self.reason = ""

    def _join(self, ticket: bytes) -> None:
        self.process.require_fit(self._etcd.cluster_version(), "the running cluster")
        if not self._may_join():
            time.sleep(PROBE_S)
            return
        if time.monotonic() - self._compared_at > COMPARED_S:
            self._require_sound_others()
        members = self._etcd.members()
        wanted = known_keepers.learn(self._cluster, self._etcd).wanted  # second, so that it knows them all
        mine = list(filter(self._is_mine, members))
        voting = {keeper_named(member.name) for member in members if not member.is_learner}
        if not voting >= set(wanted) - {self._keeper} and self._must_give_way(members, mine):
            return
        with self._lock:
            if ticket != self._ticket:
                return
            self._forget_witness()
        self._explain("rejoining etcd")
        for member in mine:
            self._etcd.remove(member)
        members = self._etcd.add_learner(self._url)  # refused while the old member exists
        peers = {m.name or m.id: m.peer_urls[0] for m in members if self._url not in m.peer_urls}
        with self._lock:
            if ticket == self._ticket:
                self._ticket, self._disk = secrets.token_bytes(16), None
                self.process.wipe()
                self._start("learner", peers | {member_name(self._keeper): self._url})

    def _may_join(self) -> bool:
        known = self._cluster.keeper_set
        if self._keeper in known.joining:  # one that stops would only leave a dead voter
            return not self.is_stopping and is_remembered(known, self._keepers.reports(known.keepers))
        return self._keeper in known.keepers

    def _is_mine(self, member: Member) -> bool:
        """Or nobody's: up to 0.4.0 a machine that was no keeper any more kept its vote."""
        others = {None, *self._cluster.all_keepers} - {self._keeper}
        return self._url in member.peer_urls or keeper_named(member.name) not in others

    def _require_sound_others(self) -> None:
        """A damaged member is stopped. If that ends the quorum, this keeper's disk can still start."""
        members = self._etcd.members()
        known_keepers.learn(self._cluster, self._etcd)
        voters = [member for member in members if not member.is_learner and not self._is_mine(member)]
        verdict = self.inspector.compare(voters, {})
        if verdict.dispute and self._disk:
            with contextlib.suppress(ValueError):
                verdict = self.inspector.compare(voters, read_database(self.process.data_folder).entries)
        if verdict.damaged and len(verdict.sound) + 1 >= min(self._cluster.majority, len(voters)):
            for member in filter(self._is_mine, members):
                if not self._disk or member.id != self._disk.member:  # then the sound ones must go on alone
                    self._etcd.remove(member)
            self._etcd.read_surely()  # a member writes down what is committed only with its next entry
            self.inspector.disown(voters, verdict)
        if verdict.problem or len(verdict.sound) <= len(voters) // 2:
            raise Unavailable(verdict.problem or "too few members answer to compare their databases")
        self._compared_at = time.monotonic()

    def _must_give_way(self, members: list[Member], mine: list[Member]) -> bool:
        """etcd allows one learner at a time. Another keeper's is removed if it seems abandoned."""
        now = time.monotonic()
        learners = [member for member in members if member.is_learner and member not in mine]
        self._strangers = {member.id: self._strangers.get(member.id, now) for member in learners}
        for member in learners:
            if now - self._strangers[member.id] > LEARNER_STUCK_S:
                self._etcd.remove(member)
        is_voter = any(not member.is_learner for member in mine)
        return bool(learners) or (is_voter and now - self._since < GIVE_WAY_S)

    def _seek_promotion(self) -> None:
        # A learner gets its name through the log, so by then it holds everything before its joining.
        mine = [member for member in self._etcd.members() if self._url in member.peer_urls and member.name]
        if not mine:
            self._give_up_if_stuck()
            return
        if mine[0].is_learner:
            try:
                self._etcd.promote(mine[0])
            except Unavailable:  # refused until it is in step with the leader
                self._give_up_if_stuck()
                return
            # Its own word could take 5.5 s: etcd serves no client until it has seen its name pass through
            # the log, and misses that if the name came in a snapshot. The list above may be old, this is not.
            self.has_voted = True
        with self._lock:
            if self.role == "learner":
                self.role, self._since = "voter", time.monotonic()

    def _give_up_if_stuck(self) -> None:
        with self._lock:
            if self.role != "waiting" and time.monotonic() - self._since > self._join_limit_s:
                self._join_limit_s *= 2  # the machine may only be slow
                self._wait()

    def _without_quorum(self, role: Role, ticket: bytes) -> None:
        with self._lock:
            is_due = time.monotonic() - self._since > IN_PLACE_AFTER_S
            if role == "waiting" and ticket == self._ticket and is_due and self._is_witnessed():
                log.info("etcd starts again on its own disk, as the others have no quorum without it")
                self._start("voter")
                return
        known_keepers.recall(self._cluster, self._folder)  # its node may have heard more
        keepers = self._cluster.all_keepers
        reports = self._keepers.reports(keepers)
        if known_keepers.hear(self._cluster, reports.values()):
            return
        if self._keeper in displaced(reports):  # or it would go on halting the others
            raise replaced_error(self._keeper)
        missing = [str(keeper) for keeper in keepers if keeper not in reports]
        running = sum(report.role != "waiting" for report in reports.values())
        if missing:
            self._explain(f"etcd has no quorum; waiting for keeper {', '.join(missing)}")
            if self._may_go_on_without(reports) and running <= len(keepers) // 2:
                if plan := restart_all(self._cluster, self._keepers, list(reports)):
                    log.info("%s", plan.reason or f"starting etcd on keepers {plan.start}")
                self._patient_from = time.monotonic()
        elif self._keeper == keepers[0]:
            is_overdue = time.monotonic() - max(self._patient_from, self._since) > self._patience_s
            is_stuck = (
                is_overdue
                and any(report.role != "voter" for report in reports.values())
                and not any(report.sees_quorum for report in reports.values())
            )
            if is_stuck:
                self._patience_s = min(2 * self._patience_s, MAX_PATIENCE_S)
            if (is_stuck or running < self._needed) and (
                plan := restart_all(self._cluster, self._keepers, keepers)
            ):
                self._explain(plan.reason or f"starting etcd on keepers {plan.start}")
                self._needed = min(len(plan.start) or self._needed, self._cluster.majority)
                self._patient_from = time.monotonic()
        else:
            self.reason = ""

    def _may_go_on_without(self, reports: dict[int, Report]) -> bool:
        known = self._cluster.keeper_set
        count, keepers = len(known.everyone), [reports[k] for k in known.keepers if k in reports]
        return (
            (can_spare(count - len(reports), count) or len(keepers) == len(known.keepers))
            and self._keeper == min(reports)
            and time.monotonic() - max(self._patient_from, self._since) > MISSING_S
            and (known.is_changing or all(each.disk or each.role == "voter" for each in keepers))
            and not any(each.sees_quorum for each in reports.values())
        )

    def _start(
        self, role: Role, peers: dict[str, str] | None = None, token: str = "", is_alone: bool = False
    ) -> None:
        self.process.start(peers, token, is_alone)
        self._damage, self._compared_at = "", -math.inf
        self.role, self._ticket, self._since = role, b"", time.monotonic()

    def _wait(self) -> None:
        self.process.stop()
        abandon_move(self.process.data_folder)
        self._stamp = stamp_of(self.process.data_folder)  # first, so that a change in between shows
        found = read_disk(self.process.data_folder)
        self._disk = usable(found, len(self._cluster.keepers))
        if found and not self._disk:
            self._damage = f"its etcd folder is damaged, and counts as empty: {found.damage}"
            log.warning("%s", self._damage)
        self.role, self.is_serving, self._since = "waiting", False, time.monotonic()
        self._ticket = secrets.token_bytes(16)

    def _replaced(self) -> dict[int, int]:
        keepers, listed = self._cluster.all_keepers, self._cluster.as_in_file()
        own = self._cluster.machines[self._keeper].replaced
        return {keeper: listed[keeper].replaced for keeper in keepers} | {self._keeper: own}

    def _is_full(self) -> bool:
        try:
            require_disk(self._folder, 0)
        except OSError:
            return True
        return False

    def _is_witnessed(self) -> bool:
        if self._witness is None or self._disk is None:
            return False
        return os.path.samestat(os.fstat(self._witness), (self.process.data_folder / "member/wal").stat())

    def _take_witness(self) -> None:
        self._forget_witness()
        self._witness = os.open(self.process.data_folder / "member/wal", os.O_RDONLY)

    def _forget_witness(self) -> None:
        if self._witness is not None:
            os.close(self._witness)
            self._witness = None

    def _explain(self, reason: str) -> None:
        if reason != self.reason:
            log.info("%s", reason)
        self.reason = reason
