"""Where the inputs of a replay can lie on this computer. The model's activations are not counted."""

import os
from pathlib import Path

from turncoat.bundle.disk import momentum_checkpoint_bytes
from turncoat.bundle.needs import GIB, PYTORCH_BYTES, SIMULATED_INPUTS_PER_WORKER, engine_bytes
from turncoat.process.clean_process import CannotReproduce
from turncoat.protocol.manifest import Manifest
from turncoat.replay.slots import Spill
from turncoat.system.disk import add_block
from turncoat.system.room import RESERVE_BYTES, free_disk_bytes, free_memory_bytes

ROOMY_SHARE = 0.8  # of the free memory, for a replay that keeps a momentum beside each input
RESIDENT_SHARE = 0.6  # of what is left for inputs. The rest is for the file's pages, and for passing vectors
BATCH_BYTES = 2 << 30
LARGE_TEMPORARY = "/var/tmp"  # /tmp may be memory


def room_to_replay(manifest: Manifest, cores: int) -> Spill | None:
    """None if all fits in memory. Refuses at once what would be killed later."""
    spec, layout, free = manifest.spec, manifest.layout, free_memory_bytes()
    needed = engine_bytes(spec, manifest.size, min(cores, spec.workers))
    if needed <= ROOMY_SHARE * free:
        return None
    inputs = momentum_checkpoint_bytes(spec, manifest.size)
    besides = needed - SIMULATED_INPUTS_PER_WORKER * inputs + PYTORCH_BYTES  # of a process that scores
    if (least := min(needed, besides)) > free:
        raise CannotReproduce(
            f"The files are sound, but recomputing a step takes {least / GIB:,.1f} GiB of memory, "
            f"and {free / GIB:,.1f} GiB is free. Use fewer --cores, or a larger computer."
        )
    room = max(0, free - besides)
    resident, folder = int(RESIDENT_SHARE * room), Path(os.environ.get("TMPDIR") or LARGE_TEMPORARY)
    spilled = inputs - resident
    if lack := _lack_in(folder, spilled):
        raise CannotReproduce(
            f"The files are sound, but a step's inputs do not fit in memory, and {folder} {lack}. "
            "Set TMPDIR to a folder with more room."
        )
    group = layout.group or 1
    batch = min(BATCH_BYTES, (room - resident) // 2) // layout.input_bytes // group * group
    return Spill(folder, resident, max(batch, group) if spilled > 0 else 0)


def _lack_in(folder: Path, size: int) -> str:
    try:
        add_block(folder)
    except OSError as error:
        return f"takes no file ({error.strerror})"
    free = max(0, free_disk_bytes(folder) - RESERVE_BYTES)
    return f"has room for {free / GIB:,.1f} of {size / GIB:,.1f} GiB" if size > free else ""
