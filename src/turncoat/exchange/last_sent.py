"""What a host last sent and got in an attempt. With momentum the next step's values are much like those.

Members pack against it only if the table shows that all have the same exchanges' values.
"""

from typing import NamedTuple

import msgspec

from turncoat.defenses.pieces import Array
from turncoat.kernels.sums import Integers
from turncoat.protocol.messages import Ticket
from turncoat.protocol.statements import hash_of

NO_NAME = 0.0


class LastSent(NamedTuple):
    ticket: Ticket
    name: float = NO_NAME  # of the exchanges, as a whole number
    sums: Integers | None = None  # the `Summing.rows` that were the first of their table
    crafted: Array | None = None  # the pieces of a lone crafted vector

    def after(self, ticket: Ticket, call: int) -> "LastSent":
        """Under the name that this call's values give it."""
        name = int.from_bytes(hash_of(msgspec.msgpack.encode((self.name, ticket, call)))[:6])
        return self._replace(ticket=ticket, name=1.0 + name)
