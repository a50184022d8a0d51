"""The client of each example, for a split by groups and for scores by client."""

import re
import unicodedata
from collections.abc import Collection
from decimal import Decimal

import numpy as np

from turncoat.spec.errors import SpecError
from turncoat.training.data.cells import folded, without_marks
from turncoat.training.data.names import Array

NUMBER = re.compile(r"[-+]?\d+(\.\d+)?")
DIGITS = re.compile(r"\d+")


def spelled_alike(given: Array, where: str, flaws: Collection[str]) -> Array:
    """Ids that look the same are made the same. Two that may be one client or two are refused."""
    if given.dtype.kind not in "US" or "ids_as_written" in flaws:
        return given
    ids, clients = np.unique(given, return_inverse=True)
    words = [
        unicodedata.normalize("NFC", word.strip()) if isinstance(word, str) else word.strip()
        for word in ids.tolist()
    ]
    first_seen: dict[object, str] = {}
    for word in _as_text(words):
        plain = folded(word)
        key = Decimal(plain) if NUMBER.fullmatch(plain) else (without_marks(plain), *DIGITS.findall(plain))
        if (other := first_seen.setdefault(key, word)) != word:
            raise SpecError(
                where,
                f'has the client ids "{other}" and "{word}", which may be one client. Spell them alike. '
                "If they are two, give the clients numbers or ids that differ in more than case and marks.",
            )
    return np.array(words)[clients]


def _as_text(ids: list[str | bytes]) -> list[str]:
    return [each.decode("latin-1") if isinstance(each, bytes) else each for each in ids]


def numbered_clients(given: Array, flaws: Collection[str] = ()) -> Array:
    """From 0 in the natural order of their ids: -1, 9, 10, and berlin, site9, site10."""
    ids, clients = np.unique(given, return_inverse=True)
    if ids.dtype.kind not in "US" or "loose_clients" in flaws:
        return clients
    words = _as_text(ids.tolist())
    if all(map(NUMBER.fullmatch, words)):
        keys = np.array(list(map(Decimal, words)))
    else:
        width = max(map(len, DIGITS.findall(" ".join(words))), default=0)
        keys = np.array([DIGITS.sub(lambda digits: digits[0].zfill(width), word) for word in words])
    return keys.argsort(kind="stable").argsort()[clients]


def last_examples(clients: Array, has_label: Array, held: Array) -> Array:
    """One row for each client that would have nothing to train on if all the `held` rows were held out."""
    rows = np.flatnonzero(has_label & ~np.isin(clients, clients[has_label & ~held]))
    return rows[np.unique(clients[rows], return_index=True)[1]]


def remaining(clients: Array, trained: Array) -> tuple[Array, dict[str, str]]:
    """Those of the `trained` rows, numbered without gaps, and a remark if any client is gone."""
    left, numbers = np.unique(clients[trained], return_inverse=True)
    gone = int(clients.max()) + 1 - len(left)
    remark = f"{gone:,} clients have no label that counts, and are left out"
    return numbers, {"data.group": remark} if gone else {}
