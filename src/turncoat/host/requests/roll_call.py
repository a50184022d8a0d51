"""Keeps hearing a worker whose attack is a plug-in, after a step has gone on without it.

Its hook may raise or hang later than the step's deadline, and that must still end the run. So a request
that it has been sent stays whole after it is withdrawn, until the worker answers a roll call, which it
does once it is through with all that came before. It is sent nothing else meanwhile.
"""

from collections.abc import Callable

from turncoat.system.failures import Failure
from turncoat.system.family import is_paused
from turncoat.system.hangs import hang_limit_s
from turncoat.worker.frames import Answer, Request, SliceRequest

LOOK_S = 0.5
PATIENCE = 10  # times the hang limit, for a hook that holds the GIL and so cannot be reported by its worker
MAX_DEATHS = 8  # in a row, each with a request in hand

OnError = Callable[[Failure], None]


def script_error(request: Request, answer: Answer) -> Failure:
    claim = request.claim
    what = f"the script of worker {claim.signer} raised at step {claim.step}"
    return answer.failure.saying(f"{what}:\n{answer.error}")


class RollCall:
    def __init__(self, worker: int) -> None:
        self._worker = worker
        self._deaths = 0
        self.is_killed = False  # by a fault, so that this process's death does not count
        self._reset()

    def _reset(self) -> None:
        self.number = 0  # of the call that is awaited, if any
        self.postponed: list[int] = []  # the numbers of the requests that wait for its answer
        self.is_excused = False
        self._overdue: dict[int, tuple[Request, object, OnError]] = {}  # with the blocks that each refers to
        self._waited_s = self._looked_s = 0.0

    def keep(self, request: Request, holds: object, on_error: OnError) -> None:
        """A slice's blocks are a whole step's pieces, which are too large to keep. The slate says so."""
        holds = None if isinstance(request, SliceRequest) else holds
        self._overdue[request.number] = request, holds, on_error

    def on_input(self) -> None:
        self._deaths = 0

    def on_present(self) -> None:
        self._deaths = 0
        self._reset()

    def on_late(self, answer: Answer) -> None:
        if answer.error and answer.number in self._overdue:
            request, _, on_error = self._overdue[answer.number]
            on_error(script_error(request, answer))

    def on_new_process(self, had_live: bool) -> str:
        """This and the next return why the run must end, if it must."""
        self._deaths += not self.is_killed and (had_live or bool(self._overdue))
        self.is_killed = False
        self._reset()
        if self._deaths < MAX_DEATHS:
            return ""
        return f"the script of worker {self._worker} crashes: {self._deaths} processes in a row died on it"

    def on_tick(self, gap_s: float, pid: int | None) -> str:
        self._waited_s += min(gap_s, LOOK_S)
        if self._waited_s < self._looked_s + LOOK_S:
            return ""
        self.is_excused = pid is None or is_paused(pid)
        self._waited_s = self._looked_s = 0.0 if self.is_excused else self._waited_s
        if self._waited_s < PATIENCE * hang_limit_s():
            return ""
        return f"the script of worker {self._worker} hung for more than {PATIENCE * hang_limit_s():g} s"
