"""One job on nodes with disks of their own, under faults of those disks. README.md says how to run it."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
sys.path[:0] = [str(ROOT), str(HERE.with_name("records"))]

import net  # noqa: E402

from checks.promises import clients  # noqa: E402
from checks.promises.disks import Disk  # noqa: E402
from checks.promises.mirror import Mirror  # noqa: E402
from turncoat.spec import load_spec  # noqa: E402

JOB, KEEPERS, PATIENCE_S = "1", [0, 1, 2], 240
PARTS = {  # machines, faults that are shuffled, and the last one
    "many": (8, "kill pause cut power power_all full_two hang dead empty old damage", "remove"),
    "plugins": (5, "kill pause cut power power_all full_all hang_two dead empty damage", "remove"),
    "window": (8, "kill power power_all full_two dead old window", "remove"),
    "transformer": (5, "pause hang cut", "lose_one_of_all"),
}


class Rig(net.Cluster):
    def __init__(self, ns, out, images, count):
        self.disks = [Disk(images, k, "8G") for k in range(count)]
        super().__init__(ns, out / "cluster", count, cores=4)
        self.mounted = [threading.Lock() for _ in range(count)]  # or a mirror's open file keeps a disk busy
        self.mirrors = [Mirror(self.disk(k), out / f"record/workers/{k}", JOB) for k in range(count)]

    def disk(self, k):
        return self.disks[k].mnt / "node"

    def mirror(self, machines):
        for k in machines:
            with self.mounted[k], suppress(OSError):
                self.mirrors[k].catch_up()

    def step(self):
        return next((step for k in KEEPERS if (step := self.job(JOB, k)["step"]) >= 0), -1)

    def close(self):
        for disk in self.disks:
            disk.thaw()
        self.stop()
        for disk in self.disks:
            if disk.close():
                disk.img.unlink()


class Faults:
    """Each strikes, yields its victims while it lasts, and then undoes itself."""

    def __init__(self, rig, rng, old_copy):
        self.rig, self.rng, self.old_copy = rig, rng, old_copy
        self.all = list(range(rig.count))
        self.plain, self.removed = self.all[len(KEEPERS) :], []
        self.lost_at = {}  # for good, by machine

    def _one(self):
        return self.rng.choice(self.all + KEEPERS)

    def _off(self, machines):
        self.rig.mirror(machines)
        for k in machines:
            self.rig.signal(k, signal.SIGSTOP)
        for k in machines:
            with suppress(OSError):  # it is dead already
                self.rig.disks[k].shut()
        for k in machines:
            self.rig.kill(k)
            with self.rig.mounted[k]:
                assert self.rig.disks[k].close()
                self.rig.disks[k].mount()

    def _on(self, machines):
        for k in machines:
            self.rig.start(k)

    def _damage(self, k):
        self.rig.disks[k].damage(random.Random(self.rng.random()))

    def _disks(self, machines, strike, undo):
        for k in machines:
            strike(self.rig.disks[k])
        yield machines
        for k in machines:
            undo(self.rig.disks[k])

    def kill(self):
        self.rig.kill(k := self._one())
        yield [k]
        self._on([k])

    def pause(self):
        self.rig.signal(k := self._one(), signal.SIGSTOP)
        yield [k]
        self.rig.signal(k, signal.SIGCONT)

    def cut(self):
        k = self._one()
        self.rig.net("cut", [self.rig.drop(*way) for m in self.all if m != k for way in ((k, m), (m, k))])
        yield [k]
        self.rig.net("cut")

    def power(self, machines=None):
        self._off(machines := machines or [self._one()])
        yield machines
        self._on(machines)

    def power_all(self):
        return self.power(self.all)

    def full_two(self):
        return self._disks(self.rng.sample(KEEPERS, 2), Disk.fill, Disk.unfill)

    def full_all(self):
        return self._disks(self.all, Disk.fill, Disk.unfill)

    def hang(self):
        return self._disks([self._one()], Disk.freeze, Disk.thaw)

    def hang_two(self):
        return self._disks(self.rng.sample(KEEPERS, 2), Disk.freeze, Disk.thaw)

    def dead(self):
        self.rig.mirror([k := self._one()])
        self.rig.disks[k].shut()
        yield [k]
        self._off([k])
        self._on([k])

    def empty(self):
        self._off([k := self._one()])
        shutil.rmtree(self.rig.disk(k))
        yield [k]
        self._on([k])

    def old(self):
        self._off([1])
        shutil.rmtree(self.rig.disk(1))
        subprocess.run(["cp", "-a", self.old_copy, self.rig.disk(1)], check=True)
        yield [1]
        self._on([1])

    def damage(self):
        self._off([k := self._one()])
        self._damage(k)
        yield [k]
        self._on([k])

    def window(self):
        self._off(machines := self.rng.sample(self.plain, 3))
        for k in machines[:2]:
            shutil.rmtree(self.rig.disk(k))
        self._damage(machines[2])
        yield machines
        self._on(machines)

    def remove(self):
        self._off([k := self.rng.choice(self.plain)])
        self.lost_at[k] = time.time()
        yield [k]
        await_that(lambda: self.rig.ask(0, "PUT", f"/api/machines/{k}/removal")[0] == 200, "a removal")
        self.removed.append(k)

    def lose_one_of_all(self):
        self._off(self.all)
        self.lost_at[self.all[-1]] = time.time()
        yield self.all
        self._on(self.all[:-1])


def await_that(condition, what):
    deadline = time.time() + PATIENCE_S
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"BROKEN: {what} did not come in {PATIENCE_S} s")
        time.sleep(1)


def deal(rig, faults, kinds, spec, record):
    liars = sum(len(attack.ids) for attack in spec.attack) / spec.workers
    for kind in kinds:
        if kind in ("empty", "old", "damage", "power_all"):
            await_that(rig.keepers_ready, "the keepers' readiness")
        while kind == "lose_one_of_all" and (step := rig.step()) < 175:
            await_that(lambda step=step: rig.step() > step, "a commit")
        start, course = time.time(), getattr(faults, kind)()
        victims = next(course)
        time.sleep({"full_two": 13, "full_all": 13, "hang_two": 7}.get(kind) or faults.rng.uniform(3, 14))
        next(course, None)
        disabling = len({*victims} & {*KEEPERS}) > 1 or len(victims) / rig.count + liars >= 1 / 3
        fault = {"start": start, "end": time.time(), "text": f"{kind} {victims}", "disabling": disabling}
        with (record / "faults.jsonl").open("a") as file:
            print(json.dumps(fault), file=file)
        step = rig.step()
        print(time.strftime("%X"), fault["text"], "ends at step", step)
        await_that(lambda step=step: rig.step() > step + 1 and rig.job(JOB)["state"] == "running", "a commit")
        time.sleep(faults.rng.uniform(10, 16))


def holds(what, command):
    done = subprocess.run([*map(str, command)], cwd=ROOT)
    print(f"{what}: {'BROKEN' if done.returncode else 'holds'}")
    return not done.returncode


def record_job(rig, options, spec_file, sets):
    """Returns whether all that the record does not show went well."""
    out, (_, shuffled, last), rng = options.out, PARTS[options.part], random.Random(options.seed)
    kinds = options.faults or [*rng.sample(shuffled.split(), len(shuffled.split())), last]
    record, done, is_well = out / "record", threading.Event(), True
    faults, cluster = Faults(rig, rng, out / "old"), f"--cluster={rig.file}"

    def mirror():
        while not done.wait(2):
            rig.mirror(faults.all)

    rig.up(PATIENCE_S)
    subprocess.run(["turncoat", "submit", spec_file, cluster, f"--machines={rig.count}", *sets], check=True)
    threads = [threading.Thread(target=mirror)]
    threads.append(threading.Thread(target=clients.watch, args=(rig.file, JOB, record, 20, done)))
    for thread in threads:
        thread.start()
    try:
        await_that(lambda: rig.step() > 10, "the tenth step")
        psutil.cpu_percent(percpu=True)
        subprocess.run(["cp", "-a", rig.disk(1), faults.old_copy], stderr=subprocess.DEVNULL)
        deal(rig, faults, kinds, load_spec(spec_file, options.set), record)
        time.sleep(20)
        for k in faults.removed:
            rig.start(k)
            await_that(lambda k=k: rig.nodes[k].poll() == 4, "a removed node's exit with 4")
        await_that(rig.keepers_ready, "the keepers' readiness")
    except TimeoutError as error:
        print(error, rig.job(JOB))
        is_well = False
    finally:
        done.set()
        for thread in threads:
            thread.join()
    busy = psutil.cpu_percent(percpu=True)
    print("Busy, in percent of each core:", [busy[core] for core in sorted(os.sched_getaffinity(0))])
    rig.mirror(faults.all)
    for k, lost_at in faults.lost_at.items():  # it owes no answers
        path = record / f"clients/machine-{k}.jsonl"
        answers = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in answers if json.loads(line)["asked"] < lost_at))
    clients.recall(clients.Node(rig.file, 0), JOB, record)
    subprocess.run(["turncoat", "cancel", JOB, cluster])
    subprocess.run(["turncoat", "fetch", JOB, cluster, f"--out={out / 'run'}"], check=True)
    shutil.copy(out / "run/metrics.jsonl", record)
    for k in faults.all:  # as they are in the end, beside the copies from before each power loss
        for logs in rig.disk(k).glob(f"runs/{JOB}-*/adopted"):
            shutil.copytree(logs, record / f"workers/{k}/{time.time_ns()}" / logs.relative_to(rig.disk(k)))
    return is_well


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=PARTS)
    parser.add_argument("out", type=lambda name: Path(name).resolve())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], help="as for `turncoat submit`")
    parser.add_argument("--faults", nargs="+", help="only these, to trace a breach")
    options = parser.parse_args()
    out, count = options.out, PARTS[options.part][0]
    ns = net.enter(count)
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.environ["XDG_STATE_HOME"] = str(out / "state")
    jobs = shutil.copytree(HERE / "jobs", out / "jobs")
    shutil.copy(ROOT / "examples/lion_optimizer.py", jobs)
    (jobs / "text.txt").write_text(" ".join(str(n * n) for n in range(30_000)))
    spec_file, sets = jobs / f"{options.part}.toml", [f"--set={each}" for each in options.set]
    with ExitStack() as stack:
        stack.callback((rig := Rig(ns, out, out, count)).close)
        verdicts = [record_job(rig, options, spec_file, sets)]

    check = [sys.executable, "-m", "checks.promises", "check", out / "record", "--spec", spec_file, *sets]
    verdicts.append(holds("The seven rules", check))
    summary = json.loads((out / "run/summary.json").read_text())
    verdicts.append(holds("Every step", ["turncoat", "verify", out / "run", f"--steps=1-{summary['steps']}"]))
    if load_spec(spec_file, options.set).exchange.late == "wait":
        flags = [*sets, f"--set=steps={summary['steps']}", f"--out={out / 'calm'}"]
        subprocess.run(["turncoat", "simulate", spec_file, *flags], check=True, stdout=subprocess.DEVNULL)
        verdicts.append(
            json.loads((out / "calm/summary.json").read_text())["model_hash"] == summary["model_hash"]
        )
        print("The simulation's bits:", "holds" if verdicts[-1] else "BROKEN")
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
