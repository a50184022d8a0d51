"""What keeps a gradient's bits the same in every process.

PyTorch's results depend on its thread count and on the kernels that its libraries pick for the
processor. They read these choices from the environment once, so it is set before torch is imported.
"""

import os

from turncoat.kernels import isa

VERSION = 1  # rises with any change to the bits of an input, an aggregate or a state

ONE_THREAD = {"OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
AVX2_KERNELS = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "MKL_CBWR": "AVX2",
}
# For each GPU that it sees, autograd starts a thread, and then refuses to work in any forked process.
NO_GPU = {"CUDA_VISIBLE_DEVICES": "", "HIP_VISIBLE_DEVICES": ""}
# PyTorch obeys without asking whether the processor can.
PINNED = {**ONE_THREAD, **NO_GPU, **(AVX2_KERNELS if "avx2" in isa.available() else {})}

# glibc would hand each step's large blocks back to the kernel and fault them in again at the next.
KEPT_HEAP = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(256 << 20)}


def pin() -> None:
    """Fix this process's arithmetic. Call it before torch is imported."""
    os.environ.update(PINNED)


def worker_environment() -> dict[str, str]:
    """This process's environment, with what a process that computes inputs needs."""
    return {**os.environ, **PINNED, **KEPT_HEAP, "PYTHONHASHSEED": "0"}
