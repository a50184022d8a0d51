"""Requests that are made on a guessed seal: which are taken over, and what they add to a deadline."""

from collections import Counter
from types import SimpleNamespace

import pytest

from turncoat.host.requests.early import EarlyRequests
from turncoat.protocol.attendance import Attendance
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Version
from turncoat.protocol.round import Round

# A seal waits for the first early answer. In steps 4 and 9 the lab's forecast is wrong.
WATCHED = """
import asyncio, os, signal, sys

if "host_main" in " ".join(sys.orig_argv) or "starter" in " ".join(sys.orig_argv):
    from turncoat.host.real_ports import RealPorts
    from turncoat.host.requests.early import EarlyRequests
    from turncoat.host.requests.intake import Intake
    from turncoat.lab.adversary import Adversary
    from turncoat.protocol.messages import Seal

    def log(word):
        with open(LOG, "a") as file:
            file.write(word + "\\n")

    def on_message(self, machine, message, sound=RealPorts._on_message):
        guess, early = self._runner._guess, self._intake._early
        if isinstance(message, Seal) and guess and guess.sealed and message.step < 14:
            if not (early and early.answers):
                return asyncio.get_running_loop().call_later(0.005, on_message, self, machine, message)
            if message.step == 7 and not os.path.exists(LOG + "-struck"):
                open(LOG + "-struck", "w").close()
                pids = self.host_workers.pids
                FAULT
        sound(self, machine, message)

    def take(self, *given, sound=EarlyRequests.take):
        log("taken" if (taken := sound(self, *given)) else "refused")
        return taken

    def drop_early(self, sound=Intake.drop_early):
        if self._early and self._early.requests:
            log("dropped")
        sound(self)

    def copies(self, step, sound=Adversary.copies):
        return {1: 0, 6: 0} if step in (4, 9) else sound(self, step)

    RealPorts._on_message, EarlyRequests.take = on_message, take
    Intake.drop_early, Adversary.copies = drop_early, copies
"""
FAULTS = {
    "none": "pass",
    "the host is killed": "os.kill(os.getpid(), signal.SIGKILL)",
    "the workers are killed": "[os.kill(pid, signal.SIGKILL) for pid in pids.values()]",
    "the workers are paused": (
        "later = asyncio.get_running_loop().call_later; "
        "[(os.kill(pid, signal.SIGSTOP), later(1, os.kill, pid, signal.SIGCONT)) for pid in pids.values()]"
    ),
}


@pytest.mark.cluster
@pytest.mark.parametrize("fault", FAULTS)
def test_inputs_that_are_asked_early_give_the_bits_of_a_simulation(experiment, fault):
    log = experiment.spec.parent / "early"
    sets = "workers=9", "steps=14", "exchange.late=wait", "audit.expel=false", "audit.key=k"
    flags = [f"--set={each}" for each in (*sets, "attack=[{name='alie', ids=[1]}, {name='ipm', ids=[6]}]")]
    experiment.machines = None
    experiment.plant(WATCHED.replace("LOG", repr(str(log))).replace("FAULT", FAULTS[fault]))
    experiment.run(*flags)
    seen, summary = Counter(log.read_text().split()), experiment.read("summary")
    assert seen["taken"] >= 3 and seen["dropped"] and log.with_name("early-struck").exists()
    assert summary["honest_convicted"] == []
    assert summary["model_hash"] == experiment.simulated_hash(*flags)
    experiment.turncoat("verify", experiment.out, "--cores", 2)


# With the collector off, the host logs how much of its arena is in use as each step is adopted.
UNCOLLECTED = """
import gc, sys

if "host_main" in " ".join(sys.orig_argv) or "starter" in " ".join(sys.orig_argv):
    from turncoat.host.daemon import HostDaemon
    from turncoat.host.real_ports import RealPorts

    def adopt(self, version, sound=RealPorts.adopt):
        gc.disable()
        sound(self, version)
        with open(LOG, "a") as file:
            print(sum(lease() is not None for lease in list(self._arena._leases.values())), file=file)

    RealPorts.adopt, HostDaemon._collect_garbage = adopt, lambda self: None
"""


@pytest.mark.cluster
def test_a_steps_inputs_and_buffers_are_freed_without_the_garbage_collector(experiment):
    log, workers, steps = experiment.spec.parent / "blocks", 8, 80
    experiment.machines = None
    experiment.plant(UNCOLLECTED.replace("LOG", repr(str(log))))
    sets = f"workers={workers}", f"steps={steps}", "audit.expel=false", "attack=[{name='alie', ids=[1, 2]}]"
    experiment.run(*(f"--set={each}" for each in (*sets, "exchange.late=wait")))
    in_use = list(map(int, log.read_text().split()))
    assert len(in_use) >= steps
    assert max(in_use) < 300  # a step takes about 18, and at most six are in flight


def asked_at_ten(workers):
    early = EarlyRequests(b"basis", 10.0)
    for worker in range(workers):
        early.add(worker, b"parent", f"request {worker}")
    return early


def test_only_a_request_with_the_same_basis_and_momentum_is_taken_over():
    early, momenta = asked_at_ten(3), {0: b"parent", 1: b"other", 7: b"parent"}
    assert early.take(b"another basis", momenta) == {}
    assert early.take(b"basis", momenta) == {0: "request 0"}
    assert list(early.requests) == [1, 2]


def test_those_who_delay_the_seal_or_their_answers_do_not_stretch_the_head_start():
    early = asked_at_ten(6)
    for now in 11.0, 12.0, 13.0:
        early.keep(print, now)
    assert early.head_start_s(13.5) == 3.5
    for now in 14.0, 90.0:
        early.keep(print, now)
    assert early.head_start_s(100.0) == 4.0


def test_the_leaders_clock_begins_with_the_head_start():
    round_, attendance = Round(Version(SimpleNamespace(step=0, basis=b""), None)), Attendance()
    ports = SimpleNamespace(now=lambda: 5.0, held=lambda workers: 0)
    round_.head_start_s = 2.0
    assert round_.is_due(ports, attendance, 0.0)
    assert round_.report(Attempt(1, 1), ports, attendance, cold=False).open_s == 2.0
