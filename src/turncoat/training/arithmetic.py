"""What keeps a gradient's bits the same in every process.

The results of PyTorch and NumPy depend on the thread count and on the kernels that their libraries pick for
the processor. They read these choices from the environment once, so it is set before they are imported.
"""

import os
import platform
import re
from collections.abc import Collection
from pathlib import Path

import numpy as np

from turncoat.kernels import isa
from turncoat.system.gpus import hiding_gpus
from turncoat.system.plugin_process import OURS, first_surroundings
from turncoat.system.processes.programs import UNPINNED

VERSION = (
    3  # of the bits of inputs, aggregates and states. A run of an earlier one keeps its own, by its flaws
)

ONE_THREAD = {"OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
AVX2_KERNELS = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "MKL_CBWR": "AVX2",
}
# PyTorch obeys without asking whether the processor can.
PINNED = {**ONE_THREAD, **(AVX2_KERNELS if "avx2" in isa.available() else {})}

_SIMD = np.show_config("dicts")["SIMD Extensions"]  # the names differ between NumPy's releases
_BEYOND_AVX2 = [
    n for n in _SIMD.get("found", []) + _SIMD.get("not found", []) if re.match("AVX512|X86_V4", n)
]
NUMPY_KERNELS = {
    "NPY_DISABLE_CPU_FEATURES": " ".join(sorted(_BEYOND_AVX2)),
    "NPY_ENABLE_CPU_FEATURES": "",  # NumPy refuses to load if both have a value
    **({"OPENBLAS_CORETYPE": "Haswell"} if "avx2" in isa.available() else {}),
}

# glibc would hand each step's large blocks back to the kernel and fault them in again at the next.
KEPT_HEAP = {
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
    # Aligning a tensor leaves scraps beside it. In these two caches they never merge with it again, and its
    # freed block is then too small for the next of its size (journal/any-model-input.md).
    "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0:glibc.malloc.mxfast=0",
}


def pin() -> None:
    """Fix this process's arithmetic. Call it before torch is imported."""
    os.environ.update(PINNED | hiding_gpus(os.environ))


def use_native_instructions() -> None:
    """Let PyTorch's matrix and convolution libraries use all that the processor has.

    Each reads its limit at its first call, so this process must not have multiplied matrices yet.
    """
    for name in ("ONEDNN_MAX_CPU_ISA", "MKL_CBWR"):
        os.environ.pop(name, None)


def worker_environment(flaws: Collection[str] = ()) -> dict[str, str]:
    """This process's environment, with what a process that computes for a run with these flaws needs."""
    variables = first_surroundings()[0]
    kernels = {UNPINNED: "1"} if "unpinned_numpy" in flaws or UNPINNED in variables else NUMPY_KERNELS
    variables = variables | hiding_gpus(variables)
    return {**variables, **PINNED, **kernels, **KEPT_HEAP, "PYTHONHASHSEED": "0", OURS: "1"}


def made_with(gpu: str = "") -> str:
    """What decides a gradient's bits besides the run itself. It loads PyTorch."""
    import torch

    if gpu:
        return f"PyTorch {torch.__version__} on {gpu}"
    named = re.search(r"^model name\s*:\s*(.+)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    processor = named[1] if named else platform.machine()
    return f"PyTorch {torch.__version__} on {processor} ({isa.available()[-1]})"


def unlike(made: str, gpu: str = "") -> str:
    """A sentence, without its stop, for a machine whose probe is not that of a run `made` so."""
    then = made or "a release before 0.4.0, which did not note its PyTorch and processor"
    return f"The run was made with {then}, and this is {made_with(gpu)}"
