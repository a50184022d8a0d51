"""What can go wrong in the ledger, from a caller's side."""

import errno

from turncoat.protocol.manifest import FormatError

ROT = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # a bad sector, or a file system's own checksum


class Unavailable(Exception):
    """No answer for now. If the call was a write, it may still have gone through."""

    @property
    def reason(self) -> str:
        return str(self)


class NoQuorum(Unavailable):
    """A sound member does not answer without the others either, so `details` blame nobody."""

    def __init__(self, details: str) -> None:
        super().__init__(f"no majority of the keepers' etcd answers ({details})")
        self.details = details


class NoSuchRun(Unavailable):
    """The run has not been created yet, or has been deleted."""


class Missing(Unavailable):
    """Every keeper has answered, and none has what was asked for."""


class Damaged(FormatError):
    """Stored bytes are missing, or do not match their hash."""

    def __init__(self, step: int | None, problem: str) -> None:
        super().__init__(problem if step is None else f"step {step}: {problem}")
        self.step = step
        self.problem = problem


class ClusterError(ValueError):
    """A cluster file or its keys cannot be used."""


class Irreproducible(Damaged):
    """An input does not come out as it committed, though all that it rests on does."""
