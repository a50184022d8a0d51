"""Who audits whom: a keyed hash of the step and of the sealed inputs' contents.

The key is `audit.key`, which nothing else is derived from and no worker or attack is given. So none can tell
before the seal whether it will be audited, or whether a step has any audit at all.
"""

from collections.abc import Collection, Iterable, Iterator
from itertools import filterfalse, islice

import numpy as np
from blake3 import blake3
from msgspec.structs import replace
from numpy.typing import NDArray

from turncoat.protocol.entries import Entries, EntryTable, contents_of
from turncoat.protocol.record import Draw
from turncoat.spec.layout import slices_for
from turncoat.spec.schema import Spec
from turncoat.spec.seeds import derive

OUTLIER_FACTOR = 3.0  # a norm this many times the median is audited
OUTLIERS_WITHOUT_KEY = 8  # before 0.4.0 they came with the spot checks


def without_secrets(spec: Spec) -> Spec:
    """The spec as workers and attacks may know it."""
    return replace(spec, seed=0, audit=replace(spec.audit, key=None))


def shuffled(workers: Iterable[int], seed: bytes, purpose: str) -> list[int]:
    """A uniform order that depends on no library's random generator."""
    ordered = np.array(sorted(workers), dtype=np.int64)
    return _first(ordered, len(ordered), seed, purpose)


def _first(ordered: NDArray[np.int64], count: int, seed: bytes, purpose: str) -> list[int]:
    """Of that order, without sorting the rest."""
    keys = np.frombuffer(blake3(purpose.encode(), key=seed).digest(8 * len(ordered)), "<u8")
    if count < len(keys):
        are_small = keys <= np.partition(keys, count)[count]
        ordered, keys = ordered[are_small], keys[are_small]
    return list(ordered[np.argsort(keys, kind="stable")][:count].tolist())


def make_draw(
    spec: Spec,
    step: int,
    entries: Entries,
    convicted: Collection[int],
    contents: bytes = b"",
) -> Draw:
    """The draw for a seal, whose `contents` may be known. `convicted` are those of earlier steps."""
    audit = spec.audit
    key = getattr(audit, "key", None)  # attack plug-ins in stored runs pass a spec of their own making
    seed = derive(key.encode() if key else spec.seed, "draw", step, contents or contents_of(entries))
    table = EntryTable.of(entries)
    workers = np.sort(table.workers, kind="stable").astype(np.int64)
    auditors = _first(workers, _count(audit.peers, seed, "auditors"), seed, "auditors")
    targets = _first(workers, len(auditors) + 1, seed, "targets")
    for position, auditor in enumerate(auditors):
        if targets[position] == auditor:  # nobody audits itself: trade targets with the next in line
            other = (position + 1) % len(targets)
            targets[position], targets[other] = targets[other], targets[position]
    spot = _first(workers, _count(audit.spot, seed, "spot"), seed, "spot")
    rate = audit.outliers if key else OUTLIERS_WITHOUT_KEY * bool(audit.spot)
    outliers = list(islice(_outliers(table, convicted), _count(rate, seed, "outliers")))
    return Draw(seed, list(zip(auditors, targets, strict=False)), spot, outliers)


def redone_slices(spec: Spec, basis: bytes) -> list[int]:
    """The slices whose owners get all pieces on the sums exchange. That audits hosts, so needs no key."""
    return _first(np.arange(slices_for(spec)), _count(spec.audit.slices, basis, "slices"), basis, "slices")


def owned_slices(basis: bytes, held: range, owners: int) -> list[int]:
    """Which of a host's slices get an owner if few workers take part, in order."""
    return sorted(_first(np.arange(held.start, held.stop), min(owners, len(held)), basis, "slices"))


def _count(rate: float, seed: bytes, purpose: str) -> int:
    """The whole part of `rate`, and one more with the probability of its fraction."""
    whole, fraction = divmod(rate, 1)
    toss = int.from_bytes(derive(seed, "how many", purpose)[:8], "little")
    return int(whole) + (toss < fraction * 2**64)


def _outliers(entries: EntryTable, convicted: Collection[int]) -> Iterator[int]:
    """The largest first."""
    large = np.flatnonzero((norms := entries.norms) > OUTLIER_FACTOR * np.median(norms))
    workers = entries.workers[large[np.argsort(-norms[large], kind="stable")]].tolist()
    return filterfalse(set(convicted if workers else ()).__contains__, workers)
