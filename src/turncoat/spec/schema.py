"""The tables of a spec.

A table that names a model, data set, defense, attack or fault holds its common keys as fields. Its
other keys go to `settings`, and the named thing validates them.
"""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr, replace

Count = Annotated[int, Meta(ge=0)]
Positive = Annotated[int, Meta(ge=1)]
Rate = Count | Annotated[float, Meta(ge=0)]  # in a step, on average
Share = Annotated[float, Meta(ge=0, le=1)]
Decay = Annotated[float, Meta(ge=0, lt=1)]
Encoding = Literal["int8", "float32"]
Precision = Literal["exact", "short", "grid"]

MIN_WORKERS, MAX_WORKERS = 4, 32_768
MAX_ROWS = 8192  # inputs that a kernel can sort, or compare in pairs
MAX_STEPS = 10_000_000
MAX_LOCAL_STEPS, MAX_LOCAL_EPOCHS = 10_000, 1000
MAX_SLOTS = 16
MAX_NAME_CHARS = 200
COLUMN_NAME = r"\A[A-Za-z][A-Za-z0-9_-]{0,63}\Z"  # safe in a file's name


class Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A group of settings that refuses keys it does not know."""


class ModelSpec(Table, frozen=True, kw_only=True):
    name: str = "mlp"
    file: str | None = None
    settings: dict[str, Any] = {}


class DataSpec(Table, frozen=True, kw_only=True):
    name: str = "fashion-mnist"
    file: str | None = None
    batch: Positive = 8
    split: Literal["iid", "dirichlet", "sorted", "groups"] = "iid"
    alpha: Annotated[float, Meta(gt=0)] | None = None
    # Who shares the data. A new run stores "honest" unless told, and a stored run without it had "all".
    among: Literal["honest", "all"] | None = None
    settings: dict[str, Any] = {}


class LossSpec(Table, frozen=True, kw_only=True):
    name: str = "cross_entropy"
    file: str | None = None
    settings: dict[str, Any] = {}


class OptimizerSpec(Table, frozen=True, kw_only=True):
    name: str = "sgd"
    file: str | None = None
    rate: Annotated[float, Meta(gt=0)] | None = None  # None: the optimizer's own default
    warmup: Count = 0
    momentum: Decay = 0.0
    worker_momentum: Decay = 0.9
    settings: dict[str, Any] = {}


class WorkerSpec(Table, frozen=True, kw_only=True):
    local_steps: Annotated[int, Meta(ge=1, le=MAX_LOCAL_STEPS)] = 1
    local_epochs: Annotated[int, Meta(ge=1, le=MAX_LOCAL_EPOCHS)] | None = None  # in place of `local_steps`
    local_rate: Annotated[float, Meta(gt=0)] | None = None  # None: that of FedAvg
    local_optimizer: Literal["sgd", "adamw", "own"] = "sgd"  # the last is the plug-in's `train`
    local_momentum: Decay = 0.0
    proximal: Annotated[float, Meta(ge=0, le=1e30)] = 0.0  # FedProx's μ
    participation: Annotated[float, Meta(gt=0, le=1)] = 1.0  # the share of the workers drawn for a step
    clip: Annotated[float, Meta(gt=0, le=1e30)] | None = None  # the gradient's greatest length
    noise: Annotated[float, Meta(ge=0, le=1e30)] = 0.0  # the deviation of each value's
    name: str | None = None  # the plug-in's
    file: str | None = None
    slots: Annotated[int, Meta(ge=0, le=MAX_SLOTS)] = 0  # vectors that the plug-in keeps for each worker
    settings: dict[str, Any] = {}

    @property
    def has_own_step(self) -> bool:
        return bool(self.clip or self.noise or self.file)

    @property
    def function(self) -> str:
        """The one that its plug-in defines."""
        return "train" if self.local_optimizer == "own" else "send"

    @property
    def trains_locally(self) -> bool:
        """Whether it makes more of the model than one batch's gradient."""
        return self.local_steps > 1 or bool(self.local_epochs) or self.local_optimizer != "sgd"

    @property
    def local_length(self) -> int:
        """In steps or epochs. With `local_rate` it divides every worker's (start − end)."""
        return self.local_epochs or self.local_steps


class ComputeSpec(Table, frozen=True, kw_only=True):
    device: Literal["cpu", "cuda", "cpu-process"] = "cpu"  # the last is a device process without a GPU
    dtype: Literal["float32", "bfloat16"] = "float32"
    instructions: Literal["portable", "native"] | None = None  # None is replaced by the dtype's default
    # Halves the cost of a plug-in's gradient. It is off because a rare odd result could then be committed.
    # Turn it on for a model that has already run without it (journal/real-speed.md).
    once: bool = False

    def __post_init__(self) -> None:
        if self.instructions is None:  # AVX2 has no bfloat16, which it emulates very slowly
            force_setattr(self, "instructions", "portable" if self.dtype == "float32" else "native")


class DefenseSpec(Table, frozen=True, kw_only=True):
    name: str = "centered_clip"
    file: str | None = None
    scope: Literal["slice", "whole"] | None = None  # None: a new run works on whole vectors
    f: Count | Literal["attackers"] | None = None  # the number of attackers that the defense assumes
    settings: dict[str, Any] = {}


class AuditSpec(Table, frozen=True, kw_only=True):
    peers: Rate = 32
    spot: Rate = 16
    outliers: Rate = 8
    slices: Rate = 2
    escalate: bool = True
    expel: bool = True
    # Fixes the draw. A new run that names none stores a random one, so only runs from before 0.4.0 lack it.
    key: Annotated[str, Meta(min_length=1, max_length=MAX_NAME_CHARS)] | None = None


class ExchangeSpec(Table, frozen=True, kw_only=True):
    encoding: Literal["auto", Encoding] = "auto"  # a run stores what was chosen
    late: Literal["drop", "wait"] = "drop"
    path: Literal["auto", "stripes", "sums"] = "auto"
    precision: Precision | None = None  # None: grid, or what the run that it goes on from has


class StorageSpec(Table, frozen=True, kw_only=True):
    inputs_every: Positive = 4000
    snapshot_every: Positive = 50
    keep_every: Positive = 1000  # snapshots at these steps are never thinned
    aggregates_mb: Count = 1024  # each keeper's budget for old aggregates and snapshots
    ended_mb: Count | None = None  # the same once the run has ended. None in a manifest: `aggregates_mb`
    kept_mb: Count = 8000  # for the checkpoints that are never thinned, at their default spacings


class AttackSpec(Table, frozen=True, kw_only=True):
    name: str
    file: str | None = None
    share: Share | None = None
    count: Count | None = None
    ids: list[Count] | None = None
    from_step: Positive = 1
    to_step: Positive | None = None
    chance: Share = 1.0
    settings: dict[str, Any] = {}


class MetricSpec(Table, frozen=True, kw_only=True):
    name: str
    file: str | None = None
    rank: bool = False  # whether reports rank by it, in place of the task's own measure
    settings: dict[str, Any] = {}


class Column(Table, frozen=True, kw_only=True):
    """One figure that a metric gives at each evaluation. A run's manifest lists them."""

    name: Annotated[str, Meta(pattern=COLUMN_NAME)]
    metric: str
    higher_is_better: bool
    is_share: bool = False
    ranks: bool = False
    code: str = ""  # a hash of a plug-in's file and settings
    labels: int = 0  # the fewest on which it rests, if a near tie between two logits can move it


class FaultSpec(Table, frozen=True, kw_only=True):
    settings: dict[str, Any] = {}


class Origin(Table, frozen=True, kw_only=True):
    """Where a branch starts. `--from` fills it in."""

    name: str
    step: Count
    record_hash: str
    # What the branch's steps are moved by: for its batches, and for the two parts that may start afresh.
    steps_before: Count
    updates_before: Count
    defenses_before: Count = 0
    sends_from: Count = 0  # how many of `steps_before` came before the workers' plug-in
    planned_updates: Positive | None = None  # the length of its origin's schedule, if it goes on with that
    slices: Positive | None = None  # its origin's, if another defense could change their number


class Spec(Table, frozen=True, kw_only=True):
    workers: Annotated[int, Meta(ge=MIN_WORKERS, le=MAX_WORKERS)]
    steps: Annotated[int, Meta(ge=1, le=MAX_STEPS)]
    name: Annotated[str, Meta(max_length=MAX_NAME_CHARS)] = "experiment"
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    evaluate_every: Positive | None = None  # None: by the size of the run and of its test set
    files: list[str] = []  # and folders, which plug-ins read
    env: list[str] = []  # the environment variables that they get, with the values that the run records
    secrets: list[str] = []  # and those that they get from their machine, unrecorded
    outputs: list[str] = []  # the folders that they write in
    model: ModelSpec = field(default_factory=ModelSpec)
    data: DataSpec = field(default_factory=DataSpec)
    loss: LossSpec = field(default_factory=LossSpec)
    optimizer: OptimizerSpec = field(default_factory=OptimizerSpec)
    worker: WorkerSpec = field(default_factory=WorkerSpec)
    compute: ComputeSpec = field(default_factory=ComputeSpec)
    defense: DefenseSpec = field(default_factory=DefenseSpec)
    audit: AuditSpec = field(default_factory=AuditSpec)
    exchange: ExchangeSpec = field(default_factory=ExchangeSpec)
    storage: StorageSpec = field(default_factory=StorageSpec)
    attack: list[AttackSpec] = []
    fault: list[FaultSpec] = []
    metric: list[MetricSpec] = []
    origin: Origin | None = None
    flaws: list[str] = []  # of an earlier release, which the run keeps: see `flaws.py`

    def with_exchange(self, **keys: str | None) -> "Spec":
        return replace(self, exchange=replace(self.exchange, **keys))

    def or_encoding(self, encoding: str) -> "Spec":
        """With that encoding, unless it names one."""
        return self.with_exchange(encoding=encoding) if self.exchange.encoding == "auto" else self

    @property
    def drawn(self) -> int:
        """How many workers take part in a step, unless it is topped up."""
        return int(self.worker.participation * self.workers + 0.5)

    @property
    def attackers_drawn(self) -> int:
        """How many attack, or how many of those a draw has on average, rounded up."""
        named = {worker for table in self.attack for worker in table.ids or ()}
        counts = (table.count or int((table.share or 0) * self.workers + 0.5) for table in self.attack)
        return -(-(len(named) + sum(counts)) * self.drawn // self.workers)

    @property
    def is_partial(self) -> bool:
        return self.drawn < self.workers

    @property
    def has_own_gradient(self) -> bool:
        """Whether a researcher's code takes part in computing an input."""
        return bool(self.model.file or self.loss.file or self.worker.file)

    @property
    def keeps_model_apart(self) -> bool:
        """Whether a process that has built its model can serve no other."""
        return self.has_own_gradient or self.compute.instructions == "native"

    @property
    def has_momentum(self) -> bool:
        """Whether an input builds on its worker's last one."""
        return bool(self.optimizer.worker_momentum or self.worker.slots)

    @property
    def has_own_attack(self) -> bool:
        return any(table.file for table in self.attack)


# The tables that keep their other keys in `settings`, and those of them that a spec may repeat.
OPEN_TABLES: dict[str, type[Table]] = {
    "model": ModelSpec,
    "data": DataSpec,
    "loss": LossSpec,
    "optimizer": OptimizerSpec,
    "worker": WorkerSpec,
    "defense": DefenseSpec,
    "attack": AttackSpec,
    "fault": FaultSpec,
    "metric": MetricSpec,
}
DECLARED = ("env", "secrets", "outputs")  # what plug-ins get besides their files. Release 0.7.0 guessed it
REPEATED_TABLES = ("attack", "fault", "metric")
TASK_TABLES = ("model", "data", "loss", "optimizer", "worker")  # each may name one plug-in file
