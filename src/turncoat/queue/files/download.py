"""Gets blobs in pieces from several nodes at once.

A keeper's link is the busiest, and any node may be slow or gone. So each node is asked for its next
piece when it has sent the last, and a piece that is overdue is asked of an idle node too. What arrives
is only a claim until it has been hashed.
"""

import http
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from turncoat.queue.files.peers import Peers, Silent

PIECE_BYTES = 2 << 20
OVERDUE_S = 0.4
EMPTY = blake3().hexdigest()  # HTTP has no range of an empty file


class Piece(NamedTuple):
    name: str
    offset: int


class Sent(NamedTuple):
    data: bytes
    size: int  # of the whole blob


class Download:
    """Writes each blob into `folder`, under its name."""

    def __init__(self, peers: Peers, sources: Sequence[int], names: Iterable[str], folder: Path) -> None:
        self._peers, self._folder, self._names = peers, folder, list(names)
        self._idle = list(sources)
        self._due = {Piece(name, 0): 0.0 for name in self._names if name != EMPTY}  # when to ask for each
        self._asked: dict[Future[Sent | None], tuple[int, Piece]] = {}
        self._lacks: set[tuple[int, str]] = set()  # source and name
        self.problems: list[str] = []

    def run(self) -> list[Path]:
        """The files of which every piece came."""
        for name in self._names:
            (self._folder / name).touch()
        pool = ThreadPoolExecutor(max(1, len(self._idle)), thread_name_prefix="download")
        try:
            while self._due and self._ask_idle(pool):
                for answer in wait(self._asked, OVERDUE_S / 4, FIRST_COMPLETED).done:
                    self._on_answer(answer, *self._asked.pop(answer))
        finally:
            pool.shutdown(wait=False)
        unfinished = {piece.name for piece in self._due}
        return [self._folder / name for name in self._names if name not in unfinished]

    def _ask_idle(self, pool: ThreadPoolExecutor) -> bool:
        """Whether any answer is awaited."""
        now = time.monotonic()
        for source in list(self._idle):
            pieces = [piece for piece in self._due if (source, piece.name) not in self._lacks]
            if pieces and self._due[piece := min(pieces, key=self._due.__getitem__)] <= now:
                self._idle.remove(source)
                self._due[piece] = now + OVERDUE_S
                self._asked[pool.submit(self._get, source, piece)] = source, piece
        return bool(self._asked)

    def _get(self, source: int, piece: Piece) -> Sent | None:
        span = range(piece.offset, piece.offset + PIECE_BYTES)
        with self._peers.ask(source, "GET", f"blobs/{piece.name}", span=span) as answer:
            if answer.status != http.HTTPStatus.PARTIAL_CONTENT:
                return None
            return Sent(answer.read(), int(answer.headers["Content-Range"].rpartition("/")[2]))

    def _on_answer(self, answer: Future[Sent | None], source: int, piece: Piece) -> None:
        sent = None
        try:
            sent = answer.result()
            self._idle.append(source)
        except Silent as error:
            self.problems.append(str(error))
        if piece not in self._due:
            return
        if sent is None:
            self._lacks.add((source, piece.name))
            self._due[piece] = 0.0
            return
        with (self._folder / piece.name).open("r+b") as file:
            file.seek(piece.offset)
            file.write(sent.data)
        del self._due[piece]
        if not piece.offset:
            self._due |= {Piece(piece.name, at): 0.0 for at in range(PIECE_BYTES, sent.size, PIECE_BYTES)}
