"""Drives the `turncoat` command, and reads a run's folder as any outside program would."""

import json
import os
import re
import subprocess
import sys
import uuid
from contextlib import suppress

import psutil

from tests.support import PATIENCE_S, alive, eventually

MARK = "TURNCOAT_TEST_MARK"  # inherited by everything that a command starts
LOGS = ("status.json", "events.jsonl", "keeper.log", "host.log")
COMMAND = [sys.executable, "-P", "-m", "turncoat"]


def without_waits(printed):
    """A command prints these lines only if the computer is slow."""
    return re.sub(r"(?m)^(checking|comparing|storing|loading|scoring|replaying) .* \([\d:]+\)\n", "", printed)


class Experiment:
    def __init__(self, spec, out):
        self.spec = spec
        self.out = out
        self.machines = 4  # of a new run whose flags name none. None leaves them to `run`: one host
        self._environment = {**os.environ, MARK: uuid.uuid4().hex}
        self._launched = []

    def add(self, tables):
        self.spec.write_text(self.spec.read_text() + "\n" + tables)

    def plant(self, fault):
        """Have every Python process of its commands begin with this code."""
        (site := self.spec.parent.with_name("site")).mkdir()
        (site / "sitecustomize.py").write_text(fault)
        self._environment["PYTHONPATH"] = str(site)

    def turncoat(self, *arguments, code=0):
        """Run one command to its end, and return all that it printed but for what it waited for."""
        done = subprocess.run(
            [*COMMAND, *map(str, arguments)],
            env=self._environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=2 * PATIENCE_S,
        )
        assert done.returncode == code, done.stdout + self.logs()
        return without_waits(done.stdout)

    def run(self, *flags, code=0):
        return self.turncoat("run", self.spec, "--out", self.out, *self._sized(flags), code=code)

    def simulated_hash(self, *flags):
        out = self.out.with_name("simulated")
        self.turncoat("simulate", self.spec, "--out", out, "--cores", 2, *flags)
        return json.loads((out / "summary.json").read_text())["model_hash"]

    def launch(self, *flags):
        """Start `turncoat run` in the background."""
        return self.start("run", self.spec, "--out", self.out, *self._sized(flags))

    def _sized(self, flags):
        is_sized = any(str(flag).startswith(("--machines", "--cores")) for flag in flags)
        if is_sized or self.machines is None or (self.out / "bundle").exists():
            return flags
        return *flags, f"--machines={self.machines}"

    def start(self, *arguments):
        self._launched.append(subprocess.Popen([*COMMAND, *map(str, arguments)], env=self._environment))
        return self._launched[-1]

    def kill_launched(self):
        for launcher in self._launched:
            launcher.kill()
            launcher.wait()

    def await_step(self, step):
        def reached():
            assert self._launched[-1].poll() is None, self.logs()
            return len(self.lines("steps")) >= step

        eventually(reached)

    def await_stall(self):
        """Wait until a scripted fault has stalled the run, and return its last committed step."""
        eventually(lambda: any(event["kind"] == "fault" for event in self.lines("events")))
        eventually(
            lambda: (now := self.status())["state"] == "stalled" and now["step"] == len(self.lines("steps"))
        )
        return self.status()["step"]

    def status(self):
        return json.loads(self.turncoat("status", self.out, "--json"))

    def read(self, name):
        return json.loads((self.out / f"{name}.json").read_text())

    def lines(self, name):
        path = self.out / f"{name}.jsonl"
        return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []

    def listed(self, **wanted):
        """The living processes that processes.json lists with these values."""
        found = []
        for entry in self.read("processes"):
            with suppress(psutil.NoSuchProcess):
                if wanted.items() <= entry.items() and alive(process := psutil.Process(entry["pid"])):
                    found.append(process)
        return found

    def survivors(self):
        """Every living process that descends from one of our commands. Its `info` outlasts it."""
        psutil.process_iter.cache_clear()  # or it takes a process for a dead one that had its pid
        marked = psutil.process_iter(["environ", "cmdline"])
        return [
            p for p in marked if (p.info["environ"] or {}).get(MARK) == self._environment[MARK] and alive(p)
        ]

    def logs(self):
        paths = [path for name in LOGS for path in sorted(self.out.rglob(name))]
        return "".join(f"\n{path}:\n{path.read_text()[-1500:]}" for path in paths)
