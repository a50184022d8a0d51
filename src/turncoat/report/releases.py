"""The releases whose tables differ. A stored table is checked by the rules of its own."""

import sys
from collections.abc import Iterable
from enum import IntEnum

from turncoat.spec.flaws import EDITION_0_7, EDITION_0_8


class Release(IntEnum):
    """Each is the edition of its runs, and so the latest that it could read."""

    V0_7 = EDITION_0_7
    V0_8 = EDITION_0_8
    THIS = sys.maxsize

    @property
    def words(self) -> str:
        return f"{self.name[1:].replace('_', '.')}.0"


def able_to_read(editions: Iterable[int]) -> list[Release]:
    """The latest first."""
    edition = max(editions, default=0)
    return [each for each in reversed(Release) if each >= edition]
