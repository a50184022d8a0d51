"""What lies under the real `Runner`, with its real jobs, groups and mailbox: threads, and their work.

A thread is a generator. It yields the size of some work to do, or None while it waits for frames or a seal.
`take_step` here takes the turns of the real one in the same order, on digests in place of vectors.
"""

import operator
from concurrent.futures import Future
from types import SimpleNamespace

import msgspec
import numpy as np

from tests.simulation.arithmetic import advance, crafted_vectors, pool, sight, slice_of
from tests.simulation.network import BULK
from turncoat.exchange.mailbox import Abandoned, Part
from turncoat.host.aggregation.lull import MOST_WAIT_S
from turncoat.host.jobs import THREADS
from turncoat.protocol.entries import contents_of
from turncoat.protocol.ports import Built
from turncoat.protocol.record import quorum
from turncoat.protocol.statements import hash_of
from turncoat.worker.hooks import Seen

SMALL = {"owners": 100, "balance": 100}  # bytes of the frames with these purposes

_parts = msgspec.msgpack.Decoder(Part)


class Mesh:
    def __init__(self, links):
        self._links = links

    def send_bulk(self, machine, header, arrays):
        part = _parts.decode(header)
        self._links[machine][BULK].send((part, arrays[0]), SMALL.get(part.purpose))


class Threads:
    """Stands for `Jobs`."""

    inbox = SimpleNamespace(post=operator.call, post_first=operator.call)

    def __init__(self, node):
        self._node, self._waiting, self.pool = node, [], self
        self.working = 0

    def submit(self, call, *args):
        self._node.work(0.01, call, *args)

    submit_first = submit

    def later(self, delay_s, call, *args):
        calls = [call]
        self._node.process.later(delay_s, lambda: calls and call(*args), source="timer")
        return SimpleNamespace(cancel=calls.clear)

    def run(self, thread):
        try:
            size = next(thread)
        except (StopIteration, Abandoned):
            return
        if size is None:
            self._waiting.append(thread)
        else:
            self.working += 1
            self._node.work(size, self._go_on, thread)

    def _go_on(self, thread):
        self.working -= 1
        self.run(thread)

    def wake(self):
        threads, self._waiting = self._waiting, []
        for thread in threads:
            self.run(thread)
        assert len(self._waiting) < THREADS, "no thread is left"

    def sleep(self, delay_s):
        self._node.process.later(delay_s, (over := Future()).set_result, None)
        yield from self.result_of(over)

    def result_of(self, future):
        future.add_done_callback(lambda _: self._node.process.later(0, self.wake))
        while not future.done():
            yield None
        return future.result()


class Stepping:
    """It is also the `Exchanges`."""

    def __init__(self, world, lab, threads):
        self._world, self._scenario, self._lab, self._threads = world, world.scenario, lab, threads

    def exchange_for(self, attempt, version, group):
        return "sums" if self._takes_sums(version) else "stripes"

    def notebook_for(self, version):
        return None

    def get_ready(self, exchange):
        pass

    def may_guess(self, version, group):
        traits = self._scenario.traits
        return (traits.guesses_pieces and not traits.has_drafts) or self._takes_sums(version)

    def _takes_sums(self, version):
        least = self._scenario.traits.stripes_from
        return least is None or len(self._lab.held(version.chain_state.step + 1)) < least

    def take_step(self, work):
        self._threads.run(self._take_step(work))

    def _take_step(self, work):
        group, version, inputs, known = work.group, work.version, work.inputs, None
        if work.on_crafted:
            yield 0.3
            shown = dict((yield from _gather(group, "preview", [*(inputs | work.drafts).items()])))
            others = [(worker, digest) for worker, digest in shown.items() if digest]
            crafted = crafted_vectors(self._world.spec, sight(self._scenario.setting, version, others))
            if self._scenario.traits.rehearses and work.exchange == "sums" and work.seal and work.copies:
                yield from _gather(group, "joins", [])
                if hash_of(crafted[0])[0] % 4:  # the vectors lie within the radius
                    known = [
                        *(shown | {w: hash_of(crafted[at]) for w, (_, at) in work.copies.items()}).items()
                    ]
            work.on_crafted(crafted, Seen(tuple(sorted(shown)), ()))
            here = {w: index for w, (rank, index) in work.copies.items() if rank == group.rank}
            inputs = inputs | {worker: hash_of(crafted[index]) for worker, index in here.items()}
        if work.seal:
            yield from self._combine(work, inputs, known)

    def _combine(self, work, inputs, known):
        """After a rehearsal that was right all inputs are `known`, and the state takes no further round."""
        group, exchange, version, twins, seal = work.group, work.exchange, work.version, work.twins, work.seal
        world, slices, began_at = self._world, group.held[group.rank], self._world.clock.now
        yield from [0.1] if known else ()
        everyone = known or (yield from _gather(group, "pieces", [*inputs.items()]))
        is_enough = seal.done() or len(everyone) >= quorum(world.spec.drawn)
        world.live.require(is_enough, f"a defense may fail on a guess of {len(everyone)} inputs")
        pooled = pool(self._scenario, version, everyone, twins)
        own, took_s = {index: slice_of(pooled, index) for index in slices}, world.clock.now - began_at
        if self._scenario.traits.learns:
            yield from self._threads.result_of(seal)
        if owners_go_first := seal.done() and not (group.others and exchange == "sums"):
            seal.result().on_combined(slices, own)
        joined = known and [slice_of(pooled, index) for held in group.held for index in held]
        state = advance(version.state, joined or (yield from _gather(group, "slices", [*own.values()])))
        built = Built(state, state, own.get, 0, took_s)
        if not seal.done():
            work.on_guessed(built)
        sealed = yield from self._threads.result_of(seal)
        sealed.on_built(built)
        if self._scenario.traits.awaits_lull:
            yield from self._threads.sleep(MOST_WAIT_S * world.random.random())
        if starved := self._scenario.traits.starved:
            slowness = world.slowness[self._threads._node.machine]
            world.live.on_slowed(starved * self._scenario.gradient_s * (slowness - 1))
            yield starved
        if not owners_go_first:
            yield from _gather(group, "owners", []) if exchange == "sums" else ()
            sealed.on_combined(slices, own)
        yield 0.1
        yield from _gather(group, "balance", [])
        sealed.on_noted(msgspec.msgpack.encode((contents_of(sealed.entries), list(slices))))


def _gather(group, purpose, items):
    """Everyone's items, in the order of the ranks."""
    call, mine = group.next_call(), np.frombuffer(msgspec.msgpack.encode(items), np.uint8)
    for rank in group.others:
        group.send(rank, call, [mine], mine.shape, purpose)
    came = {group.rank: mine}
    while len(came := came | group.receive_some(group.others, call, purpose, least=0)) < group.size:
        yield None
    yield 0.0 if purpose in SMALL else 0.1
    return [item for rank in range(group.size) for item in msgspec.msgpack.decode(came[rank])]
