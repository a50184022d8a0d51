"""Training, with a hash in place of every vector. A state is its `Outcome`, and an input its digest."""

import msgspec
import numpy as np

from turncoat.defenses.rounding import twins_of
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState, Outcome, decode_record
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.spec.layout import Layout
from turncoat.spec.seeds import derive

GENESIS = hash_of(b"genesis")
VECTORS = 2  # that the lab crafts
GROUP = 2  # so many equal inputs are twins


def initial_version(spec):
    chain_state = ChainState(step=0, basis=GENESIS, momenta=[NOTHING] * spec.workers, convicted=[])
    state = Outcome(NOTHING, hash_of(b"model"), NOTHING)
    return Version(chain_state, state, GENESIS, state.model)


def honest_input(version, worker, momentum):
    return derive(version.state.model, version.chain_state.step + 1, worker, momentum)


def layout_of(spec):
    return Layout(spec.workers, 1, most_stripes=spec.workers, group=GROUP)


def twins_in(entries):
    return twins_of((entry.digest for entry in entries), GROUP)


def pool(scenario, version, inputs, twins):
    """All that a slice depends on. `inputs` are pairs of worker and digest."""
    convicted = version.chain_state.convicted if scenario.traits.learns else []
    return derive(version.state.aggregate, convicted, twins, *sorted(inputs))


def slice_of(pooled, index):
    return hash_of(pooled + bytes([index]))


def advance(state, slices):
    aggregate = hash_of(b"".join(slices))
    return Outcome(aggregate, hash_of(state.model + aggregate), NOTHING)


def version_after(version, data):
    record = decode_record(data)
    return Version(
        version.chain_state.after_record(record), record.outcome, hash_of(data), record.outcome.model
    )


def snapshot_hash(version):
    return hash_of(msgspec.msgpack.encode((version.chain_state, version.state)))


def sight(setting, version, inputs):
    """What the lab makes of the pairs of worker and digest that it is shown."""
    convicted = version.chain_state.convicted if setting.heeds_convictions else []
    return derive(version.state.model, convicted, *sorted(inputs))


def crafted_vectors(spec, seen):
    """Real bytes, since hosts hash them. Now and then they are equal, which nobody can foresee."""
    vectors = np.zeros((VECTORS, layout_of(spec).input_bytes), np.uint8)
    vectors[:, -len(seen) :] = np.frombuffer(seen, np.uint8)
    vectors[:, -1] = range(VECTORS) if seen[0] % 8 else 0
    return list(vectors)


def crafted_input(vectors, worker, habits):
    digest = hash_of(vectors[worker % VECTORS])
    return derive(digest, worker) if habits & {"huge", "false_input"} else digest
