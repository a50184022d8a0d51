"""The checked copies of this machine's inputs: each worker's momentum, and those of steps in flight."""

import contextlib
import shutil
from collections.abc import Collection
from pathlib import Path
from typing import Any

import numpy as np

from turncoat.host.copies.momentum_copies import Copy
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Sent

SAVED = "parents-1"  # the folder's name carries its format's version


def save_input(host_folder: Path, worker: int, step: int, digest: bytes, data: Bytes) -> None:
    """For the host's next start."""
    (host_folder / SAVED).mkdir(parents=True, exist_ok=True)
    (host_folder / SAVED / f"{worker}-{step}-{digest.hex()}").write_bytes(data.data)


class Inputs:
    def __init__(self, arena: Arena, folder: Path) -> None:
        self._arena = arena
        self._folder = folder / SAVED
        self._steps: dict[int, dict[int, Sent]] = {}  # by worker, then by step

    def add(self, step: int, sent: Sent) -> None:
        self._steps.setdefault(sent.worker, {})[step] = sent

    def forget(self, workers: Collection[int], step: int) -> None:
        for worker in workers:
            self._steps.get(worker, {}).pop(step, None)

    def at(self, worker: int, step: int) -> Sent:
        return self._steps[worker][step]

    def find(self, worker: int, digest: bytes) -> Bytes | None:
        for sent in self._steps.get(worker, {}).values():
            if sent.digest == digest:
                return sent.data
        return None

    def find_any(self, digest: bytes) -> Bytes | None:
        """Whoever sent it."""
        found = (self.find(worker, digest) for worker in self._steps)
        return next((data for data in found if data is not None), None)

    def step_of(self, worker: int, digest: bytes) -> int | None:
        by_step = self._steps.get(worker, {})
        return min((step for step, sent in by_step.items() if sent.digest == digest), default=None)

    def prune(self, chain_state: ChainState, owed: Collection[bytes] = ()) -> None:
        """Keep only this committed step's momenta, later inputs, and those owed to the keepers."""
        momenta, head = chain_state.momenta, chain_state.step
        for worker, by_step in self._steps.items():
            kept = []  # a worker who repeats one input must not pile up copies of it
            for step in sorted(by_step)[::-1]:
                if step > head:
                    continue
                if (
                    (digest := by_step[step].digest) == momenta[worker] or digest in owed
                ) and digest not in kept:
                    kept.append(digest)
                else:
                    del by_step[step]

    def copies(self) -> list[Copy]:
        return [
            Copy(step, worker, step, sent.digest)
            for worker, by_step in self._steps.items()
            for step, sent in by_step.items()
        ]

    def take(self, worker: int, digest: bytes, data: Any) -> Sent:
        """An input from checked bytes that lie elsewhere. Safe on any thread."""
        block = self._arena.take_input(worker)
        block[:] = np.frombuffer(data, np.uint8)
        return Sent(worker, digest, np.nan, block, None)

    def save(self) -> None:
        """Leave the inputs for the next start. Whatever is lost here is replayed then."""
        self.discard_saved()
        with contextlib.suppress(OSError):
            for worker, by_step in self._steps.items():
                for step, sent in by_step.items():
                    save_input(self._folder.parent, worker, step, sent.digest, sent.data)

    def load(self) -> None:
        for path in self._folder.glob("*-*-*"):
            worker, step, digest = path.name.split("-")
            with contextlib.suppress(OSError):
                if hash_of(data := path.read_bytes()).hex() == digest:
                    self.add(int(step), self.take(int(worker), bytes.fromhex(digest), data))

    def discard_saved(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)
