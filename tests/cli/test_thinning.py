"""A run goes on and verifies after a crash in a thinning or a mark, and without files that are gone."""

import pytest

from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.record import decode_record

pytestmark = pytest.mark.cluster

CRASHES = """
import itertools, os, pathlib, sys, threading

if "turncoat.ledger.keeper" in " ".join(sys.orig_argv):
    from turncoat.ledger.files.store import Store
    from turncoat.system.files import make_folder

    tally, own = pathlib.Path({tally!r}), threading.local()

    def crashing(call):
        def make(*arguments, **options):
            if hasattr(own, "writes") and next(own.writes) == len(tally.read_text().split()):
                tally.write_text(f"{{tally.read_text()}} {{call.__name__}}")
                os.kill(os.getpid(), 9)
            return call(*arguments, **options)

        return make

    def raise_floor(self, floor, for_room=False, real=Store.raise_floor):
        if floor > self.floor + 1 and not tally.read_text().endswith("rename fsync"):
            make_folder(self._scratch)  # or a thinning that comes first after a restart has one fsync more
            own.writes, floor = itertools.count(), max(1, self.floor) + 2
        real(self, floor, for_room)
        vars(own).clear()

    Store.raise_floor = raise_floor
    for name in ("rename", "replace", "fsync"):
        setattr(os, name, crashing(getattr(os, name)))
"""
LOSES_FILES = """
import sys

if "clean_process" in " ".join(sys.orig_argv):
    from turncoat.ledger.errors import Missing
    from turncoat.ledger.network.calls import Keepers

    def fetch(self, run, item, real=Keepers.fetch):
        if (item.kind, item.step % 10) == ("aggregate", 4) or item.kind in ("snapshot", "input"):
            raise Missing("no keeper has it")
        return real(self, run, item)

    Keepers.fetch = fetch
"""
REPEATS = """
[[attack]]
name = "gaussian"
sigma = 0
ids = [15]
to_step = 99

[[attack]]
name = "gaussian"
sigma = 0
same_as = 0
from_step = 101
to_step = 106

[[fault]]
action = "kill"
target = "host"
machine = "all"
step = 103
"""
SLOW_MENDING = """
import sys, threading

if "host_main" in " ".join(sys.orig_argv) or "starter" in " ".join(sys.orig_argv):
    from turncoat.host.catching_up.recovery import Recovery
    from turncoat.protocol.host_seal import AtWork, HostSeal

    is_awaited = threading.Event()

    def obtain(self, step, wanted, is_past=True, real=Recovery.obtain):
        if is_past:
            is_awaited.wait()
        return real(self, step, wanted, is_past)[: 1 if is_past else None]

    def tell(self, message, real=HostSeal._tell):
        if isinstance(message, AtWork):
            is_awaited.set()
        real(self, message)

    Recovery.obtain, HostSeal._tell = obtain, tell
"""
MARK = 100
FLAGS = ("--set", "exchange.late=wait", "--set", "storage.snapshot_every=10")


def past_a_mark(experiment, steps, *flags):
    """The digests of the mark's momenta, and those that were stored for it."""
    experiment.run(f"--set=storage.inputs_every={MARK}", f"--set=steps={steps}", *flags)
    experiment.turncoat("verify", experiment.out, "--cores", 2)
    history = FolderHistory(experiment.out)
    stored = {digest for step in range(MARK, steps + 1) for digest in history.outline(step).stored_inputs}
    records = [decode_record(history.record(step)) for step in range(1, MARK + 1)]
    momenta = {entry.worker: entry.digest for record in records for entry in record.entries}
    return set(momenta.values()), stored


def test_a_run_goes_on_and_verifies_after_its_keeper_has_crashed_at_each_write_of_a_thinning(
    experiment, tmp_path
):
    (tally := tmp_path / "crashes").touch()
    experiment.plant(CRASHES.format(tally=str(tally)))
    experiment.add('[[fault]]\naction = "kill"\ntarget = "machine"\nmachine = "all"\nstep = 200')
    experiment.run(*FLAGS, "--set", "storage.aggregates_mb=0", "--set", "steps=210", "--machines=2")
    assert tally.read_text().split() == ["fsync", "replace", "fsync", "rename", "rename", "fsync"]
    experiment.turncoat("verify", experiment.out, "--cores", 2)


def test_bytes_that_were_sent_on_both_sides_of_a_mark_verify_after_a_crash_and_are_not_stored(experiment):
    experiment.add(REPEATS)
    flags = *FLAGS, "--set=workers=16", "--set=audit.expel=false", "--machines=2"
    momenta, stored = past_a_mark(experiment, 170, *flags)
    history = FolderHistory(experiment.out)
    before, at, after = (decode_record(history.record(MARK + each)).entries[15].digest for each in (-1, 0, 1))
    assert before == after != at and stored == momenta


@pytest.mark.parametrize(
    ("machine", "seconds", "steps_left"), [(3, 1000, 0), (3, 1000, 3), ("'all'", 0, 3)], ids=str
)
def test_a_run_that_ends_just_after_a_crash_stores_its_last_mark_whole(
    experiment, machine, seconds, steps_left
):
    experiment.plant(SLOW_MENDING)
    step = MARK + (steps_left or 1)
    fault = f"{{action='kill',target='host',machine={machine},step={step},seconds={seconds}}}"
    momenta, stored = past_a_mark(experiment, step + steps_left, "--machines=4", f"--set=fault=[{fault}]")
    assert stored == momenta


def test_a_replay_starts_earlier_for_files_that_no_keeper_has(experiment):
    experiment.plant(LOSES_FILES)
    experiment.add('[[fault]]\naction = "kill"\ntarget = "host"\nmachine = "all"\nstep = 17')
    experiment.run(*FLAGS, "--set", "storage.inputs_every=6", "--machines=2")
    assert "replayed 4 parents" in experiment.logs() and "momenta failed" not in experiment.logs()
    experiment.turncoat("verify", experiment.out, "--cores", 2)
