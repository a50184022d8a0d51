"""What all of a host's ports share: its configuration, its memory, its logs, and how it fails."""

import asyncio
import os
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from turncoat.exchange.threads import Inbox
from turncoat.exchange.timeline import Timeline
from turncoat.host.aggregation.room_ahead import with_room_ahead
from turncoat.host.copies.copy_server import Replay
from turncoat.host.health.phases import Phases
from turncoat.host.health.troubles import Troubles
from turncoat.ledger.cluster import Cluster
from turncoat.process.exits import exit_code
from turncoat.protocol.agent import Agent
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import planned_ends, read_manifest
from turncoat.protocol.messages import (
    Ticket,
)
from turncoat.protocol.placement import working_machines
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.errors import as_reason
from turncoat.system.disk import require_working
from turncoat.system.failures import Failure
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Lab, PhaseHook


@dataclass(frozen=True)
class Config:
    cluster: Cluster
    machine: int
    machines: Sequence[int]  # as in `Setting`
    bundle: Path
    machine_folder: Path
    folder: Path
    cores: int
    home: Sequence[int]  # processors for the host itself, if it is to keep to some
    worker_keys: Sequence[bytes]
    lab: Lab
    on_phase: PhaseHook
    fork_server_command: Sequence[str]
    replay: Replay
    check_code: Callable[[], None]  # raises OSError if this machine's copy of a plug-in is damaged
    disks_beside: Sequence[Path] = ()  # of the keepers on this computer that have no host
    shelf: Sequence[int] = ()
    leaving: Sequence[int] = ()  # as in `Setting`


class BasePorts:
    agent: Agent  # made last, since it is given the ports

    def __init__(
        self, config: Config, on_started: Callable[[], None], leave: Callable[[str | None], None]
    ) -> None:
        """`leave` ends the process, with a reason if this machine may not take part in the run."""
        self._config, self._machine, self._lab, self._leave = config, config.machine, config.lab, leave
        manifest, _ = read_manifest(config.bundle)
        self._manifest, self._has_failed = manifest, False
        spec, layout, cluster = manifest.spec, manifest.layout, config.cluster
        capacities = [machine.cores for machine in cluster.machines]
        setting = Setting(
            spec, layout.stripes, capacities, cluster.keepers, config.machines, leaving=config.leaving
        )
        setting = replace(setting, ends=planned_ends(config.bundle), first=config.lab.first)
        setting = with_room_ahead(setting, layout.input_bytes)
        timing = Timing.for_hosts(manifest.size, spec.drawn, len(working_machines(setting)))
        self.timing = replace(timing, spread=manifest.spread)
        self._setting, self._arena = setting, Arena(layout)
        self._troubles = Troubles(config.folder)
        self._timeline = Timeline()
        self.phases = Phases(config.folder, self._timeline)

        self._inbox = Inbox(asyncio.get_running_loop())

    def now(self) -> float:
        return time.monotonic()

    def has_caught_up(self) -> bool:
        return self.agent.lead is not None and self.agent.host.step >= self.agent.lead.step

    def _fail(self, reason: Failure | str) -> None:
        """Not on another thread, or a step could commit meanwhile."""
        if not self._has_failed:
            status, self._has_failed = self._status_for(reason), True
            self.agent.on_failure(status)

    def _fail_seal(self, ticket: Ticket, failure: Failure) -> None:
        """For a seal that has not been abandoned. Until it is proposed, the audits may yet discard it."""
        if (host_seal := self.agent.host.host_seal_of(ticket)) and not host_seal.proposed:
            host_seal.on_failure(self._status_for(failure))
        else:
            self._fail(failure)

    def _status_for(self, reason: Failure | str) -> Status:
        """A machine's own disk fails no run. A mere sentence is the host's own verdict on the experiment."""
        failure = reason if isinstance(reason, Failure) else Failure(as_reason(reason))
        try:
            require_working(self._config.folder)
            self._config.check_code()
        except OSError as error:  # the supervisor mends the bundle, and waits for the disk
            print(reason, error, sep="\n", file=sys.stderr, flush=True)
            os._exit(exit_code(error))
        if failure.blame == "machine":  # as for another disk. The run ends once all machines say so
            self._leave(failure.text)
        return Status("failed", failure.text)

    def _as_leader(self, handler: Callable[..., None], *args: Any) -> None:
        """Call a handler, and count its processor time if this machine leads."""
        began_s = time.thread_time() if self.agent.leader else None
        handler(*args)
        if began_s is not None:
            self.phases.leader_s += time.thread_time() - began_s

    def _on_host_seal(self, ticket: Ticket, handler: Callable[..., None], *args: Any) -> None:
        if host_seal := self.agent.host.host_seal_of(ticket):
            handler(host_seal, *args)
