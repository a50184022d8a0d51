"""Training, with a hash in place of every vector. A state is its `Outcome`, and an input its digest."""

import msgspec

from turncoat.protocol.ports import Version
from turncoat.protocol.record import Outcome, Standing, decode_record
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.spec.seeds import derive

GENESIS = hash_of(b"genesis")


def initial_version(spec):
    standing = Standing(step=0, basis=GENESIS, parents=[NOTHING] * spec.workers, convicted=[])
    state = Outcome(NOTHING, hash_of(b"model"), NOTHING)
    return Version(standing, state, GENESIS, state.model)


def honest_input(version, worker, parent):
    return derive(version.state.model, version.standing.step + 1, worker, parent)


def pool(state, inputs):
    """All that a slice depends on. `inputs` are pairs of worker and digest."""
    return derive(state.aggregate, *sorted(inputs))


def slice_of(pooled, index):
    return hash_of(pooled + bytes([index]))


def advance(state, slices):
    aggregate = hash_of(b"".join(slices))
    return Outcome(aggregate, hash_of(state.model + aggregate), NOTHING)


def version_after(version, data):
    record = decode_record(data)
    return Version(version.standing.after_record(record), record.outcome, hash_of(data), record.outcome.model)


def snapshot_hash(version):
    return hash_of(msgspec.msgpack.encode((version.standing, version.state)))


def sight(setting, version, inputs):
    """What the lab makes of the pairs of worker and digest that it is shown."""
    convicted = version.standing.convicted if setting.heeds_convictions else []
    return derive(version.state.model, convicted, *sorted(inputs))


def crafted_input(seen, worker):
    return derive(seen, worker)
