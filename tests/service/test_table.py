"""The queue's keys in a real etcd: what a late write may do, and how much is read."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from tests.ledger.rig import Rig, Writer
from tests.service.test_job_files import ended_job
from turncoat.ledger import etcd, known_keepers
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Effect, Etcd
from turncoat.ledger.keyspace import Head, RunKeys, incarnation_key, pack
from turncoat.protocol.lead import Status
from turncoat.queue import keeper_change, kept, table
from turncoat.queue.access import Grant, Researcher
from turncoat.queue.errors import NoToken, WrongState
from turncoat.queue.job import FORMAT, Health
from turncoat.queue.table import QueueTable

pytestmark = pytest.mark.cluster


class Watched(Etcd):
    """Remembers its transactions, and how many entries each gave."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self.sent, self.sizes, self.before = [], [], lambda: None

    def txn(self, when, then, otherwise=(), **options):
        self.before()
        self.sent.append((when, then, otherwise))
        result = super().txn(when, then, otherwise, **options)
        self.sizes.append(sum(len(found.entries) for found in result.found))
        return result


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with contextlib.closing(Rig(tmp_path_factory.mktemp("table"), keepers=1)) as rig:
        rig.start()
        rig.ready()
        yield rig.cluster


@pytest.fixture
def store(cluster):
    Watched(cluster).txn([], [etcd.delete_prefix("queue/")])
    return Watched(cluster)


def fresh(cluster):
    copy = QueueTable(Watched(cluster))
    copy.refresh()
    return copy


def ended(count):
    return lambda first: [ended_job(first + k) for k in range(count)]


def waiting(count):
    return lambda first: [
        replace(job, owner="ann", phase="queued", outcome=None) for job in ended(count)(first)
    ]


def grant(name, token="1"):
    return Grant(FORMAT, Researcher(name, admin=True), token)


def write_grant(copy, name, value, by=None):
    return copy.write_grant(copy.kept, name, value, by)


def test_no_write_has_an_effect_when_it_arrives_again_later(cluster, store):
    copy = QueueTable(store)
    copy.submit("ann", "first", ended(2))
    copy.change(copy.jobs["1"], reason="early")
    copy.remove(copy.jobs["1"])
    copy.forget_receipts(float("inf"))
    for value in (grant("ann", "early"), None):
        write_grant(copy, "ann", value)
    copy.write_health(0, Health(jobs=["early"]))
    early = list(store.sent)

    copy.submit("ann", "first", ended(1))
    write_grant(copy, "ann", grant("ann", "late"))
    copy.write_health(0, Health(jobs=["late"]))
    stored = store.range("queue/")
    for transaction in early:
        store.txn(*transaction)
    assert store.range("queue/") == stored
    assert fresh(cluster).kept.grants == {"ann": grant("ann", "late")}


def test_files_are_named_only_if_they_were_stored_under_the_latest_keepers(cluster, store):
    def take_step():
        known = known_keepers.learn(other := load_cluster(cluster.path), store)
        keeper_change._store(other, store, known, replace(known, version=known.version + 1))

    def share():
        seen.append(own.keeper_set.version - first)
        if len(seen) == 1:
            take_step()

    first, seen = known_keepers.learn(own := load_cluster(cluster.path), store).version, []
    copy = QueueTable(store, on_roster=lambda _: known_keepers.learn(own, store))
    copy.submit("ann", "first", ended(1))
    take_step()
    copy.amend("1", lambda job: None if job.results else replace(job, results={"file": "blob"}), share)
    assert seen == [1, 2]


def test_a_key_is_remembered_until_the_last_of_its_jobs_has_gone(cluster, store):
    stale, copy = fresh(cluster), QueueTable(store)
    receipt = copy.submit("ann", "study", ended(3))
    stale.forget_receipts(float("inf"))
    for job_id in ("1", "3", "2"):
        assert copy.receipt("ann", "study") == receipt
        copy.remove(copy.jobs[job_id])
        copy.forget_receipts(float("inf"))
    assert copy.receipt("ann", "study") is None


def test_a_key_that_a_slow_clock_took_is_kept_from_the_clusters_date(store):
    copy = QueueTable(store)
    receipt = copy.submit("ann", "study", lambda first: [ended_job(first, 8)], date=(now := time.time()))
    copy.remove(copy.jobs["1"])
    copy.forget_receipts(now - 86_400)
    assert copy.receipt("ann", "study") == receipt


def test_a_token_that_has_ended_writes_nothing_even_through_a_node_that_does_not_know(cluster, store):
    admin, eve = QueueTable(store), grant("eve")
    admin.submit("eve", "first", waiting(1))
    write_grant(admin, "eve", eve)
    one, other, third = (fresh(cluster) for _ in range(3))
    write_grant(admin, "eve", None)
    assert not write_grant(one, "mallory", grant("mallory"), eve)
    assert not other.end(other.jobs["1"], "cancelled", "", by=eve)
    with pytest.raises(NoToken):
        third.submit("eve", "second", waiting(1), eve)
    with pytest.raises(NoToken):
        write_grant(one, "mallory", grant("mallory"), eve)
    assert fresh(cluster).kept.grants == {} and fresh(cluster).jobs == admin.jobs


def test_many_jobs_end_in_one_write_or_not_at_all(cluster, store):
    copy = QueueTable(store)
    copy.submit("ann", "first", waiting(table.KEYS_AT_ONCE))
    stale = fresh(cluster)
    copy.change(copy.jobs["7"], step=3)
    assert not stale.end_all([(job, 0) for job in stale.jobs.values()], "cancelled", "by ann")
    assert not any(job.outcome for job in fresh(cluster).jobs.values())
    assert stale.end_all([(job, 0) for job in stale.jobs.values()], "cancelled", "by ann")
    assert {(job.outcome, job.step) for job in fresh(cluster).jobs.values()} == {
        ("cancelled", 0),
        ("cancelled", 3),
    }


def running_in(copy, *runs):
    live = {"phase": "running", "outcome": None, "ended": None, "started": 1.0, "bundle": "0" * 64}
    jobs = [replace(ended_job(k), run=run, **live) for k, run in enumerate(runs, 1)]
    copy.submit("ann", "first", lambda _: jobs)
    return jobs


def test_no_step_commits_once_a_cancel_is_confirmed_though_there_is_no_scheduler(cluster, store):
    (writer := Writer(cluster, "cancelled")).write(2)
    others = [f"other-{k}" for k in range(1, table.KEYS_AT_ONCE)]
    store.txn([], [etcd.put(RunKeys(run).head, pack(Head(0, bytes(32)))) for run in others])
    jobs = running_in(copy := QueueTable(store), writer.run, *others)
    assert copy.end_all([(job, 0) for job in jobs], "cancelled", "cancelled by ann")
    lead, acks = writer.ledger.read(), {0: store.get(incarnation_key(0)).version}
    assert not writer.ledger.commit(lead.epoch, 3, lead.record_hash, bytes(32), acks)
    assert lead.status.cancelled and copy.last_steps["1"] == 2


def sending_twice(monkeypatch, store, between=lambda: None):
    def call(*asked, once=store._call):
        once(*asked), between()
        return once(*asked)

    monkeypatch.setattr(store, "_call", call)


def test_a_write_has_won_or_lost_or_says_that_it_cannot_tell(cluster, store, monkeypatch):
    def write(key, value):
        return store.write([etcd.version_is(key, 0)], [etcd.put(key, value)])

    monkeypatch.setattr("turncoat.ledger.gateway.HEDGE_S", 60)  # so that only this test repeats
    assert [write("effect/a", b"1"), write("effect/a", b"1")] == [Effect.WON, Effect.LOST]
    other = Etcd(cluster)
    sending_twice(monkeypatch, store, lambda: other.put("effect/c", b"another's"))
    assert [write("effect/b", b"1"), write("effect/c", b"1")] == [Effect.WON, Effect.UNKNOWN]
    assert write("effect/a", b"2") is Effect.UNKNOWN


def test_a_write_whose_repeat_answers_first_knows_that_it_has_won(store, monkeypatch):
    (copy := QueueTable(store)).submit("ann", "first", waiting(1))
    sending_twice(monkeypatch, store)
    assert copy.end(copy.jobs["1"], "cancelled", "by ann")
    assert copy.jobs["1"].outcome == "cancelled"
    assert copy.submit("ann", "second", waiting(1)).first == 2 and len(copy.jobs) == 2
    assert write_grant(copy, "ann", grant("ann"))


@pytest.mark.parametrize("requests_before", [0, 1])
def test_a_run_that_ends_just_before_its_cancel_keeps_its_own_ending(cluster, store, requests_before):
    (writer := Writer(cluster, f"finished-{requests_before}")).write(1)
    running_in(copy := QueueTable(store), writer.run)
    due = len(store.sent) + requests_before
    store.before = lambda: len(store.sent) == due and writer.ledger.end(writer.epoch, Status("finished"))
    while copy.jobs["1"].outcome is None:
        copy.end(copy.jobs["1"], "cancelled", "cancelled by ann")
    assert (copy.jobs["1"].outcome, copy.jobs["1"].reason) == ("finished", "")
    assert writer.ledger.read().status == Status("finished")


@pytest.mark.parametrize("change", [{"machines": (1,)}, {"phase": "paused"}])
def test_a_host_that_its_node_fails_to_stop_cannot_lead_a_job_that_has_left_it(cluster, store, change):
    (writer := Writer(cluster, f"new-{min(change)}")).write(1)
    ledger, [job] = writer.ledger, running_in(copy := QueueTable(store), writer.run)
    assert copy.change(job, machines=(0,)) and copy.change(copy.jobs["1"], **change)
    lead, acks = ledger.read(), {0: store.get(incarnation_key(0)).version}
    assert not ledger.commit(lead.epoch, 2, lead.record_hash, bytes(32), acks)
    assert not ledger.beat(lead.epoch, Status("running")) and not ledger.take_over(lead, 0)
    assert copy.start(copy.jobs["1"], (0,)) and ledger.take_over(lead, 0)


def test_submissions_through_many_nodes_at_once_keep_a_researchers_limit(cluster, store, monkeypatch):
    monkeypatch.setattr(table, "MAX_LIVE_JOBS_EACH", 20)

    def submit(key):
        with contextlib.suppress(WrongState):
            return fresh(cluster).submit("ann", str(key % 6), waiting(10)).first

    with ThreadPoolExecutor(12) as pool:
        firsts = list(pool.map(submit, range(12)))
    assert sorted(filter(None, firsts)) == [1, 1, 11, 11]
    assert len(fresh(cluster).jobs) == 20


def test_a_long_queue_is_read_in_pages_and_a_deletion_reads_only_its_own(cluster, store):
    writer = QueueTable(store)
    for sweep in range(3):
        writer.submit("ann", str(sweep), ended(1000))
    reader = QueueTable(watched := Watched(cluster))
    reader.refresh()
    assert reader.jobs == writer.jobs and len(reader.jobs) == 3000
    assert max(watched.sizes) < 500

    watched.sizes.clear()
    writer.remove(writer.jobs["1500"])
    write_grant(writer, "ann", grant("ann"))
    write_grant(writer, "ann", None)
    reader.refresh()
    assert "1500" not in reader.jobs and len(reader.jobs) == 2999
    assert sum(watched.sizes) < 100


def test_a_copy_is_what_etcd_held_at_one_revision_though_reads_fail_and_writes_go_on(cluster, store):
    writer, draw = QueueTable(store), random.Random(0)
    writer.submit("ann", "first", ended(1000))
    states = {writer.kept.revision: writer.jobs}

    def meddle():
        if draw.random() < 0.6:
            job = writer.jobs[draw.choice(sorted(writer.jobs))]
            draw.choice(
                [
                    lambda: writer.remove(job),
                    lambda: writer.change(job, step=job.step + 1),
                    lambda: writer.submit("ann", str(len(states)), ended(70)),
                ]
            )()
            states[writer.kept.revision] = writer.jobs
        if draw.random() < 0.2:
            raise Unavailable("no answer")

    reader = QueueTable(watched := Watched(cluster))
    watched.before, checked = meddle, set()
    while len(checked) < 10:
        with contextlib.suppress(Unavailable):
            reader.refresh()
            assert reader.jobs == states[reader.kept.revision]
            checked.add(reader.kept.revision)
    assert {entry.key for entry in store.range(kept.JOBS)} == {kept.JOBS + job for job in writer.jobs}


def test_a_refresh_reads_the_heads_of_jobs_that_another_thread_learns_of_meanwhile(cluster, store):
    running = replace(ended_job(1), phase="running", outcome=None, ended=None, started=1.0, bundle="0" * 64)
    QueueTable(store).submit("ann", "first", lambda _: [running])
    store.txn([], [etcd.put(RunKeys(running.run).head, pack(Head(81, bytes(32))))])
    reader = QueueTable(watched := Watched(cluster))

    def learn_first():
        watched.before = lambda: None
        reader.refresh()

    watched.before = learn_first
    reader.refresh()
    assert reader.last_steps == {"1": 81}


def test_a_node_notices_that_its_last_report_was_undone_however_far_etcd_has_gone_on(cluster, store):
    node = QueueTable(store)
    node.write_health(3, Health())
    store.delete(table.HEALTH + "3")  # as in a backup from before it
    fresh(cluster).submit("ann", "first", ended(1))
    for call in (node.refresh, lambda: node.write_health(3, Health())):
        with pytest.raises(table.Rewound):
            call()


def test_more_jobs_may_run_than_one_transaction_has_reads(cluster, store):
    writer = QueueTable(store)
    for owner in "abc":
        writer.submit(owner, "", lambda first: [replace(job, phase="running") for job in ended(700)(first)])
    assert len(writer.live_jobs()) == 2100
    writer.refresh()
