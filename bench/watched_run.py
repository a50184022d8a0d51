"""A `turncoat run` as an outsider sees it: its files, its status, and signals to its own processes."""

import json
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, Self, TypeVar

import psutil
from usage import Usage

from turncoat.worker.adoptions import read_adoptions

T = TypeVar("T")
Line = dict[str, Any]

COMMAND = [sys.executable, "-P", "-m", "turncoat"]
POLL_S = 0.01
PATIENCE_S = 90.0
LOG_TAIL_CHARS = 1000
RECORDED = ("*.json", "*.jsonl", "machines/*/*.log", "machines/*/runs/*/*.log", "machines/*/runs/*/*.jsonl")


class Broken(Exception):
    """The run broke a promise, or never did what was awaited."""


class WatchedRun:
    """Runs inside a `with` block, at whose end everything that it announced is checked.

    Its logs, and who had the processors meanwhile, are kept in `record` whatever becomes of it.
    """

    def __init__(
        self, spec: Path, out: Path, sets: Iterable[str], machines: int | None, record: Path
    ) -> None:
        record.mkdir(parents=True)
        self.out, self._record, self._log = out, record, record / "printed.log"
        flags = [f"--out={out}", *(f"--set={each}" for each in sets)]
        flags += [f"--machines={machines}"] if machines else []
        self._command = [*COMMAND, "run", str(spec), *flags]
        self._steps: list[Line] = []  # each as it was first announced
        self._read_bytes = 0

    def __enter__(self) -> Self:
        self.launch()
        self.usage = Usage(self.out, self._record / "usage.jsonl")
        return self

    def __exit__(self, error: object, *_: object) -> None:
        try:
            if not self.has_ended():
                self.signal(self.everything(), signal.SIGCONT)
                self._launcher.terminate()
            self._launcher.wait(PATIENCE_S)
        finally:
            self._launcher.kill()
            self.usage.stop()
            self._keep_record()
        if error is None:
            self._check_promises()

    def launch(self) -> None:
        with self._log.open("ab") as log:
            self._launcher = subprocess.Popen(self._command, stdout=log, stderr=log)

    def has_ended(self) -> bool:
        return self._launcher.poll() is not None

    def steps(self) -> list[Line]:
        with suppress(FileNotFoundError), (self.out / "steps.jsonl").open("rb") as file:
            file.seek(self._read_bytes)
            for line in file.read().split(b"\n")[:-1]:
                self._steps.append(json.loads(line))
                self._read_bytes += len(line) + 1
        return self._steps

    def lines(self, name: str) -> list[Line]:
        return [json.loads(line) for line in (self.out / f"{name}.jsonl").read_text().split("\n")[:-1]]

    def read(self, name: str) -> Any:
        return json.loads((self.out / f"{name}.json").read_text())

    def status(self) -> Line:
        status: Line = json.loads(subprocess.check_output([*COMMAND, "status", str(self.out), "--json"]))
        return status

    def until(self, condition: Callable[[], T | None], what: str) -> T:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            had_ended = self.has_ended()
            if value := condition():
                return value
            if had_ended or time.monotonic() > deadline:
                printed = self._log.read_text()[-LOG_TAIL_CHARS:]
                raise Broken(f"never saw {what}. The run printed:\n{printed}")
            time.sleep(POLL_S)

    def await_step(self, step: int) -> None:
        while (reached := len(self.steps())) < step:
            self.until(lambda: len(self.steps()) > reached, f"step {reached + 1}")

    def listed(self, **wanted: object) -> list[Line]:
        return [entry for entry in self.read("processes") if wanted.items() <= entry.items()]

    def processes(self, entries: Iterable[Line]) -> list[psutil.Process]:
        """Those that still live and descend from our launcher, since a stale pid may be a stranger's."""
        found = []
        for entry in entries:
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(entry["pid"])
                is_ours = self._launcher.pid in (parent.pid for parent in process.parents())
                if is_ours and process.status() != psutil.STATUS_ZOMBIE:
                    found.append(process)
        return found

    def machine(self, index: int) -> list[psutil.Process]:
        """Its daemons first, and then all that they started."""
        daemons = self.processes(e for e in self.listed(machine=index) if e["role"] in ("host", "keeper"))
        return _with_descendants(daemons)

    def everything(self) -> list[psutil.Process]:
        return _with_descendants([psutil.Process(self._launcher.pid)])

    def lose_everything(self) -> None:
        """Kill the launcher and every process at once, and give the same command again."""
        everything = self.everything()
        self.signal(everything, signal.SIGKILL)
        self._launcher.wait()
        while any(map(_lives, everything)):
            time.sleep(POLL_S)
        self.launch()

    @staticmethod
    def signal(processes: Iterable[psutil.Process], number: int) -> None:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def _keep_record(self) -> None:
        for path in (path for pattern in RECORDED for path in self.out.glob(pattern)):
            copy = self._record / path.relative_to(self.out)
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(path, copy)

    def _check_promises(self) -> None:
        announced, final = self.steps(), self.lines("steps")
        if announced != final or [line["step"] for line in final] != list(range(1, len(final) + 1)):
            raise Broken("steps.jsonl changed, skipped or repeated a step")
        summary = self.read("summary")
        convicted = {each["worker"] for each in summary["convicted"] + summary["void_convictions"]}
        if honest := convicted - set(summary["attackers"]):
            raise Broken(f"the honest workers {sorted(honest)} were convicted")
        for path in self.out.glob("machines/*/runs/*/adopted/*.log"):
            adoptions = read_adoptions(path)
            for before, after in pairwise(adoptions):
                if not after.joined and after.step != before.step + 1:
                    raise Broken(f"{path} applied step {after.step} after step {before.step}")
            for step, record, model, _ in (each for each in adoptions if 1 <= each.step <= len(final)):
                line = final[step - 1]
                if not (
                    line["record_hash"].startswith(record.hex())
                    and line["model_hash"].startswith(model.hex())
                ):
                    raise Broken(f"{path} applied another step {step} than the committed one")


class Pace:
    """The times between some consecutive commits."""

    def __init__(self, *stretches: list[Line]) -> None:
        gaps_s = [b["time"] - a["time"] for lines in stretches for a, b in pairwise(lines)]
        self.steps_per_s = len(gaps_s) / sum(gaps_s)
        self.median_s, self.longest_s = statistics.median(gaps_s), max(gaps_s)

    def __str__(self) -> str:
        return f"{self.steps_per_s:.2f} steps/s, median {self.median_s:.3f} s, longest {self.longest_s:.3f} s"


def _with_descendants(processes: list[psutil.Process]) -> list[psutil.Process]:
    found = list(processes)
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            found += process.children(recursive=True)
    return found


def _lives(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
