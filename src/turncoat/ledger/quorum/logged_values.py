"""etcd's log as a second witness of a sole keeper's values. Unlike the database, it has checksums.

It tells which values a key may have been given, as far back as it reaches. An entry raises the revision by
one at most, so a revision above the index of its first entry was written by an entry that is still there.
"""

from pathlib import Path

from turncoat.ledger.quorum.database import Stored
from turncoat.ledger.quorum.protobuf import Message
from turncoat.ledger.quorum.wal import logged_entries

_PUT, _TRANSACTION = 4, 6  # fields of a request
_KEEPS_VALUE = 5  # and of a put


class LoggedValues:
    def __init__(self, data_folder: Path) -> None:
        self._puts: set[tuple[bytes, bytes | None]] = set()  # None if only its revision is raised
        self._first = 0  # of the entries that reach the log's end without a gap
        for entry in reversed(logged_entries(data_folder)):
            if self._first and entry.number(3) != self._first - 1:
                break
            self._first = entry.number(3)
            if not entry.number(1):  # or it changes the members
                self._take(Message(entry.data(4)))

    def contradict(self, stored: Stored) -> bool:
        may_be_older = self._first > 1 and (stored.key, None) in self._puts
        is_covered = 0 < self._first < stored.mod_revision and not may_be_older
        return is_covered and (stored.key, stored.value) not in self._puts

    def _take(self, request: Message) -> None:
        if request.data(2).isalpha():  # a method, so it is a request to etcd's v2 store
            return
        branches = Message(request.data(_TRANSACTION)).parts
        puts = [Message(operation).data(2) for branch in (2, 3) for operation in branches.get(branch, [])]
        for put in map(Message, [*puts, request.data(_PUT)]):
            self._puts.add((put.data(1), None if put.number(_KEEPS_VALUE) else put.data(2)))
