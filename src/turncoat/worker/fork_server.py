"""The process that loads PyTorch once for a machine, and forks its workers and referees.

It checks first that this machine's arithmetic is the run's. It never learns the run's seed, any key
or who attacks: a child hears who it is from the host, on its own socket.

It is no `Starter`, whose work for each child is too dear for hundreds (journal/starting-processes.md).
"""

import gc
import os
import select
import signal
import socket
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from turncoat.defenses import make_defense, plugin_files_of
from turncoat.plugins.lending import Lender
from turncoat.plugins.process import plugin_at, show
from turncoat.spec import PluginError, SpecError
from turncoat.system.floats import make_usual
from turncoat.system.milestones import reached, start_log
from turncoat.system.packets import receive_whole
from turncoat.system.processes import fork
from turncoat.system.scheduling import keep_off
from turncoat.training import arithmetic
from turncoat.training.probes import unlike_parts
from turncoat.worker import understudy
from turncoat.worker.adoptions import Bulletin
from turncoat.worker.arena import ArenaView
from turncoat.worker.frames import ForkServerSetup
from turncoat.worker.hooks import Conduct
from turncoat.worker.memory import gather_own_pages
from turncoat.worker.old_floats import floats_of_workers
from turncoat.worker.repeaters import FreshRepeaters, Repeaters
from turncoat.worker.worker import Kit, Worker

if TYPE_CHECKING:
    from turncoat.training.task import Task

OnReaped = Callable[[list[int]], None]

READY = b"ready"
MAX_REFUSAL_CHARS = 2000
MANY_WORKERS = 256  # whose forks take seconds (journal/one-host.md)
FORKERS = 4  # processes that share those forks
REAP_S = 1.0  # not at once, so that a host that sees a socket close can read how its process died


def serve(make_conduct: Callable[[bytes, "Task", Path], Conduct]) -> None:
    """Serve the host on the socket whose descriptor is the first argument."""
    host = socket.socket(fileno=int(sys.argv[1]))
    with suppress(ConnectionError):  # the host has died, and our signal is on its way
        if order := receive_whole(host):
            _serve(host, msgspec.msgpack.decode(order, type=ForkServerSetup), make_conduct)


def _serve(
    host: socket.socket, plan: ForkServerSetup, make_conduct: Callable[[bytes, "Task", Path], Conduct]
) -> None:
    start_log()
    bundle = Path(plan.bundle)
    plugins = {plugin_at(bundle / file): False for file in plugin_files_of(plan.spec.defense).values()}
    plugins |= {plugin_at(Path(file)): True for file in plan.plugins}  # whose results no host repeats
    for plugin in plugins:
        plugin.warm_up()
    arithmetic.pin()
    from turncoat.training.harmless_probe import probe_apart
    from turncoat.training.task import Task

    reached("the fork server has loaded PyTorch")
    arena = ArenaView(plan.arena)
    try:
        lenders = [plugin.load_for_workers(twice) for plugin, twice in plugins.items()]
        make_usual(floats_of_workers(plan.spec, bundle))
        unlike = unlike_parts(plan.probes, bundle, make_defense(plan.spec, bundle).root_size)
        probe, task = probe_apart(plan.spec, bundle), Task(bundle)
        if task.device:
            task.device.share(plan.arena, arena.memory)
            task.device.share(plan.outboxes)
            task.device.listener = host.fileno()
        refusal = _why_refused(plan, task, probe, unlike)
        defense = make_defense(plan.spec, bundle, task.data_seed)
    except PluginError as error:
        refusal = cannot_load(error)
    except SpecError as error:  # of its device
        refusal = str(error)
    if refusal:
        host.send(refusal.encode(errors="replace"))
        return
    conduct = partial(_conduct, make_conduct, task, bundle)
    kit = Kit(task, defense, arena, plan.outboxes, Bulletin(arena.array(plan.bulletin).data), conduct)
    kit.has_attack_plugins = bool(plan.plugins)
    if task.wants_second_process:
        kit.repeaters = Repeaters(task, arena, plan.cores, plan.spec.workers, plan.outboxes)
    if task.runs_own_code:
        kit.fresh_repeaters = FreshRepeaters(task, arena, plan.spec.steps)
    show(plan.arena, kit.arena.memory)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    gc.collect()
    gc.freeze()  # or the children's collections would copy every page of objects that they share
    if plan.spec.workers >= MANY_WORKERS:
        gather_own_pages()
    if task.is_stack:
        keep_off(plan.spared)
    reached("the fork server has passed the probe")
    host.send(READY)
    host.setblocking(False)
    if plan.spec.workers >= MANY_WORKERS:
        # If one of these dies so do its children, and the others fork them again.
        for _ in range(FORKERS - 1):
            fork(partial(_fork_on_request, host, kit))

    def keep_repeaters(ended: list[int]) -> None:
        for repeaters in filter(None, [kit.repeaters, kit.fresh_repeaters]):
            repeaters.keep_up(ended, partial(_leave, host, kit))

    keep_repeaters([])
    _fork_on_request(host, kit, keep_repeaters, lenders)


def _leave(host: socket.socket, kit: Kit) -> None:
    host.close()
    os.close(kit.outboxes)


def _fork_on_request(
    host: socket.socket, kit: Kit, on_reaped: OnReaped = lambda ended: None, lenders: Sequence[Lender] = ()
) -> None:
    with suppress(ConnectionError):  # the host has died
        for kind, descriptor in _births(host, on_reaped, lenders):
            fork(partial(_run_child, host, kit, kind, descriptor))
            os.close(descriptor)


def _births(
    host: socket.socket, on_reaped: OnReaped, lenders: Sequence[Lender]
) -> Iterator[tuple[bytes, int]]:
    """The kind and socket of each process to fork, until the host has gone. The dead are reaped meanwhile."""
    waiting, asked = select.poll(), {lender.asked.fileno(): lender for lender in lenders}
    for descriptor in host.fileno(), *asked:
        waiting.register(descriptor, select.POLLIN)
    while True:
        reap_at = time.monotonic() + REAP_S
        while (left_s := reap_at - time.monotonic()) > 0 and (ready := waiting.poll(1000 * left_s)):
            for descriptor in asked.keys() & dict(ready):
                asked[descriptor].answer()
            with suppress(BlockingIOError):  # another has taken it
                kind, descriptors, _, _ = socket.recv_fds(host, 1, 1)
                if not descriptors:
                    return
                yield kind, descriptors[0]
        ended = []
        with suppress(ChildProcessError):
            while pid := os.waitpid(-1, os.WNOHANG)[0]:
                ended.append(pid)
        on_reaped(ended)


def cannot_load(error: PluginError) -> str:
    """Why a machine is turned away. The run's checks have loaded the same file, so others may manage."""
    return f"a plug-in fails as it is loaded there:\n{str(error).strip()[-MAX_REFUSAL_CHARS:]}"


def _conduct(
    make: Callable[[bytes, "Task", Path], Conduct], task: "Task", bundle: Path, script: bytes
) -> Conduct:
    return make(script, task, bundle)


def _why_refused(plan: ForkServerSetup, task: "Task", probe: bytes | None, unlike: str) -> str:
    if plan.arithmetic > arithmetic.VERSION:
        return f"the run has arithmetic version {plan.arithmetic}, and this release has {arithmetic.VERSION}"
    if (probe := probe or task.probe()) != plan.probe:
        return (
            f"this machine's arithmetic differs: its probe gradient has hash {probe.hex()[:16]}, and the "
            f"run's has {plan.probe.hex()[:16]}. Compare its PyTorch build and processor with the others'"
        )
    if unlike:
        return (
            f"this machine's arithmetic differs: its probe of {unlike} has other bits than the run's. "
            "Compare its Python, NumPy, PyTorch and processor with the others'"
        )
    return ""


def _run_child(host: socket.socket, kit: Kit, kind: bytes, descriptor: int) -> None:
    host.close()
    with suppress(ConnectionError):  # the host stopped it while it was starting
        if kind == understudy.BIRTH:
            understudy.serve(kit.task, kit.arena, socket.socket(fileno=descriptor))
        else:
            Worker(kit, socket.socket(fileno=descriptor)).serve()
