"""One supervised process, started again whenever it dies.

A thread waits for the process, so a restart follows at once. Only a process that keeps failing by
itself is restarted more slowly. Each child leads a process group, which keeps the terminal's Ctrl-C
away from it, but stays in our session: with a session each, the kernel's automatic scheduling groups
would override the workers' low priority.
"""

import logging
import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from turncoat.process.output import Output
from turncoat.system.files import cut_zeros
from turncoat.system.processes.programs import start_program
from turncoat.system.sandbox import Sandbox
from turncoat.training.arithmetic import worker_environment

STEADY_S = 10.0  # a life this long ends a crash loop
FIRST_BACKOFF_S = 0.05
MAX_BACKOFF_S = 5.0
HOLD_LOOK_S = 0.1  # a hold may be lifted early
LOOP_CRASHES = 3  # this many in a row are worth telling
OUTDATED_LOOK_S, OUTDATED_GRACE_S = 0.5, 20.0
MAX_LOG_BYTES = 64 << 20
OUTSIDE_ENDS = (-signal.SIGKILL, -signal.SIGTERM, 128 + signal.SIGTERM)  # the last: a stop in good order

log = logging.getLogger(__name__)


class StartTerms(NamedTuple):
    """For one start."""

    sandbox: Sandbox | None
    handed: bytes
    flaws: Collection[str] = ()  # of its run
    starter: socket.socket | None = None
    descriptors: Sequence[int] = ()
    are_outdated: Callable[[], bool] | None = None  # then the process is stopped, and started on new ones


class Supervised:
    """Runs `command` until it is stopped, or until `exited(code)` says that it is done.

    `prepare` is called before each start. `unstarted` hears of its errors. Only a `warm` child
    is forked from this process's starter, if there is one, and has the starter's fixed arithmetic either way.
    """

    def __init__(
        self,
        command: Sequence[str],
        log: Path,
        prepare: Callable[[], StartTerms | None] = lambda: None,
        exited: Callable[[int], bool] = lambda code: False,
        cpus: Collection[int] | None = None,
        warm: bool = False,
        unstarted: Callable[[Exception], None] = lambda error: None,
    ) -> None:
        self._command, self._warm = command, warm
        self._log = log
        self._prepare = prepare
        self._exited, self._unstarted = exited, unstarted
        self._cpus = cpus
        self._lock = threading.Lock()  # while held, `pid` is not reaped and so names our child
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._supervise, name=log.stem, daemon=True)
        self._crashes = 0
        self._started_at = 0.0
        self._last_words = ""
        self._output: Output | None = None  # of the latest process
        self.pid: int | None = None
        self.held_until = 0.0  # no start before this time.time()

    def start(self) -> None:
        self._thread.start()

    @property
    def stopping(self) -> bool:
        return self._stopping.is_set()

    @property
    def done(self) -> bool:
        return not self._thread.is_alive()

    @property
    def trouble(self) -> str | None:
        """The last words of a process that keeps crashing."""
        recovered = self.pid is not None and time.monotonic() - self._started_at > STEADY_S
        return self._last_words if self._crashes >= LOOP_CRASHES and not recovered else None

    def kill(self) -> None:
        """End the process and all that it started. Unless stopped, it starts again."""
        self.signal_group(signal.SIGKILL)

    def signal_group(self, number: int) -> None:
        with self._lock, suppress(ProcessLookupError):  # it may have been lost with its starter
            if self.pid is not None:
                os.killpg(self.pid, number)

    def stop(self, grace_s: float) -> None:
        """Ask the process to end for good, and kill it after `grace_s`. Does not wait."""
        with self._lock, suppress(ProcessLookupError):
            if self.stopping:
                return
            self._stopping.set()
            if self.pid is not None:
                os.kill(self.pid, signal.SIGTERM)
                os.killpg(self.pid, signal.SIGCONT)
        timer = threading.Timer(grace_s, self.kill)
        timer.daemon = True
        timer.start()

    def join(self, timeout_s: float | None = None) -> None:
        self._thread.join(timeout_s)

    def _supervise(self) -> None:
        while not self._stopping.wait(self._backoff_s()):
            self._started_at = time.monotonic()
            try:
                code = self._run_once()
            except OSError as error:
                self._count_crash(str(error))
                self._unstarted(error)
                continue
            except Exception as error:  # or this thread would end, and nothing would say why
                if repr(error) != self._last_words:
                    log.exception("%s could not be started", self._log.with_suffix(""))
                self._count_crash(repr(error))
                self._unstarted(error)
                continue
            if code is None or self.stopping or self._exited(code):
                return
            if code in OUTSIDE_ENDS:
                self._crashes = 0
            else:
                self._count_crash(self.last_logged() or f"exit code {code}")

    def _backoff_s(self) -> float:
        doublings = min(self._crashes - 1, 16)
        return min(MAX_BACKOFF_S, FIRST_BACKOFF_S * 2.0**doublings) if doublings > 0 else 0.0

    def _count_crash(self, last_words: str) -> None:
        steady = time.monotonic() - self._started_at > STEADY_S
        self._crashes = 1 if steady else self._crashes + 1
        self._last_words = last_words

    def _run_once(self) -> int | None:
        """The exit code, or None if it was stopped before it started."""
        while (hold_s := self.held_until - time.time()) > 0:
            if self._stopping.wait(min(hold_s, HOLD_LOOK_S)):
                return None
        terms = self._prepare() or StartTerms(None, b"")
        self._log.parent.mkdir(parents=True, exist_ok=True)
        if self.stopping:
            return None
        self._output = Output(self._append)
        with closing(self._output):
            return self._run(self._output, terms)

    def _append(self, data: bytes) -> None:
        cut_zeros(self._log)
        with self._log.open("ab") as file:
            file.write(data)
            file.flush()
            os.fdatasync(file.fileno())
            if file.tell() > MAX_LOG_BYTES:
                self._log.replace(self._log.with_suffix(".old.log"))

    def _run(self, output: Output, terms: StartTerms) -> int:
        environment, outputs = (
            worker_environment(terms.flaws) if self._warm else None,
            [output.descriptor] * 2,
        )
        process = start_program(
            self._command,
            outputs,
            terms.descriptors,
            env=environment,
            leads=True,
            cold=not self._warm,
            sandbox=terms.sandbox,
            handed=terms.handed,
            starter=terms.starter,
        )
        with self._lock:
            self.pid = process.pid
            self._started_at = time.monotonic()
            if self.stopping:
                process.send_signal(signal.SIGKILL)
        if self._cpus:
            with suppress(ProcessLookupError):
                os.sched_setaffinity(process.pid, self._cpus)
        has_exited = threading.Event()
        if terms.are_outdated:
            threading.Thread(target=self._renew, args=(terms.are_outdated, has_exited), daemon=True).start()
        process.await_exit()
        with self._lock:
            has_exited.set()
        self.kill()  # whatever it left, while its pid still reserves the group
        with self._lock:
            self.pid = None
            return process.wait()

    def _renew(self, is_outdated: Callable[[], bool], has_exited: threading.Event) -> None:
        while not (is_outdated() or has_exited.wait(OUTDATED_LOOK_S)):
            pass
        for number in (signal.SIGTERM, signal.SIGKILL):
            with self._lock, suppress(ProcessLookupError):
                if self.pid is not None and not has_exited.is_set():
                    os.kill(self.pid, number)
            has_exited.wait(OUTDATED_GRACE_S)

    def last_logged(self) -> str:
        return self._output.last_line() if self._output else ""
