"""What a run needs of its machines, so that one that cannot fit is refused before it starts.

The figures are what a run is sure to reach.
"""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from turncoat.bundle.disk import disk_of, momentum_checkpoint_bytes, with_storage_that_fits
from turncoat.host.aggregation.room_ahead import large_room_bytes
from turncoat.lab.attacks.tuning import copies_inputs
from turncoat.lab.company import copies_company
from turncoat.ledger.cluster import local_keepers
from turncoat.protocol.model_turns import kept_bytes, shifts_for
from turncoat.spec import Spec, SpecError
from turncoat.spec.layout import layout_of, shares_slices
from turncoat.system.processes import raise_open_files_limit
from turncoat.system.room import free_disk_bytes, free_memory_bytes
from turncoat.training.state import state_rows

MIB = 1 << 20
GIB = 1 << 30
SIMULATED_INPUTS_PER_WORKER = 2  # its momentum and its next input
VECTORS_PER_CORE = 2
PYTORCH_BYTES = 300 * MIB
INPUTS_PER_WORKER = 4  # the one being written, its checked copy, its momentum, and a candidate momentum
WORKER_BYTES = 8 * MIB  # a forked process's own pages
MACHINE_BYTES = 300 * MIB  # host, referees, keeper and etcd
KEEPER_BYTES = 60 * MIB  # keeper and etcd, on a machine with no host
STATES_PER_MACHINE = 3
KEPT_SUM_BYTES = 16  # for each parameter: two sets of 32 bits, as sent and as received
INTERLEAVED_BYTES = 32 * MIB  # of activations. Such a gradient takes many turns on a core, so all overlap
ETCD_DISK_BYTES = 130 * MIB  # two preallocated log segments
FILES_PER_WORKER = 2
FILES_PER_PEER = 18  # twelve connections, and a second descriptor for each that it sends on
FILES_PER_HOST = 200


@dataclass(frozen=True)
class Needs:
    memory_bytes: int  # over all machines
    disk_bytes: int  # over all machines
    open_files: int  # in one host


def estimate(spec: Spec, size: int, machines: int, logged_bytes: int = 0, keepers_apart: int = 0) -> Needs:
    """For a model of `size` parameters. `logged_bytes` is as for `disk_of`.

    Each of the `machines` has a host. The keepers are among them, unless there are `keepers_apart`.
    """
    layout = layout_of(spec, size)
    inputs_bytes = spec.workers * layout.input_bytes
    vector_bytes = 4 * layout.padded
    state_bytes = state_rows(spec) * vector_bytes

    memory_bytes = INPUTS_PER_WORKER * inputs_bytes + spec.workers * WORKER_BYTES
    memory_bytes += _tried_bytes(spec, size) + spec.workers * _dense_vectors(spec) * vector_bytes
    memory_bytes += machines * (MACHINE_BYTES + STATES_PER_MACHINE * state_bytes)
    memory_bytes += machines * kept_bytes(layout, shifts_for(spec, layout, machines))
    memory_bytes += machines * large_room_bytes(spec.workers // machines, layout.input_bytes)
    memory_bytes += keepers_apart * KEEPER_BYTES

    beside = 0 if keepers_apart else local_keepers(machines)  # hosts that share a machine with a keeper
    disk = disk_of(spec, size, machines, machines - beside, logged_bytes)
    disk_bytes = (keepers_apart + beside) * (ETCD_DISK_BYTES + disk.keeper) + (machines + 1) * vector_bytes
    disk_bytes += beside * disk.keepers_host + (machines - beside) * disk.host
    if spec.origin:
        disk_bytes += (machines + 1) * inputs_bytes  # its bundle holds the workers' momenta

    return Needs(memory_bytes, disk_bytes, open_files(spec, machines))


def packing_bytes(spec: Spec, size: int, machines: int) -> int:
    """What hosts on different computers take besides: the last sums, or the pieces' frames at both ends."""
    layout = layout_of(spec, size)
    if machines < 2 or layout.encoding != "int8":
        return 0
    if shares_slices(spec.defense) and spec.exchange.path != "stripes":
        return machines * KEPT_SUM_BYTES * layout.padded
    return spec.drawn * layout.input_bytes


def open_files(spec: Spec, hosts: int) -> int:
    return FILES_PER_WORKER * -(-spec.workers // hosts) + FILES_PER_PEER * (hosts - 1) + FILES_PER_HOST


def _dense_vectors(spec: Spec) -> int:
    """That a worker holds: a gradient, with a model and a sum for local steps, or a plug-in's two results."""
    table = spec.worker
    local = 3 + (4 if table.local_optimizer != "sgd" else bool(table.local_momentum) + bool(table.proximal))
    return max(local * table.trains_locally, 3 + 2 * table.slots if table.file else int(table.has_own_step))


def _tried_bytes(spec: Spec, size: int) -> int:
    """A tuned attack's copy of the inputs, and one more that holds other tables' too."""
    return momentum_checkpoint_bytes(spec, size) * (copies_inputs(spec, size) + copies_company(spec))


def check_folder(out: Path) -> None:
    """Refuse an `--out` that no folder can be made at."""
    if file := next((path for path in (out, *out.parents) if path.exists() and not path.is_dir()), None):
        raise SpecError("--out", f"accepts a folder, and {file} is a file.")


def check_room(
    spec: Spec,
    size: int,
    machines: int,
    folder: Path | None,
    keepers_apart: int = 0,
    activation_bytes: int = 0,
) -> None:
    """Refuse a run that this computer cannot hold. Without a `folder`, disk is not checked."""
    needs = estimate(spec, size, machines, keepers_apart=keepers_apart)
    at_once = spec.drawn if activation_bytes >= INTERLEAVED_BYTES else 1
    _require_room(spec, size, needs.memory_bytes, needs.disk_bytes, folder, at_once * activation_bytes)
    if needs.open_files > (limit := raise_open_files_limit()):
        shortfall = f"need {needs.open_files:,} open files in each host, and the limit is {limit:,}"
        advice = "Raise it (ulimit -Hn), or use more --machines."
        raise SpecError("workers", f"{spec.workers:,} workers {shortfall}. {advice}")


def check_new_run(check: Callable[[Spec], None], spec: Spec, size: int, chosen: Callable[[], Spec]) -> None:
    """A check of room for the spec as its manifest will have it."""
    check_any_encoding(lambda each: check(with_storage_that_fits(each, size)), spec, chosen)


def check_any_encoding(check: Callable[[Spec], None], spec: Spec, chosen: Callable[[], Spec]) -> None:
    """A check of room, which waits for the trial that chooses the encoding only if that decides it."""
    try:
        check(spec.or_encoding("float32"))
    except SpecError:
        check(spec)
        check(chosen())


def engine_bytes(spec: Spec, size: int, cores: int) -> int:
    """The memory that a simulation or a replay takes."""
    inputs_bytes = spec.workers * layout_of(spec, size).input_bytes
    return (
        SIMULATED_INPUTS_PER_WORKER * inputs_bytes
        + _tried_bytes(spec, size)
        + (cores * (VECTORS_PER_CORE + _dense_vectors(spec)) + 2 * state_rows(spec)) * 4 * size
        + PYTORCH_BYTES
    )


def check_simulation_room(spec: Spec, size: int, cores: int, out: Path, activation_bytes: int = 0) -> None:
    active_bytes = min(cores, spec.drawn) * activation_bytes
    _require_room(spec, size, engine_bytes(spec, size, cores), disk_of(spec, size).keeper, out, active_bytes)


def _require_room(
    spec: Spec, size: int, memory_bytes: int, disk_bytes: int, out: Path | None, active_bytes: int
) -> None:
    """Refuse a run that needs more than this computer has. Without `out`, disk is not checked."""
    run = f"{spec.workers:,} workers and {size:,} parameters"
    run += " with float32 inputs (exchange.encoding)" if spec.exchange.encoding == "float32" else ""
    if (needed := memory_bytes + active_bytes) > (free := free_memory_bytes()):
        shortfall = f"need {needed / GIB:,.1f} GiB of memory, and {free / GIB:,.1f} GiB is free"
        if memory_bytes <= free:
            advice = f"Activations take {active_bytes / GIB:,.1f} GiB of that. Use a smaller batch."
            raise SpecError("data.batch", f"{run} {shortfall}. {advice}")
        raise SpecError("workers", f"{run} {shortfall}. Use fewer workers or a smaller model.")
    if out is not None and disk_bytes > (free := free_disk_bytes(out)):
        shortfall = f"need {disk_bytes / GIB:,.1f} GiB of disk, and {out} has {free / GIB:,.1f} GiB"
        advice = (
            "Use fewer steps or another --out, raise storage.inputs_every or lower storage.aggregates_mb."
        )
        raise SpecError("steps", f"{spec.steps:,} steps of {run} {shortfall}. {advice}")
