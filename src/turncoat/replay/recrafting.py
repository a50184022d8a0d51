"""Writes an attacker's input again from the hosts' copies of what the lab crafted for it.

That takes one call of its conduct, where crafting again would take a replay of every honest worker.
"""

import contextlib
from collections import defaultdict
from collections.abc import Collection
from itertools import product
from typing import TYPE_CHECKING

import numpy as np

from turncoat.host.copies.momentum_copies import Holders
from turncoat.ledger.files.history import History
from turncoat.process.clean_process import watched
from turncoat.protocol.record import COPY_PERIOD, decode_record
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes
from turncoat.training.forked import in_fork
from turncoat.worker.hooks import InputJob

if TYPE_CHECKING:
    from turncoat.replay.engine import Engine


def last_crafted(
    engine: "Engine", history: History, step: int, workers: Collection[int]
) -> dict[int, tuple[int, bytes]]:
    """The step and digest of each worker's last input for which it was held back, if that is recent."""
    found: dict[int, tuple[int, bytes]] = {}
    admitted = dict.fromkeys(workers, 0)  # since, for those still sought
    while admitted and step:
        held = engine.lab.held(step)
        for entry in decode_record(history.record(step)).entries:
            if entry.worker in admitted:
                admitted[entry.worker] += 1
                if entry.worker in held:
                    found[entry.worker] = step, entry.digest
                if entry.worker in held or admitted[entry.worker] > COPY_PERIOD:
                    del admitted[entry.worker]
        step -= 1
    return found


def recraft(engine: "Engine", holders: Holders, inputs: dict[int, tuple[int, bytes]]) -> dict[bytes, Bytes]:
    """Those of these inputs that come out with their digest, though the conduct gets no momentum or model.

    Nor does it get its state, and vectors may be missing. So an error is only a wrong guess.
    """
    guesses = []
    for step in {step for step, _ in inputs.values()}:
        choices = defaultdict(list)  # for each vector; a step that was begun again has several
        for digest, copies in holders.copies.items():
            indexes = {copy.vector for copy, _ in copies if copy.step == step and copy.vector is not None}
            if indexes and (fetched := holders.fetch(digest)):
                for index in indexes:
                    choices[index].append(np.frombuffer(fetched[1], np.uint8))
        if choices:
            guesses.append((step, product(*(choices[index] for index in range(len(choices))))))

    def written() -> dict[bytes, Bytes]:
        found = {}
        for step, crafted in ((step, crafted) for step, ways in guesses for crafted in ways):
            for worker, (sent_step, digest) in inputs.items():
                if sent_step == step and digest not in found:
                    out, state = np.zeros_like(crafted[0]), engine.state
                    job = InputJob(engine.task, step, worker, state[1], None, out, crafted, state=state)
                    with contextlib.suppress(Exception, SystemExit), watched():
                        engine.conducts[worker].write_input(job)
                    if hash_of(out) == digest:
                        found[digest] = out
        return found

    return in_fork(written, dict[bytes, Bytes]) if guesses else {}
