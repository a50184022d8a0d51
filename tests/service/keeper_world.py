"""Five machines that change their keepers, in a seeded order and with nothing running.

The command, the nodes' tenders, what machines remember and the plan of a restart are the product's. etcd is a
log of which each disk has a prefix. Every write and every step reaches a bare majority, drawn anew.
"""

import itertools
import os
import shutil
from collections import Counter
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from turncoat.ledger import known_keepers
from turncoat.ledger.cluster import Cluster, Machine, read_machines, write_machines
from turncoat.ledger.errors import NoQuorum, Unavailable
from turncoat.ledger.etcd import Effect, Entry, Etcd, Found, Member, TransactionResult, put
from turncoat.ledger.keyspace import KEEPER_LIST, pack
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import Halt, Report
from turncoat.ledger.quorum.change import is_remembered
from turncoat.ledger.quorum.restart import restart_all
from turncoat.ledger.quorum.wal import Disk
from turncoat.queue import keeper_change
from turncoat.system.files import remove_folder

MACHINES = range(5)


class State(NamedTuple):
    """etcd after one entry of its log."""

    keys: dict
    members: tuple

    @property
    def voters(self):
        return frozenset(each.id for each in self.members if not each.is_learner)


class Client(Etcd):
    def __init__(self, world, cluster):
        self.world, self._cluster, self._machine, self._only = world, cluster, None, False

    def txn(self, when, then, otherwise=(), **_):
        keys, found = dict(self._state().keys), []
        wins = all(
            getattr(keys.get(each["key"], Entry(b"")), field) == each[field]
            for each in when
            for field in ("version", "mod_revision")
            if field in each
        )
        for kind, request in (next(iter(each.items())) for each in (then if wins else otherwise)):
            key = request["key"]
            if kind == "request_range":
                found.append(Found([keys[key]] if key in keys else []))
            elif kind == "request_put":
                version = keys.get(key, Entry(b"")).version + 1
                keys[key] = Entry(key, request["value"], version, len(self.world.log))
        if keys != self._state().keys:
            self.world.append(keys=keys)
        return TransactionResult(Effect.WON if wins else Effect.LOST, len(self.world.log), found)

    def members(self):
        return list(self._state().members)

    def remove(self, member):
        self.world.append(members=tuple(each for each in self.members() if each != member))

    def leads(self):
        return False

    def close(self):
        pass

    def _state(self):
        if not (self.world.has_quorum and any(self.world.nodes[k].votes for k in self._to_ask())):
            raise NoQuorum("no answer")
        return self.world.log[-1]


class Node:
    """A machine: its disk, its keeper, and what a tender asks of `launch.machine.Machine`."""

    def __init__(self, world, index):
        self.world, self.index, self.folder = world, index, world.folder / f"disk{index}"
        self.file = world.folder / f"cluster{index}.toml"
        shutil.copy(world.file, self.file)
        self.wipe()

    def wipe(self):
        self.kill()
        shutil.rmtree(self.folder, ignore_errors=True)
        for name in ("node", "keeper"):
            (self.folder / name).mkdir(parents=True)
        self.member, self.logged, self.heard, self.steps = None, 0, 1, set()

    def kill(self):
        self.is_up = self.has_keeper = self.runs_etcd = False

    def start(self):
        self.cluster, self.is_up = self._load(), True
        self.tender = keeper_change.KeeperTender(self.cluster, self, Client(self.world, self.cluster))
        if self.index in self.cluster.keepers:  # the tender starts one that is joining or leaving
            self.start_keeper()

    def start_keeper(self):
        self.has_keeper, self.own, self.whole_at = True, self._load(), 0
        self.memory = known_keepers.Memory(self.own, self.folder / known_keepers.OF_KEEPER)

    def drop_keeper(self):
        assert not any(each.name == self.name for each in self.world.log[-1].members), "a member has stopped"
        self.has_keeper = self.runs_etcd = False

    @property
    def name(self):
        return f"keeper-{self.index}"

    @property
    def commit(self):
        """A follower hears of a commit only with the next entry, or an election."""
        return max(self.heard, self.logged - 1)

    @property
    def votes(self):
        return self.runs_etcd and self.member in self.world.log[-1].voters

    def report(self):
        disk = None
        if self.member and not self.runs_etcd and (self.folder / "etcd").exists():
            commit, voters = self.commit, self.world.log[self.commit - 1].voters
            known = frozenset(each.id for state in self.world.log[:commit] for each in state.members)
            disk = Disk(
                member=self.member, term=2, index=self.logged, commit=commit, voters=voters, known=known
            )
        return Report(
            role="voter" if self.runs_etcd else "waiting",
            ticket=b"ticket",
            disk=disk,
            has_stores=True,
            keepers=self.own.keepers,
            keeper_set=self.memory.kept,
            whole_at=self.whole_at,
            ready=self.votes and self.world.has_quorum,
        )

    def tend(self):
        is_in_touch = False
        with suppress(Unavailable):
            is_in_touch = known_keepers.learn(self.cluster, Client(self.world, self.cluster)) is not None
        with suppress(Unavailable):
            self.tender.tick(is_in_touch)

    def keep(self):
        """One step of `quorum.rejoin`."""
        world, client = self.world, Client(self.world, self.own)
        self.memory.keep()
        try:
            known = known_keepers.learn(self.own, client)
        except Unavailable:
            known_keepers.recall(self.own, self.folder)
            reports = world.reports(self.own.all_keepers)
            if not (known_keepers.hear(self.own, reports.values()) or world.has_quorum):
                may_go_on = reports.keys() >= {*self.own.keepers} or len(reports) == 4
                if may_go_on and self.index == min(reports):
                    restart_all(self.own, Keepers(self.own), list(reports))
            return
        members = client.members()
        mine = next((each for each in members if each.name == self.name), None)
        self.runs_etcd &= bool(mine and mine.id == self.member)
        if self.runs_etcd and mine.is_learner:
            world.append(members=tuple(replace(m, is_learner=False) if m == mine else m for m in members))
        elif not self.runs_etcd and self.index in known.wanted:
            if self.index in known.joining and not is_remembered(known, world.reports(known.keepers)):
                return
            if any(each.is_learner and each != mine for each in members):
                return
            if mine:
                client.remove(mine)
            else:
                world.append(members=(*members, self.enter(is_learner=True)))
                self.logged = len(world.log)

    def enter(self, is_learner):
        (self.folder / "etcd").mkdir(exist_ok=True)
        self.member, self.runs_etcd = str(next(self.world.ids)), True
        return Member(self.member, self.name, [], is_learner)

    def copy(self):
        """A few steps that it lacks, from whoever it knows of."""
        others = [self.world.nodes[k] for k in self.own.all_keepers if self.world.nodes[k].has_keeper]
        if not (lacking := set(range(self.world.steps)) - self.steps):
            self.whole_at = self.own.keeper_set.version
        self.steps.update(sorted(lacking & {step for each in others for step in each.steps})[:3])

    def _load(self):
        known_keepers.recall(cluster := Cluster(self.file, read_machines(self.file), b"secret"), self.folder)
        return cluster


class World:
    def __init__(self, folder, keepers, random, monkeypatch):
        self.folder, self.random, self.file = folder, random, folder / "cluster.toml"
        self.ids, self.steps, self.has_leader = itertools.count(1), 0, True
        monkeypatch.setattr(os, "fsync", lambda _: None)
        monkeypatch.setattr(Keepers, "reports", lambda _, *given: self.reports(*given))
        monkeypatch.setattr(Keepers, "call", lambda _, keeper, order, **__: self._on_start(keeper, order))
        for module in (keeper_change, known_keepers):
            monkeypatch.setattr(module, "Etcd", lambda cluster, *_, **__: Client(self, cluster))
        monkeypatch.setattr(keeper_change, "ASK_AROUND_EVERY_S", -1)
        monkeypatch.setattr(keeper_change, "remove_folder", self._remove_folder)
        for name in ("check_etcd", "_problem_of_node", "file_problems"):
            monkeypatch.setattr(keeper_change, name, lambda *_: {})
        write_machines(self.file, [Machine(port=7400 + 100 * k, keeper=k in keepers) for k in MACHINES])
        self.nodes = [Node(self, k) for k in MACHINES]
        listed = put(KEEPER_LIST, pack(keepers))["request_put"]
        members = tuple(self.nodes[k].enter(is_learner=False) for k in keepers)
        self.log = [State({listed["key"]: Entry(listed["key"], listed["value"], 1, 1)}, members)]
        for node in self.nodes:
            node.start()
            node.logged = int(node.has_keeper)
        for _ in range(2):
            for keeper in keepers:
                self.nodes[keeper].keep()

    @property
    def known(self):
        keys = self.log[-1].keys
        reads = (each["request_range"]["key"] for each in known_keepers.READS)
        return known_keepers.set_in([Found([keys[key]] if key in keys else []) for key in reads])

    @property
    def phase(self):
        """Changes with each step of a change."""
        return self.known.version, self.log[-1].members, [(n.folder / "etcd").exists() for n in self.nodes]

    @property
    def has_quorum(self):
        return self.has_leader and 2 * sum(node.votes for node in self.nodes) > len(self.log[-1].voters)

    def set_keepers(self, keepers):
        keeper_change.set_keepers(Cluster(self.file, read_machines(self.file), b"secret"), keepers)

    def copy_file(self):
        for node in self.nodes:
            shutil.copy(self.file, node.file)

    def reports(self, keepers, request=None):
        answering = [self.nodes[keeper] for keeper in keepers if self.nodes[keeper].has_keeper]
        for node in answering if isinstance(request, Halt) else ():
            node.runs_etcd = False
        return {node.index: node.report() for node in answering}

    def append(self, **fields):
        voters = [node for node in self.nodes if node.votes]
        assert self.has_quorum and max(node.logged for node in voters) == len(self.log), "a write is lost"
        holders = self.random.sample(voters, len(self.log[-1].voters) // 2 + 1)
        self.log.append(self.log[-1]._replace(**fields))
        for node in holders:
            node.logged = len(self.log)
        holders[0].heard = len(self.log)  # it leads

    def commit_step(self):
        ready = [self.nodes[k] for k in self.known.keepers if self.nodes[k].votes]
        if self.has_quorum and len(ready) > (half := len(self.known.keepers) // 2):
            self.append()
            for node in self.random.sample(ready, half + 1):
                node.steps.add(self.steps)
            self.steps += 1

    def act(self, commits=True):
        node, draw = self.random.choice(self.nodes), self.random.random()
        if draw < 0.05 and commits:
            self.commit_step()
        elif node.is_up and draw < 0.3:
            node.tend()
        elif node.has_keeper:
            node.keep() if draw < 0.7 else node.copy()

    def fewest_copies(self):
        """Of any step, among the machines that keep files."""
        copies = Counter(step for k in self.known.everyone for step in self.nodes[k].steps)
        return min((copies[step] for step in range(self.steps)), default=len(MACHINES))

    def is_settled(self, keepers):
        nodes = [node for node in self.nodes if node.is_up]
        return (
            (self.known.keepers, self.known.is_changing) == (keepers, False)
            and sorted(each.name for each in self.log[-1].members) == [f"keeper-{k}" for k in keepers]
            and all(self.nodes[k].votes and len(self.nodes[k].steps) == self.steps for k in keepers)
            and all(n.has_keeper == (n.folder / "etcd").exists() == (n.index in keepers) for n in nodes)
        )

    def _remove_folder(self, folder):
        [node] = [each for each in self.nodes if each.folder == folder.parent]
        assert not node.has_keeper, "a running keeper's disk is touched"
        remove_folder(folder)

    def _on_start(self, keeper, order):
        self.nodes[keeper].heard = max(self.nodes[keeper].heard, order.commit)
        self.nodes[keeper].runs_etcd = True
        started = [node for node in self.nodes if node.runs_etcd]
        best = max(started, key=lambda node: (node.logged, node.commit))
        voters = self.log[best.commit - 1].voters
        self.has_leader = 2 * sum(node.member in voters for node in started) > len(voters)
        if self.has_leader:
            for node in started:
                node.logged = node.heard = best.logged
