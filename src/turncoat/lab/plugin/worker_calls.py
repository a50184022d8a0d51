"""A worker's calls of its attack plug-in, with what it offers that plug-in meanwhile."""

from collections.abc import Callable, Iterable
from dataclasses import fields
from typing import Any

import msgspec
import numpy as np

from turncoat.defenses.pieces import Array
from turncoat.lab.attacks.base import Batch, CraftedAttack, Turn
from turncoat.lab.attacks.solo import write_scaled
from turncoat.lab.plugin import hooks
from turncoat.lab.plugin.guard import Guard
from turncoat.lab.plugin.job import FETCHED
from turncoat.plugins.channel import Offers
from turncoat.plugins.process import PluginServer
from turncoat.protocol.statements import Signed, Statement
from turncoat.spec.layout import Floats
from turncoat.training.randomness import carried_states, take_carried
from turncoat.worker.hooks import InputJob, Reply

PLAIN = "step", "worker", "draft", "patience_s"


def has_own_input(guard: Guard) -> bool:
    """Whether its workers do more than send what the lab has crafted."""
    return type(guard.attack).write_input is not CraftedAttack.write_input


def write_input(guard: Guard, job: InputJob, turn: Turn, anew: bool = False) -> bool:
    """Whether the plug-in has written an input. It does so twice, since nobody else may before the commit."""
    if guard.inherits("write_input"):
        return guard.attack.write_input(job, turn) is not None
    layout = {each.name: getattr(job.task.layout, each.name) for each in fields(job.task.layout)}

    def ask(own: PluginServer) -> bool:
        given = {name: getattr(job, name) for name in PLAIN}
        given |= {name: array for name in FETCHED if own.point_to(array := getattr(job, name))}
        out = own.board(job.out.shape, np.uint8)
        told = (layout, job.task.classes, given), out, _plain(turn)
        has_written, repeats = guard.ask_of(
            own, hooks.write_input, *told, offers=_Work(job, own, guard).offers
        )
        if not repeats:
            raise guard.wavers()
        if has_written:
            job.out[:] = out
        return bool(has_written)

    return guard.plugin.run(ask, anew)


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

    def __init__(self, job: InputJob, own: PluginServer, guard: Guard) -> None:
        self._job, self._server, self._guard = job, own, guard
        self._task: Any = job.task
        self._arrays = {name: getattr(job, name) for name in FETCHED}
        self.offers: Offers = {
            "fetch": self._arrays.__getitem__,
            "task": self._on_task,
            "batch": job.task.batch,
        }

    def _on_task(self, tampers: bool, name: str, *given: Any) -> object:
        """An array, a loss, and the states of the global generators if the work has seeded them."""
        arguments = [self._arrays[each] if isinstance(each, str) else each for each in given]
        task, out, tamper, loss = self._task, self._job.out, self._tamper if tampers else None, 0.0
        result: Array = out
        if name == "write_scaled":
            loss = write_scaled(self._job, arguments[0], tamper)
        elif name == "gradient":
            parent = self._job.parent if arguments[2] == self._job.worker else None
            result, loss = task.gradient(*arguments, tamper, parent)
        elif name == "compute_input":
            loss = task.compute_input(*arguments, out, tamper)
        else:
            task.encode(*arguments, out)
        (lent := self._server.lend(result.shape, result.dtype))[:] = result
        return lent, loss, name != "encode" and (tampers or not task.is_stack) and carried_states()

    def _tamper(self, x: Any, y: Any) -> Batch:
        (x, y), states = self._server.ask("tamper", x, y, carried_states(), self._guard.facts())
        take_carried(states)
        return x, y
