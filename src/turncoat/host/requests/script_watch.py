"""Tells whether an attacker's process is at work on what it owes, so that a step must wait for it.

It is not while a fault stops or starves it, and is then late like any worker. So a step waits only for a
process that runs, and for a limited time.
"""

from collections.abc import Callable

from turncoat.host.requests.roll_call import MAX_DEATHS, PATIENCE
from turncoat.host.requests.starving import Starving
from turncoat.system.family import is_paused, is_runnable, processor_ns
from turncoat.system.hangs import hang_limit_s
from turncoat.worker.slate import Slate

LOOK_S = 0.1
STILL_S = 5.0  # without running, as when it is frozen. A plug-in's process wakes while its hook sleeps
AWAITED_DEATHS = 1  # of a built-in attacker, between two answers


class ScriptWatch:
    def __init__(self, worker: int, slate: Slate, has_plugin: bool) -> None:
        self.slate = slate
        self._worker, self._has_plugin = worker, has_plugin
        self._ran_ns: int | None = None
        self._is_stopped = False
        self.on_answer()

    def on_answer(self) -> None:
        """Or on the script's choice to give none yet."""
        self._deaths, self._starving = 0, Starving()
        self._worked_s = self._still_s = self._unseen_s = 0.0

    def on_new_process(self, owed: bool) -> None:
        self._deaths += owed
        self._starving = Starving()
        self._is_stopped, self._still_s = False, 0.0

    def is_running(self, pid: int | None) -> bool:
        """Or about to. A plug-in is never given up on, since it may be the cause of its own deaths."""
        if self._starving.is_starved or (self._is_stopped and processor_ns(pid) == self._ran_ns):
            return False
        return self._has_plugin or (self._deaths <= AWAITED_DEATHS and self._worked_s < hang_limit_s())

    def on_tick(self, gap_s: float, pid: int | None, all_ns: Callable[[], int] = int) -> str:
        """While it owes an answer that its script does not hold back. Returns why the run must end.

        `all_ns` gives the processor time of all the host's workers.
        """
        self._unseen_s += min(gap_s, LOOK_S)
        if self._unseen_s < LOOK_S:
            return ""
        passed_s, self._unseen_s = self._unseen_s, 0.0
        before_ns, self._ran_ns = self._ran_ns, processor_ns(pid)
        if self._ran_ns != before_ns:
            self._is_stopped, self._still_s = False, 0.0
        elif not (self._is_stopped or (pid and is_runnable(pid))):
            self._still_s += passed_s
            self._is_stopped = self._still_s >= STILL_S or bool(pid and is_paused(pid))
        self._starving.on_look(passed_s, pid, self._ran_ns, all_ns)
        self._worked_s += 0.0 if self._is_stopped or self._starving.is_starved else passed_s
        return self._verdict() if self._has_plugin else ""

    def _verdict(self) -> str:
        script, limit_s = f"the script of worker {self._worker}", hang_limit_s()
        if self._deaths >= MAX_DEATHS and self._worked_s >= limit_s:
            return (
                f"{script} is killed before it answers, perhaps for its memory: {self._deaths} times in a row"
            )
        return (
            f"{script} hung for more than {PATIENCE * limit_s:g} s"
            if self._worked_s >= PATIENCE * limit_s
            else ""
        )
