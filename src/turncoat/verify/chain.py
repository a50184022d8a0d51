"""What can be checked of a record without computing a gradient, given the chain's state before it."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import cache, partial
from itertools import pairwise
from typing import NamedTuple

from turncoat.protocol.draw import make_draw
from turncoat.protocol.entries import Entry, contents_of
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.participation import First, nobody, undrawn
from turncoat.protocol.record import OWNED, ChainState, Conviction, Record, quorum, stores_snapshot
from turncoat.protocol.statements import NOTHING, is_authentic
from turncoat.spec.layout import slices_for
from turncoat.spec.schema import Spec

_KINDS = {"false_input": "input", "false_accusation": "audit", "cover_up": "audit", "false_slice": "slice"}


class _Seal(NamedTuple):
    contents: Callable[[], bytes]
    problems: Callable[[], list[str]]


def record_problems(
    manifest: Manifest,
    before: ChainState,
    record: Record,
    assumed: int,
    was_end: bool = False,
    first: First = nobody,
) -> Iterator[str]:
    """`assumed` is how many attackers the defense assumes among the record's inputs.

    A step that `was_end` of the run before an extension may have been committed as its last.
    """
    spec = manifest.spec
    if problems := list(_seal_problems(manifest, before, record.entries)):
        yield from problems
        return
    if record.step > spec.steps:
        yield f"the run has only {spec.steps} steps"
    admitted = {entry.worker for entry in record.entries}
    topped_up = max(0, len(admitted) + len(record.left_out) - spec.drawn)
    resting = undrawn(spec, first, record.step, before.expelled(spec), topped_up)
    for worker in sorted(admitted & resting):
        yield f"it admits worker {worker}, who was not drawn"
    if record.left_out != sorted(set(range(spec.workers)) - admitted - before.expelled(spec) - resting):
        yield "its list of workers left out is wrong"
    if record.draw != make_draw(spec, record.step, record.entries, before.convicted):
        yield "its draw is not the one that its inputs give"
    if record.assumed != assumed:
        yield f"it says that the defense assumed {record.assumed} attackers, and the defense says {assumed}"
    tally, slices = record.tally, slices_for(spec)
    if not (0 <= tally.slices_by_owners <= slices and 0 <= tally.audits_by_peers <= len(record.draw.peers)):
        yield "it counts more checks than there were"
    if record.owned and not _counts_its_owners(record, admitted, slices):
        yield "its owners' signatures are not of distinct slices, by admitted workers, as many as it counts"
    if (record.snapshot != NOTHING) != stores_snapshot(spec, record.step) and not (
        was_end and record.snapshot != NOTHING
    ):
        yield "it must have a snapshot exactly if the spec asks for one"

    convicted = [conviction.worker for conviction in record.convictions]
    if convicted != sorted(set(record.caught).difference(before.convicted)):
        yield "the workers caught for the first time are not the ones convicted"
    seals = {id(seal): seal for seal in (each.seal or record.entries for each in record.convictions)}
    contents = cache(lambda key: contents_of(seals[key]))  # thousands may be about one seal
    faults = cache(lambda key: [*_seal_problems(manifest, before, seals[key])])
    digests = {entry.worker: entry.digest for entry in record.entries}
    for conviction in record.convictions:
        key = id(conviction.seal or record.entries)
        seal = _Seal(partial(contents, key), partial(faults, key))
        for problem in _conviction_problems(manifest, before, record.step, conviction, seal, digests):
            yield f"the conviction of worker {conviction.worker} {problem}"


def _counts_its_owners(record: Record, admitted: set[int], slices: int) -> bool:
    if len(record.owned) != record.tally.slices_by_owners * OWNED.size:
        return False
    owned = {at: owner for owner, at, _ in OWNED.iter_unpack(record.owned)}
    return (
        len(owned) == record.tally.slices_by_owners
        and max(owned) < slices
        and admitted >= set(owned.values())
    )


def stores_only_momenta(
    spec: Spec, before: ChainState, record: Record, checkpointed: Collection[bytes]
) -> bool:
    """`checkpointed` are the momenta after earlier momentum checkpoints, which later steps may store."""
    if not record.stored_inputs:
        return True
    others = set(record.stored_inputs).difference(before.momenta, (entry.digest for entry in record.entries))
    return record.step >= spec.storage.inputs_every and all(digest in checkpointed for digest in others)


def _seal_problems(manifest: Manifest, before: ChainState, entries: Sequence[Entry]) -> Iterator[str]:
    spec = manifest.spec
    workers = [entry.worker for entry in entries]
    if not all(low < high for low, high in pairwise([-1, *workers, spec.workers])):
        yield "its inputs are not from distinct workers of the run"
        return
    if len(entries) < quorum(spec.drawn):
        yield f"it has {len(entries)} inputs, and a seal needs {quorum(spec.drawn)}"
    for worker in before.expelled(spec).intersection(workers):
        yield f"it admits worker {worker}, who had been expelled"
    for entry in entries:
        if entry.reset and spec.exchange.late == "wait":
            yield f'it resets the momentum of worker {entry.worker}, which late = "wait" forbids'
        if not is_authentic(before.commitment(spec, entry), manifest.public_keys):
            yield f"the commitment of worker {entry.worker} does not bear its signature"


def _conviction_problems(
    manifest: Manifest,
    before: ChainState,
    step: int,
    conviction: Conviction,
    seal: _Seal,
    admitted: Mapping[int, bytes],
) -> Iterator[str]:
    spec, statement = manifest.spec, conviction.signed.statement
    if not is_authentic(conviction.signed, manifest.public_keys):
        yield "rests on a statement that it did not sign"
    if statement.result == conviction.truth:
        yield "rests on a true statement"
    if (statement.step, statement.basis) != (step, before.basis):
        yield "rests on a statement about another step or model"
    subjects = slices_for(spec) if statement.kind == "slice" else spec.workers
    if statement.kind != _KINDS[conviction.reason] or not 0 <= statement.subject < subjects:
        yield "rests on a statement of another kind"
    elif statement.kind == "slice":
        if statement.given != seal.contents():
            yield "rests on a statement about another seal"
        if conviction.seal:
            yield from (f"has a faulty seal: {p}" for p in seal.problems())
    elif statement.given not in (NOTHING, before.momentum(spec, statement.subject)):
        yield "rests on a statement about another momentum"
    elif (
        statement.kind == "input" and spec.audit.expel and admitted.get(conviction.worker) == statement.result
    ):
        yield "did not keep its false input out"
