"""What the trial of a model plug-in finds out. It follows no seed, so runs can share it."""

from typing import Protocol

from msgspec import Struct


class Trial(Struct, frozen=True):
    """Of a model that was not refused."""

    size: int
    activation_bytes: int
    fixed_bytes: int
    why_not_int8: str | None  # None if that was not tried
    settings: list[str]  # the parameters of `build` that may be such
    modules: list[str]  # the files of all that its process had imported


class Trials(Protocol):
    """Those of one spec's plug-ins as they are now, by a hash of the examples that they were tried on."""

    def find(self, examples: bytes) -> Trial | None: ...

    def keep(self, examples: bytes, trial: Trial) -> None: ...
