"""What glibc's allocator does with large blocks that a process has freed. See mallopt(3)."""

import ctypes

M_MMAP_THRESHOLD = -3
LARGE_BYTES = 1 << 17


def return_freed_memory() -> None:
    """Give each large block back to the kernel when it is freed, for a process that lives for months.

    Left alone, glibc raises its threshold to the largest block freed so far. Later ones then come from
    the heap of whichever thread asks, and every such heap stays near the largest size it ever had.
    """
    ctypes.CDLL(None).mallopt(M_MMAP_THRESHOLD, LARGE_BYTES)
