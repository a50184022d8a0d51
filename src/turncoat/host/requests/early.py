"""Requests for inputs that are made on a guessed seal, before the protocol has asked for them.

Their answers are kept back. The protocol takes over those that it would have made itself, with the same basis
and momentum, and never hears of the others. So a worker signs nothing that it would not on a candidate.
"""

from collections.abc import Callable, Mapping
from typing import Generic, NamedTuple, TypeVar

R = TypeVar("R")


class EarlyTimes(NamedTuple):
    asked_at: float
    answered_at: list[float]
    is_complete: bool


class EarlyRequests(Generic[R]):
    def __init__(self, basis: bytes, now: float) -> None:
        self.basis, self._asked_at = basis, now
        self.requests: dict[int, R] = {}  # this and the next are by worker
        self._momenta: dict[int, bytes] = {}
        self.answers: list[Callable[[], None]] = []  # each tells of one
        self._answered_at: list[float] = []

    def add(self, worker: int, momentum: bytes, request: R) -> R:
        self.requests[worker], self._momenta[worker] = request, momentum
        return request

    def keep(self, tell: Callable[[], None], now: float) -> None:
        self.answers.append(tell)
        self._answered_at.append(now)

    def take(self, basis: bytes, momenta: Mapping[int, bytes]) -> dict[int, R]:
        """Those that ask for just this. The others stay in `requests`."""
        same = [w for w in self.requests if momenta.get(w) == self._momenta[w]] if basis == self.basis else []
        return {worker: self.requests.pop(worker) for worker in same}

    @property
    def times(self) -> EarlyTimes:
        return EarlyTimes(self._asked_at, [*self._answered_at], len(self._answered_at) == len(self._momenta))

    def head_start_s(self, now: float) -> float:
        """For the deadline. It ends once half have answered, so to delay a seal does not stretch it."""
        return min(self._answered_at[len(self._momenta) // 2 :], default=now) - self._asked_at
