"""The links between hosts, which behave as `node.mesh` does over TCP.

A lane keeps its frames in order. A short cut delays them. A long cut, a reset or the receiver's death
loses them, and all that is sent until the sender has noticed and connected again.
"""

import math
from collections import Counter, deque

CONTROL, BULK = 0, 1
UNACKNOWLEDGED_S = 3.0
RECONNECT_S = 0.2
BULK_BYTES = 250_000  # that each bulk frame stands for
PACKET_BYTES = 1400


class Network:
    def __init__(self, world):
        self._world = world
        self._cuts = Counter()  # by sender and receiver
        self.caps = {}  # bytes a second, by machine and "out" or "in". All its lanes share one queue
        self.bursts = Counter()  # bytes that such a link lets pass at once after a rest
        self.waits = {}  # by machine, a function that gives how long other programs delay a frame there
        self.bulk_bytes, self.bytes_per_s = BULK_BYTES, math.inf  # of each lane, without a cap
        self._free_at = Counter()
        self.only_small = Counter()  # by sender and receiver, if large packets are dropped

    def sent_at(self, source, target, size):
        """When a frame that is sent now has passed the capped links on its way."""
        time = self._world.clock.now
        for link in (source, "out"), (target, "in"):
            if link in self.caps:
                rate = self.caps[link]
                self._free_at[link] = max(time - self.bursts[link] / rate, self._free_at[link]) + size / rate
                time = max(time, self._free_at[link])
        waits_s = (self.waits[end](size) for end in (source, target) if end in self.waits)
        return time + size / self.bytes_per_s + sum(waits_s)

    def passes(self, source, target):
        return not self._cuts.get((source, target))

    def joins(self, one, other):
        return self.passes(one, other) and self.passes(other, one)

    def cut(self, pairs):
        self._cuts.update(pairs)
        for lane in self._lanes(pairs):
            lane.on_cut()

    def heal(self, pairs):
        self._cuts.subtract(pairs)
        for lane in self._lanes(pairs):
            self._world.clock.after(self._world.random.uniform(0, RECONNECT_S), lane.deliver)

    def reset(self, pairs, notice_s):
        for lane in self._lanes(pairs):
            lane.reset(notice_s * self._world.random.uniform(0.8, 1))

    def _lanes(self, pairs):
        nodes = self._world.nodes
        links = [nodes[source].links.get(target) for source, target in pairs if source in nodes]
        return [lane for link in links if link for lane in link]


class Lane:
    def __init__(self, world, sender, target, kind):
        self._world, self._sender, self._target, self._kind = world, sender, target, kind
        self.up = False  # as the sender sees it
        self._receiver = None  # the node at the other end, while frames get there
        self._frames = deque()
        self._due_at = 0.0
        self._connections = 0
        self._connect_later()

    def send(self, frame, size=None):
        if self._receiver:
            world = self._world
            size = len(frame) if self._kind == CONTROL else size or world.network.bulk_bytes
            if size > PACKET_BYTES and world.network.only_small[self._sender.machine, self._target]:
                self._due_at = math.inf
                world.clock.after(UNACKNOWLEDGED_S, self._time_out, self._connections)
            if self._due_at == math.inf:  # and so is all behind it
                return
            sent_at = world.network.sent_at(self._sender.machine, self._target, size)
            self._due_at = max(self._due_at, sent_at + world.latency_s(self._kind))
            self._frames.append((self._due_at, frame))
            world.clock.at(self._due_at, self.deliver)

    def deliver(self):
        world, frames, source = self._world, self._frames, self._sender.machine
        if not world.network.passes(source, self._target):
            if not self._sender.process.alive:
                frames.clear()
            return
        while frames and frames[0][0] <= world.clock.now:
            receiver = self._receiver
            handler = receiver.on_control if self._kind == CONTROL else receiver.on_bulk
            receiver.process.post((source, self._kind), handler, source, frames.popleft()[1])

    def stall(self, seconds):
        """As when TCP waits to send a lost packet again."""
        self._due_at = max(self._due_at, self._world.clock.now + seconds)

    def on_cut(self):
        self._world.clock.after(UNACKNOWLEDGED_S, self._time_out, self._connections)

    def reset(self, notice_s):
        if self._receiver:
            self._receiver, self._due_at = None, self._due_at if self._due_at < math.inf else 0.0
            self._frames.clear()
            self._sender.process.later(notice_s, self._notice, source="link")

    def _time_out(self, connection):
        passes = self._due_at < math.inf and self._world.network.passes(self._sender.machine, self._target)
        if connection == self._connections and not passes:
            self.reset(0)

    def _notice(self):
        self.up = False
        self._sender.on_link(self._target, False)
        self._connect_later()

    def _connect_later(self):
        self._sender.process.later(
            self._world.random.uniform(0.001, RECONNECT_S), self._connect, source="link"
        )

    def _connect(self):
        world, receiver = self._world, self._world.nodes.get(self._target)
        if (
            not receiver
            or receiver.process.pauses
            or (world.lineups and self._sender.machine not in receiver.links)
            or not world.network.passes(self._sender.machine, self._target)
        ):
            self._connect_later()
            return
        self.up, self._receiver = True, receiver
        self._connections += 1
        if all(lane.up for lane in self._sender.links[self._target]):
            self._sender.on_link(self._target, True)
