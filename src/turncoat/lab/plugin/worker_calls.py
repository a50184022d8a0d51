"""A worker's calls of its attack plug-in, with what it offers that plug-in meanwhile."""

from collections.abc import Callable, Iterable
from dataclasses import fields
from typing import Any

import msgspec

from turncoat.lab.attacks.base import Batch, CraftedAttack, Tamper, Turn
from turncoat.lab.attacks.solo import write_scaled
from turncoat.lab.plugin import hooks
from turncoat.lab.plugin.guard import Guard
from turncoat.lab.plugin.job import FETCHED
from turncoat.plugins.process import Server
from turncoat.protocol.statements import Signed, Statement
from turncoat.spec.layout import Bytes, Floats
from turncoat.training.randomness import carried_states, take_carried
from turncoat.worker.hooks import InputJob, Reply

PLAIN = "step", "worker", "draft", "patience_s"


def has_own_input(guard: Guard) -> bool:
    """Whether its workers do more than send what the lab has crafted."""
    return type(guard.attack).write_input is not CraftedAttack.write_input


def write_input(guard: Guard, job: InputJob, turn: Turn, anew: bool = False) -> bool:
    """Whether the plug-in has written an input."""
    if guard.inherits("write_input"):
        return guard.attack.write_input(job, turn) is not None
    layout = {each.name: getattr(job.task.layout, each.name) for each in fields(job.task.layout)}
    told = {"layout": layout, "classes": job.task.classes} | {name: getattr(job, name) for name in PLAIN}

    def ask(own: Server) -> Bytes | None:
        written: Bytes | None = guard.ask_of(
            own, hooks.write_input, told, _plain(turn), offers=_Work(job, own).offers
        )
        return written

    if (written := guard.plugin.run(ask, anew)) is not None:
        job.out[:] = written
    return written is not None


def audit(guard: Guard, turn: Turn, committed: bytes, recompute: Callable[[], bytes]) -> bytes | None:
    digest: bytes | None = guard.without_trace(
        hooks.audit, _plain(turn), committed, offers={"recompute": recompute}
    )
    return digest


def own(guard: Guard, turn: Turn, result: Floats) -> Floats | None:
    answer: Floats | None = guard.without_trace(hooks.own, _plain(turn), result)
    return answer


def speak(guard: Guard, turn: Turn, reply: Reply, frames: Iterable[bytes]) -> list[bytes]:
    offers = {
        "sign": lambda statement: reply.signer.sign(msgspec.convert(statement, Statement)),
        "frame": lambda signed: reply.frame(msgspec.convert(signed, Signed)),
    }
    told = _plain(turn), reply.signed, reply.patience_s, reply.asked_at, list(frames)
    return guard.said(guard.ask(hooks.speak, *told, offers=offers)) or []


def _plain(turn: Turn) -> dict[str, Any]:
    return {each.name: getattr(turn, each.name) for each in fields(turn)}


class _Work:
    """The other end of `job.Job` and `job.Task`."""

    def __init__(self, job: InputJob, own: Server) -> None:
        self._job, self._task, self._server = job, job.task, own
        self._arrays = {name: getattr(job, name) for name in FETCHED}
        self.offers: dict[str, Callable[..., Any]] = {
            "fetch": self._arrays.__getitem__,
            "task": self._on_task,
            "encode": self._encode,
            "batch": job.task.batch,
        }

    def _on_task(self, name: str, states: Any, tampers: bool, *arguments: Any) -> object:
        work: dict[str, Callable[..., object]] = {
            "write_scaled": self._write_scaled,
            "compute_input": self._compute_input,
            "gradient": self._task.gradient,
        }
        take_carried(states)
        return work[name](*map(self._array, arguments), self._tamper if tampers else None), carried_states()

    def _write_scaled(self, factor: float, tamper: Tamper | None) -> tuple[Bytes, float]:
        return self._job.out, write_scaled(self._job, factor, tamper)

    def _compute_input(
        self, model: Floats, step: int, worker: int, parent: Bytes | None, tamper: Tamper | None
    ) -> tuple[Bytes, float]:
        return self._job.out, self._task.compute_input(model, step, worker, parent, self._job.out, tamper)

    def _encode(self, gradient: Floats, step: int, worker: int, parent: object) -> Bytes:
        self._task.encode(gradient, step, worker, self._array(parent), self._job.out)
        return self._job.out

    def _tamper(self, x: Any, y: Any) -> Batch:
        (x, y), states = self._server.ask("tamper", x, y, carried_states())
        take_carried(states)
        return x, y

    def _array(self, given: Any) -> Any:
        return self._arrays[given] if isinstance(given, str) else given
