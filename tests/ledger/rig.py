"""Real keepers on loopback, and a stand-in for a run's leader that writes made-up steps to them."""

import contextlib
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.items import StepFiles
from turncoat.ledger.files.store_reader import read_label
from turncoat.ledger.gateway import Gateway
from turncoat.ledger.replication.health import survey
from turncoat.protocol.record import Draw, Outcome, Record, Tally, encode_record
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.spec.schema import StorageSpec
from turncoat.system.processes import read_processes, spawn

GENESIS = hash_of(b"genesis")
STORAGE = StorageSpec(snapshot_every=5, keep_every=20, inputs_every=15)
LIMIT_S = 90


def make_step(step, previous, storage=STORAGE, size=2000, variant=0):
    """A step's files and its stored inputs."""
    draw = random.Random(f"{step} {variant}")
    aggregate, lab = draw.randbytes(8) * (size // 8), draw.randbytes(40)
    has_inputs = step % storage.inputs_every == 0
    has_snapshot = has_inputs or step % storage.snapshot_every == 0 or step % storage.keep_every == 0
    snapshot = draw.randbytes(8) * (size // 4) if has_snapshot else None
    inputs = {hash_of(data): data for data in (draw.randbytes(300) for _ in range(3 * has_inputs))}
    record = Record(
        step=step,
        previous=previous,
        outcome=Outcome(hash_of(aggregate), NOTHING, NOTHING),
        snapshot=hash_of(snapshot) if snapshot else NOTHING,
        lab=hash_of(lab),
        entries=[],
        left_out=[],
        draw=Draw(NOTHING, [], [], []),
        escalated=False,
        assumed=0,
        convictions=[],
        caught=[],
        tally=Tally(0, 0),
        stored_inputs=list(inputs),
    )
    return StepFiles(encode_record(record), lab, aggregate, snapshot), inputs


def eventually(attempt, limit_s=LIMIT_S):
    """Repeat until `attempt` gives something true, riding out `Unavailable`."""
    deadline = time.monotonic() + limit_s
    while True:
        try:
            if result := attempt():
                return result
            problem = "it stayed false"
        except Unavailable as error:
            problem = error
        assert time.monotonic() < deadline, problem
        time.sleep(0.02)


class Rig:
    def __init__(self, folder, keepers=3):
        self.folder = folder
        self.cluster = load_cluster(write_local_cluster(folder, keepers, keepers=keepers))
        self.processes = {}

    def disk(self, keeper):
        return self.folder / "machines" / str(keeper)

    def start(self, *keepers, program=("-m", "turncoat.ledger.keeper")):
        for keeper in keepers or self.cluster.keepers:
            options = [
                "--cluster",
                self.cluster.path,
                "--machine",
                str(keeper),
                "--folder",
                self.disk(keeper),
            ]
            self.processes[keeper] = spawn([sys.executable, *program, *options])

    def ready(self, everyone=True):
        """Wait until steps can commit, or with `everyone` until all keepers vote and lack no file."""

        def enough():
            reports = survey(self.cluster)
            ready = [one for one in reports.values() if one.ready and not (everyone and one.restoring)]
            if len(ready) < (len(self.cluster.keepers) if everyone else self.cluster.majority):
                raise Unavailable(str(reports))
            return True

        eventually(enough)

    def etcd_pid(self, keeper):
        """The keeper's etcd, if it has one running."""
        entries = {entry.role: entry.pid for entry in read_processes(self.disk(keeper))}
        return entries.get("etcd") if entries.get("keeper") == self.processes[keeper].pid else None

    def etcd_leader(self):
        def find():
            for keeper in self.processes:
                with contextlib.closing(Gateway(self.cluster, [keeper])) as gateway:
                    status = json.loads(gateway.call("/v3/maintenance/status", b"{}", 3, repeatable=True))
                if status.get("leader") == status["header"]["member_id"]:
                    return [keeper]
            return None

        return eventually(find)[0]

    def close(self):
        self.kill()

    def signal(self, keeper, number):
        """Signal a keeper and its etcd."""
        self.processes[keeper].send_signal(number)
        if pid := self.etcd_pid(keeper):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, *keepers):
        keepers = keepers or list(self.processes)
        for keeper in keepers:
            self.signal(keeper, signal.SIGKILL)
        for keeper in keepers:
            self.processes.pop(keeper).wait()

    def stop(self, *keepers):
        keepers = keepers or list(self.processes)
        for keeper in keepers:
            self.processes[keeper].terminate()
        assert [self.processes.pop(keeper).wait(LIMIT_S) for keeper in keepers] == [0] * len(keepers)

    def check_copies(self, writer):
        """Each stopped keeper alone holds the whole run, and no stray byte."""
        assert list(FolderHistory(self.folder, writer.run).check_files()) == []
        for keeper in self.cluster.keepers:
            assert read_label(self.disk(keeper) / "store" / writer.run).closed
            with tempfile.TemporaryDirectory(dir=self.folder) as alone:
                Path(alone, "machines").mkdir()
                Path(alone, "machines/0").symlink_to(self.disk(keeper))
                writer.check(FolderHistory(Path(alone), writer.run))

    def save_disk(self, keeper):
        """Copy a paused keeper's disk, and return a function that puts the copy back."""
        saved = self.folder / f"saved-{keeper}-{time.monotonic_ns()}"
        shutil.copytree(self.disk(keeper), saved, copy_function=_copy_sparsely)

        def put_back():
            self.wipe(keeper)
            shutil.copytree(saved, self.disk(keeper), copy_function=_copy_sparsely)

        return put_back

    def wipe(self, keeper):
        shutil.rmtree(self.disk(keeper))


def _copy_sparsely(source, target):
    with open(source, "rb") as old, open(target, "wb") as new:  # noqa: PTH123
        while block := old.read(1 << 20):
            if block == bytes(len(block)):
                new.seek(len(block), os.SEEK_CUR)
            else:
                new.write(block)
        new.truncate()


class Writer:
    """Leads a run, and remembers every commit that it was told of."""

    def __init__(self, cluster, run="run", storage=STORAGE, size=2000, machine=0):
        self.cluster, self.run, self.storage, self.size = cluster, run, storage, size
        self.ledger = Ledger(cluster, run, machine)
        self.chain = [GENESIS]
        self._senders = {keeper: ThreadPoolExecutor(1) for keeper in cluster.keepers}
        self._sending = {}
        eventually(lambda: self.ledger.create(GENESIS, storage) or True)
        eventually(lambda: self.ledger.take_over(self.ledger.read(), machine))
        self.epoch = eventually(self.ledger.read).epoch

    def close(self):
        for sender in self._senders.values():
            sender.shutdown()
        self.ledger.close()

    def files(self, step, variant=0):
        return make_step(step, self.chain[step - 1], self.storage, self.size, variant)

    def put(self, keeper, step, files, inputs):
        if inputs:
            self.ledger.put_inputs(keeper, step, inputs)
        return self.ledger.put_step(keeper, files)

    def spread(self, step, files, inputs):
        """Send a step to every keeper, and return the first majority's acknowledgements."""
        for waiting in self._sending:
            waiting.cancel()
        self._sending = {
            sender.submit(self.put, keeper, step, files, inputs): keeper
            for keeper, sender in self._senders.items()
        }
        acks, problems = {}, []
        for put in as_completed(self._sending):
            try:
                acks[self._sending[put]] = put.result()
            except Unavailable as error:
                problems.append(str(error))
            if len(acks) == self.cluster.majority:
                return acks
        raise Unavailable("; ".join(problems))

    def try_step(self):
        step = len(self.chain)
        files, inputs = self.files(step)
        acks = self.spread(step, files, inputs)
        if committed := self.ledger.commit(self.epoch, step, self.chain[-1], hash_of(files.record), acks):
            self.chain.append(hash_of(files.record))
        return committed

    def write(self, steps):
        for _ in range(steps):
            eventually(self.try_step)

    def check(self, history):
        """Every step that was reported committed is there, with its bytes and its checkpoint."""
        last = len(self.chain) - 1
        assert history.head() == (last, self.chain[-1])
        checkpoint = max(history.snapshots(), default=0)
        assert last - checkpoint < self.storage.snapshot_every
        for step in range(1, last + 1):
            files, inputs = self.files(step)
            assert (history.record(step), history.lab(step)) == (files.record, files.lab)
            for kept, written in (
                (history.aggregate(step), files.aggregate),
                (history.snapshot(step), files.snapshot),
            ):
                assert kept == written or (kept is None and step < checkpoint)
            assert {digest: history.input(step, digest) for digest in inputs} == inputs
        return True
