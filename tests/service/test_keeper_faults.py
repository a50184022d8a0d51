"""Real nodes change their keepers under a job, and each change meets a fault."""

import os
import random
from contextlib import closing

import pytest

from tests.ledger.rig import Rig, Writer
from tests.service.lasting import ENDLESS
from tests.service.own_files import own_files
from tests.service.test_keeper_change import SLOWLY
from tests.support import eventually
from turncoat import Run
from turncoat.ledger import etcd, known_keepers
from turncoat.ledger.cluster import KeeperSet, load_cluster, with_keepers, write_machines
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.keyspace import KEEPER_LIST, pack
from turncoat.queue.job import FORMAT
from turncoat.queue.roster import ROSTER
from turncoat.results.files import read_steps

FIVE = [0, 1, 2, 3, 4]
FAULTS = ["kill all", "wipe", "kill", "restart"]
SEED, ROUNDS = map(int, os.environ.get("TURNCOAT_KEEPER_FAULTS", "0 1").split())  # for a longer run


def strike(lab, fault, victim, meanwhile):
    victims = FIVE if fault == "kill all" else [victim]
    lab.end_nodes(*victims, kill=fault != "restart")
    if fault == "wipe":
        lab.wipe(victim)
    if fault in ("kill", "wipe"):
        meanwhile()
    lab.start_nodes(*victims)


@pytest.mark.cluster
def test_no_job_and_no_step_is_lost(tmp_path):
    def goes_on():
        step = lab.admin.job(job).step
        lab.await_job(job, lambda view: view.step > step + 1)

    def has_reached(voters):
        known, seen = lab.seen()
        return len(seen) == voters or not known.is_changing

    draw = random.Random(SEED)
    faults = FAULTS[:2] + [draw.choice(FAULTS) for _ in range(2 * ROUNDS - 2)]
    with own_files(tmp_path, 5, keepers=3) as lab:
        lab.spec.with_name("slowly.py").write_text(SLOWLY)
        [finished] = lab.admin.submit(lab.spec, ["workers=4"], machines=1)
        [job] = lab.admin.submit(lab.spec, [ENDLESS, "workers=4", "defense={file='slowly.py'}"], machines=1)
        lab.await_job(finished, lambda view: view.state == "finished")
        lab.await_job(job, lambda view: view.step)
        for turn, fault in enumerate(faults):
            keepers = sorted(draw.sample(FIVE, 3)) if turn % 2 else FIVE
            voters, victim, is_early = draw.choice([3, 4, 5]), draw.choice(FIVE), draw.random() < 0.5
            print(f"to {keepers}: {fault} of {victim} at {voters} voters, file copied early: {is_early}")
            lab.set_keepers(keepers)
            if is_early:
                lab.copy_file()
            eventually(lambda voters=voters: has_reached(voters))
            strike(lab, fault, victim, lab.seen)
            lab.await_keepers(keepers)
            goes_on()
        for former in set(FIVE) - set(keepers):
            eventually(lambda former=former: not (lab.disk(former) / "etcd").exists())
            lab.end_nodes(former)
        lab.admin.cancel(job)
        lab.await_job(job, lambda view: view.state == "cancelled")
        lab.end_nodes(keepers[0])  # the other two have everything
        assert Run(lab.admin.fetch(finished, tmp_path / "finished")).verify([1, 10])
        fetched = lab.admin.fetch(job, tmp_path / "out")
        steps = [line.step for line in read_steps(fetched)]
        assert steps == list(range(1, len(steps) + 1)) and Run(fetched).verify([1, steps[-1]])


@pytest.mark.cluster
def test_dead_voters_that_an_earlier_release_has_left_are_taken_out(tmp_path):
    with own_files(tmp_path, 5, keepers=5) as lab:
        lab.await_keepers(FIVE)
        lab.end_nodes(3, 4)
        with closing(Etcd(cluster := load_cluster(lab.file))) as store:
            roster = pack({"format": FORMAT, "keepers": [0, 1, 2]})
            writes = [etcd.put(KEEPER_LIST, pack([0, 1, 2])), etcd.put(ROSTER, roster)]
            store.txn([], writes, repeatable=True, timeout_s=60)
        write_machines(lab.file, with_keepers(cluster.machines, [0, 1, 2]))
        lab.await_keepers([0, 1, 2])
        lab.end_nodes(2)
        assert lab.admin.queue() == []


@pytest.mark.cluster
def test_a_leader_that_counts_other_keepers_commits_nothing(tmp_path):
    with closing(rig := Rig(tmp_path, 5)):
        rig.start()
        rig.ready()
        with closing(writer := Writer(rig.cluster)), closing(Etcd(rig.cluster)) as store:
            writer.write(1)
            store.write(*known_keepers.storing(KeeperSet([0, 1, 2], leaving=[3, 4], version=2)))
            acks = eventually(lambda: writer.spread(2, *writer.files(2)))
            assert not writer.ledger.commit(writer.epoch, 2, writer.chain[-1], b"\1" * 32, acks)
            known_keepers.learn(rig.cluster, store)
            acks = {keeper: writer.put(keeper, 2, *writer.files(2)) for keeper in (0, 1)}
            assert writer.ledger.commit(writer.epoch, 2, writer.chain[-1], b"\1" * 32, acks)
