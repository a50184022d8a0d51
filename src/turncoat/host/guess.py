"""A combine that begins before its seal, on the guess that the held workers sign the lab's vectors.

Nothing of it is reported until a seal names exactly those inputs, and otherwise it is dropped. So a guess can
cost time, and never a bit. All members see the same previews and seals, and so decide alike.
"""

from collections.abc import Mapping, Sequence
from concurrent.futures import Future

from turncoat.host.combining import Sealed
from turncoat.kernels.examine import Examined
from turncoat.protocol.messages import Attempt, Seal
from turncoat.worker.hooks import Sent


class Guess:
    def __init__(
        self, attempt: Attempt, basis: bytes, shown: Sequence[int], copies: Mapping[int, Examined]
    ) -> None:
        """`shown` are the preview's workers, and `copies` what the held ones are expected to send."""
        self.attempt, self._basis = attempt, basis
        self._workers = sorted({*shown, *copies})
        self._digests = {worker: each.digest for worker, each in copies.items()}
        self.sealed: Future[Sealed] | None = None  # if a combine rests on it
        self.is_abandoned = False  # its preview is

    def begin(self, here: Sequence[Sent]) -> Future[Sealed]:
        """With the shown inputs of this host. A worker has only one in an attempt."""
        self._here = {each.worker: each.digest for each in here}
        self.sealed = Future()
        return self.sealed

    def is_right(self, basis: bytes, seal: Seal) -> bool:
        digests = {entry.worker: entry.digest for entry in seal.entries}
        same = (seal.ticket.attempt, basis, sorted(digests)) == (self.attempt, self._basis, self._workers)
        is_right = same and self._digests.items() <= digests.items()
        assert not (is_right and self.sealed) or self._here.items() <= digests.items()
        return is_right
