"""Holding the databases of etcd's running members against their checksums, and against each other.

etcd sends a joining member the leader's database unseen, so a keeper does this before it gives up its
own, and from time to time. Comparing finds what no checksum covers: a lost key, a version, a
value of 0.4.0 or before.
"""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import UNUSED_KEY, Etcd, Member, get
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import Disown
from turncoat.ledger.quorum.database import Stored, damage_of
from turncoat.ledger.quorum.member import keeper_named

COMPARE_EVERY_S = 60.0
COMPARE_SHARE, MAX_COMPARE_S = 0.005, 15.0  # a large database is compared more seldom
DISOWN_S = 10.0

Entries = Mapping[bytes, Stored]


class Verdict(NamedTuple):
    sound: list[int]  # keepers
    damaged: dict[int, str]  # and what is wrong with each
    dispute: str = ""  # a difference that no majority settles

    @property
    def problem(self) -> str:
        damages = (f"the etcd of keeper {keeper} is damaged: {how}" for keeper, how in self.damaged.items())
        return next(damages, self.dispute)


def judge(copies: Mapping[int, Entries], own: Entries) -> Verdict:
    """The `copies` are of one revision. `own` is a stopped disk's: it may be older, so it can only agree."""
    damaged = {
        keeper: damage
        for keeper, entries in copies.items()
        if (damage := next(filter(None, map(damage_of, entries.values())), ""))
    }
    voters, dispute = {keeper: each for keeper, each in copies.items() if keeper not in damaged}, ""
    for key in sorted({key for entries in voters.values() for key in entries}):
        held = {keeper: entries.get(key) for keeper, entries in voters.items()}
        if len(votes := Counter(held.values())) == 1:
            continue
        if key in own and own[key] in votes:
            votes[own[key]] += 1
        [(winner, count)], name = votes.most_common(1), key.decode(errors="replace")
        if 2 * count > votes.total():
            damaged |= {k: f"it has {name} otherwise than the others" for k in held if held[k] != winner}
        else:
            dispute = f"the etcd of keepers {sorted(held)} disagree about {name}, and no other copy decides"
    return Verdict([keeper for keeper in voters if keeper not in damaged], damaged, dispute)


class Inspector:
    def __init__(self, cluster: Cluster, keeper: int) -> None:
        self._cluster, self._etcd, self._keepers = cluster, Etcd(cluster, keeper), Keepers(cluster, keeper)
        self.finding = ""  # of the last round of `run`, if it could not be put right

    def compare(self, members: Collection[Member], own: Entries) -> Verdict:
        """Those of these voters that answer."""
        keepers = [k for member in members if (k := keeper_named(member.name)) in self._cluster.all_keepers]
        read = partial(_read_copy, self._cluster, self._etcd.read(get(UNUSED_KEY)).revision)
        with ThreadPoolExecutor(max(1, len(keepers))) as pool:
            copies = zip(keepers, pool.map(read, keepers), strict=True)
            return judge({k: entries for k, entries in copies if k is not None and entries is not None}, own)

    def disown(self, members: Collection[Member], verdict: Verdict) -> None:
        for member in members:
            if (keeper := keeper_named(member.name)) is not None and (damage := verdict.damaged.get(keeper)):
                self._keepers.call(keeper, Disown(member.id, damage), patience_s=DISOWN_S)

    def run(self, stop: threading.Event) -> None:
        """A damaged member stays until a majority is sound, as its other values are still of use."""
        took_s = 0.0
        while not stop.wait(COMPARE_EVERY_S + took_s / COMPARE_SHARE):
            began = time.monotonic()
            with contextlib.suppress(Unavailable, OSError):
                voters = [member for member in self._etcd.members() if not member.is_learner]
                verdict = self.compare(voters, {})
                if len(verdict.sound) >= self._cluster.majority:
                    self.disown(voters, verdict)
                    verdict = verdict._replace(damaged={})
                self.finding = verdict.problem
            took_s = min(time.monotonic() - began, MAX_COMPARE_S)


def _read_copy(cluster: Cluster, revision: int, keeper: int) -> Entries | None:
    with contextlib.suppress(Unavailable), contextlib.closing(Etcd(cluster, keeper, only=True)) as client:
        return {entry.key: entry for entry in client.everything(revision)}
    return None
