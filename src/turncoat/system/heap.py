"""What glibc's allocator does with the blocks that a process has freed. See mallopt(3) and malloc_trim(3)."""

import ctypes
import threading
import time

M_TRIM_THRESHOLD, M_TOP_PAD, M_MMAP_THRESHOLD, M_MMAP_MAX, M_ARENA_MAX = -1, -2, -3, -4, -8
REUSED_BYTES = 32 << 20  # the most that glibc accepts
TRIM_EVERY_S = 5.0


def keep_freed_memory() -> None:
    """For a process whose every step allocates the same large arrays. Fresh pages cost more than their use.

    All threads share one heap, or each of those that a fault starts would keep its largest size too.
    """
    libc = ctypes.CDLL(None)
    libc.mallopt(M_ARENA_MAX, 1)
    libc.mallopt(M_MMAP_MAX, 0)
    libc.mallopt(M_TRIM_THRESHOLD, 1 << 30)
    libc.mallopt(M_TOP_PAD, 1 << 26)


def return_freed_memory() -> None:
    """Use freed blocks again at once, and give back those left over. Call it before any thread starts.

    Left alone, glibc has a heap for each thread, and every one stays near the largest size it ever had.
    """
    libc = ctypes.CDLL(None)
    libc.mallopt(M_ARENA_MAX, 1)  # malloc_trim does not shorten the others
    libc.mallopt(M_MMAP_THRESHOLD, REUSED_BYTES)
    libc.mallopt(M_TRIM_THRESHOLD, 4 * REUSED_BYTES)

    def trim() -> None:
        while True:
            time.sleep(TRIM_EVERY_S)
            libc.malloc_trim(ctypes.c_size_t(0))

    threading.Thread(target=trim, name="trim", daemon=True).start()
