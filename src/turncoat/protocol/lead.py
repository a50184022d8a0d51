"""What etcd holds about a run: its head, who leads it, and how it is doing."""

from typing import Literal

from msgspec import Struct

from turncoat.protocol.record import Conviction

State = Literal["starting", "running", "stalled", "finished", "diverged", "failed", "stopped"]
Part = Literal["processor", "link", "disk"]
Taken = Literal["nothing", "stripes", "workers"]  # only earlier releases took the stripes alone

_TAKEN = {
    "nothing": "",
    "stripes": ", so it has given up stripes",
    "workers": ", so its workers run elsewhere",
}


class Slow(Struct, frozen=True, omit_defaults=True):
    """A slow machine, what is slow about it, and what work has been taken off it."""

    machine: int
    part: Part
    taken: Taken
    detail: str  # what was measured
    doublings: int = 0  # of its probation

    def __str__(self) -> str:
        return f"machine {self.machine} has a slow {self.part} ({self.detail}){_TAKEN[self.taken]}"


class Status(Struct, frozen=True):
    state: State = "starting"
    reason: str = ""
    lacking: tuple[int, ...] = ()  # the workers without a usable input, while a step cannot be sealed
    slow: tuple[Slow, ...] = ()
    convictions: tuple[Conviction, ...] = ()  # of the step that is stalled, which no record has yet
    cannot_commit: bool = False  # the stalled step is ready, and etcd or most keepers do not take it
    cancelled: bool = False  # a job's end, which is `failed` to its hosts and `stopped` in its results

    @property
    def ended(self) -> bool:
        """Whether the run is over for good."""
        return self.state in ("finished", "diverged", "failed")


class Lead(Struct, frozen=True, kw_only=True):
    step: int  # the last committed step
    record_hash: bytes  # its record's hash; the genesis hash at step 0
    epoch: int = 0
    leader: int | None = None  # the machine that raised the epoch
    beat: int = 0  # changes with every heartbeat
    status: Status = Status()  # as of the last heartbeat, or the end
