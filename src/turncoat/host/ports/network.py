"""The messages between this host and the others."""

from abc import ABC, abstractmethod
from collections.abc import Callable

import msgspec

from turncoat.exchange.mesh import Mesh
from turncoat.host.ports.base import Config
from turncoat.host.ports.workers import WorkerPorts
from turncoat.protocol.messages import (
    Arrived,
    Message,
    Ping,
    Probe,
    ToLeader,
    Vitals,
)
from turncoat.protocol.placement import linked_machines
from turncoat.protocol.ports import Setting

_messages: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


class NetworkPorts(WorkerPorts, ABC):
    def __init__(
        self, config: Config, on_started: Callable[[], None], leave: Callable[[str | None], None]
    ) -> None:
        super().__init__(config, on_started, leave)
        self._mesh = Mesh(config.cluster, self._manifest.run, self._machine, self._peers(self._setting))
        self.take_segments = self._mesh.take_segments
        self.unacknowledged_s = self._mesh.unacknowledged_s
        self._last_sent: tuple[Message | None, bytes] = None, b""

    @abstractmethod
    def _on_message(self, machine: int, message: Message) -> None: ...

    def _peers(self, setting: Setting) -> list[int]:
        return [machine for machine in linked_machines(setting) if machine != self._machine]

    def send(self, machine: int, message: Message) -> None:
        if isinstance(message, Vitals):
            self.phases.on_vitals(message, self.agent.leader.relief.accounts if self.agent.leader else {})
        elif isinstance(message, Arrived):
            self.phases.on_arrived(message)
        if machine == self._machine:
            self._inbox.post(self._on_message, machine, message)
        elif isinstance(message, Probe):  # a large one would hold up the pings behind it
            self._mesh.send_bulk(machine, msgspec.msgpack.encode(message))
        else:
            if message is not self._last_sent[0]:  # many go to every member
                self._last_sent = message, msgspec.msgpack.encode(message)
            self._mesh.send_control(machine, self._last_sent[1])
            if isinstance(message, ToLeader):
                self._timeline.note(f"sends {type(message).__name__}")

    def on_control(self, machine: int, header: bytes) -> None:
        if isinstance(message := _messages.decode(header), Ping):  # only ticks and later messages read it
            self._inbox.leave(self._on_ping, machine, message, self.now())
        else:
            self._inbox.post(self._on_message, machine, message)

    def _on_ping(self, machine: int, ping: Ping, came_at: float) -> None:
        """If it has waited for longer than a tick, this host stood still, and newer ones may be behind it."""
        self.agent.on_ping(machine, ping, max(came_at, self.now() - self.timing.tick_s))

    def on_link(self, machine: int, up: bool) -> None:
        self._timeline.note("gains a link" if up else "loses a link", machine)
        self._inbox.post(self.agent.on_link, machine, up)
