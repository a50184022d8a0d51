"""How much memory, disk and processor time this process may use.

A container or a batch job is limited by its cgroup and by every group above it, in version 1 or 2.
"""

import errno
import math
import os
import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

RESERVE_BYTES = 256 << 20  # left for etcd, so that a run on a full disk can still say why it stalls
RESERVE_INODES = 4096  # likewise. Small files use these up first
RESERVE_SHARE = 1 / 8  # of a disk too small for those
OWN_CGROUPS = Path("/proc/self/cgroup")
KERNEL_COUNTS = Path("/proc/vmstat")
CGROUP_ROOT = Path("/sys/fs/cgroup")
MEMORY_FILES = [  # a limit, the usage, and the prefix of the statistics that include the groups below
    ("memory.max", "memory.current", ""),
    ("memory.high", "memory.current", ""),
    ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
]


def free_disk_bytes(folder: Path) -> int:
    """Where `folder` is, or will be."""
    folder = folder.resolve()
    return shutil.disk_usage(next(path for path in (folder, *folder.parents) if path.exists())).free


def require_disk(folder: Path, size: int) -> None:
    usage = shutil.disk_usage(folder)
    if usage.free - size < min(RESERVE_BYTES, usage.total * RESERVE_SHARE):
        raise OSError(errno.ENOSPC, f"the disk is full ({usage.free >> 20} MiB free)")
    counts = os.statvfs(folder)  # both are 0 on a file system without a limit
    if counts.f_favail < min(RESERVE_INODES, counts.f_files * RESERVE_SHARE):
        raise OSError(errno.ENOSPC, f"the disk is full ({counts.f_favail} inodes free)")


def total_memory_bytes() -> int:
    return min([psutil.virtual_memory().total, *(limit for limit, _ in _memory_limits())])


def free_memory_bytes() -> int:
    return min([psutil.virtual_memory().available, *(max(0, cap - used) for cap, used in _memory_limits())])


def memory_kills() -> int:
    """How many processes the kernel has killed for want of memory, also within a cgroup's limit."""
    with suppress(OSError, KeyError):
        return int(dict(line.split() for line in KERNEL_COUNTS.read_text().splitlines())["oom_kill"])
    return 0


def usable_cores(chosen: int | None = None) -> int:
    """Unless a number is `chosen`: the processors that it may run on and that its quota can keep busy."""
    if chosen:
        return max(1, chosen)
    cores = [len(os.sched_getaffinity(0))]
    for group in _groups("cpu"):
        for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
            with suppress(OSError, ValueError):  # no such file, or "max"
                quota, period = map(int, " ".join((group / name).read_text() for name in names).split())
                cores += [math.ceil(quota / period)] if quota > 0 else []
    return min(cores)


def _memory_limits() -> Iterator[tuple[int, int]]:
    """Each limit and what is used of it. Cached files do not count, since the kernel drops them at need."""
    for group in _groups("memory"):
        for limit_name, usage_name, prefix in MEMORY_FILES:
            try:
                limit = int((group / limit_name).read_text())
            except (OSError, ValueError):  # no such file, or "max"
                continue
            used = 0
            with suppress(OSError):
                used = int((group / usage_name).read_text())
                counts = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
                used -= sum(int(counts.get(f"{prefix}{age}_file", 0)) for age in ("active", "inactive"))
            yield limit, used


def _groups(controller: str) -> Iterator[Path]:
    """Not all of them exist: a container sees its own group at the root."""
    with suppress(OSError):
        for line in OWN_CGROUPS.read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if not controllers or controller in controllers.split(","):  # version 2, version 1
                for group in (Path(name), *Path(name).parents):
                    yield CGROUP_ROOT.joinpath(controller if controllers else "", *group.parts[1:])
