"""What is said to a keeper, and what it answers. Large bytes travel as the frame's payload."""

from typing import Literal

from msgspec import Struct

from turncoat.ledger.cluster import KeeperSet
from turncoat.ledger.files.items import Commit, Item
from turncoat.ledger.network.packed_aggregate import Packing
from turncoat.ledger.quorum.wal import Disk
from turncoat.ledger.replication.scrubbing import ScrubPosition
from turncoat.protocol.statements import Hash

PURPOSE = "keeper 6"  # the number is the version of these messages
MAX_COMMITS = 65_536  # in one answer
SMALL_BYTES = 1 << 20  # a larger file takes longer than asking for it
MAX_SMALL_ITEMS_BYTES = 4 << 20  # in one answer, so that it holds up a step no longer than an aggregate
SILENT_MEMBER = "its etcd does not answer, or has no quorum"


class _Request(Struct, frozen=True, tag=True):
    pass


class PutStep(_Request, frozen=True):
    """The payload is the record, the lab's file, the aggregate and any snapshot.

    An empty aggregate or snapshot stands for one that was put ahead. A keeper that lacks it says so.
    """

    run: str
    sizes: list[int]


class PutAggregate(_Request, frozen=True):
    """That of a candidate, whose record does not exist yet."""

    run: str
    step: int
    packing: Packing | None = None


class PutSnapshot(_Request, frozen=True):
    """Likewise."""

    run: str
    step: int


def is_named_by_hash(request: object) -> bool:
    """Whether its payload is stored unread under its own hash, so that a changed one is merely lacking."""
    return isinstance(request, PutSnapshot) or (isinstance(request, PutAggregate) and not request.packing)


class PutInputs(_Request, frozen=True):
    run: str
    step: int
    digests: list[Hash]
    sizes: list[int]


class GetLacking(_Request, frozen=True):
    """Which of these inputs it lacks."""

    run: str
    step: int
    digests: list[Hash]
    wait: bool = False  # whether to wait for them a moment, or to fetch some if no host is sending


class GetCommits(_Request, frozen=True):
    run: str
    first: int
    count: int
    learn: bool = False  # whether a keeper whose log is too short should ask etcd first


class GetItem(_Request, frozen=True):
    run: str
    item: Item


class GetSize(_Request, frozen=True):
    """The answer has one size, unless it lacks the file. Earlier releases answer with an error."""

    run: str
    item: Item


class GetSmallItems(_Request, frozen=True):
    """Some of these, in one payload. The answer has a size for each, which is 0 for one that is left out."""

    run: str
    items: list[Item]


class GetSnapshots(_Request, frozen=True):
    run: str


class GetFloor(_Request, frozen=True):
    """The step before which it has thinned the run."""

    run: str


class GetReport(_Request, frozen=True):
    pass


class GetLogged(_Request, frozen=True):
    """The last step in its log, for each run that it has not seen end."""


class Scrub(_Request, frozen=True):
    """Hash and mend the steps after this one at full speed, for about so long, and then report."""

    after: ScrubPosition
    for_s: float


class GetDate(_Request, frozen=True):
    pass


class Halt(_Request, frozen=True):
    """Stop your etcd, and report its disk."""


class Start(_Request, frozen=True):
    """Start your etcd, unless it has run since the report that carried `ticket`."""

    ticket: bytes
    peers: dict[str, str] = {}  # all members' names and addresses, if it is to start on an empty disk
    token: str = ""  # names a new cluster
    is_alone: bool = False  # whether it drops all other members
    term: int = 0  # to which it raises its own first
    moves: bool = False  # and forgets their addresses and its own, before it talks to anyone
    commit: int = 0  # up to which it marks its log as committed first


class Disown(_Request, frozen=True):
    """This member's database is damaged. If it is still yours, stop it, and count your disk as empty."""

    member: str
    damage: str


Put = (
    PutStep | PutAggregate | PutSnapshot | PutInputs | GetLacking
)  # for a keeper whose acknowledgements count
Get = (
    GetCommits | GetItem | GetSize | GetSmallItems | GetSnapshots | GetFloor | GetReport | GetLogged | GetDate
)
Request = Put | Get | Scrub | Halt | Start | Disown
Role = Literal["waiting", "learner", "voter"]


class Report(Struct, frozen=True, kw_only=True):
    role: Role
    ticket: bytes = b""  # while waiting: stays the same for as long as the disk does
    disk: Disk | None = None  # while waiting: None if there is no usable one
    has_moved: bool = False  # that disk was written at another address than the cluster file has
    fails_to_start: bool = False  # etcd does, again and again, on that disk
    lacks_room: bool = False  # the disk is full, as it was when etcd last ended by itself
    has_stores: bool = False  # or any other sign that it has served
    replaced: dict[int, int] = {}  # how often each keeper was, by its file; itself, by the one it began with
    keepers: list[int] = []  # as it knows them
    keeper_set: KeeperSet | None = None  # as its disk remembers it
    whole_at: int = 0  # it holds every step that was committed before this version of the `KeeperSet`
    cluster_file: str = ""
    sees_quorum: bool = False  # etcd has answered it just now
    is_full: bool = False  # its disk
    ready: bool = False  # a voter whose acknowledgements count
    restoring: int = 0  # runs of which it lacks files
    finishing: bool = False  # told to stop, and still needs the others
    reason: str = ""  # what is wrong, if anything


class KeeperReply(Struct, frozen=True, kw_only=True, omit_defaults=True):
    error: str = ""
    incarnation: int = 0
    found: bool = False
    thinned: bool = False
    floor: int = 0
    commits: list[Commit] = []
    steps: list[int] = []
    sizes: list[int] = []
    lacking: list[Hash] = []
    logged: dict[str, int] = {}
    report: Report | None = None
    scrubbed: tuple[ScrubPosition, int] | None = (
        None  # the last step that is sound, and how many come after it
    )
    date: float = 0.0  # in Unix seconds
    steady_s: dict[int, float] = {}  # see run_clock.py
