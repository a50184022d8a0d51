"""Looks up in the records which input of a worker was admitted last."""

from collections.abc import Collection
from typing import NamedTuple

from turncoat.ledger.files.history import History
from turncoat.protocol.record import decode_record


class Admission(NamedTuple):
    step: int
    digest: bytes


def last_admissions(
    history: History, workers: Collection[int], after: int, last: int
) -> dict[int, Admission]:
    """By worker, of those who have one between these steps. Blocks, and raises what the history does."""
    found, unseen = dict[int, Admission](), set(workers)
    for step in range(last, max(0, after), -1):
        if not unseen:
            break
        for entry in decode_record(history.record(step)).entries:
            if entry.worker in unseen:
                unseen.remove(entry.worker)
                found[entry.worker] = Admission(step, entry.digest)
    return found
