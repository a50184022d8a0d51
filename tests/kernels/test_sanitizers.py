"""The tests of the C kernels pass under the address and undefined-behaviour sanitizers."""

import contextlib
import os
import runpy
import shutil
import subprocess
import sys
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
# Without optimisation the build is quick, and no access is left out.
FLAGS = ["-O0", "-g1", "-fsanitize=address,undefined,float-cast-overflow", "-fno-sanitize-recover=all"]
LANES_AND_SWITCHBOARD = "tests/host/test_mesh.py", "tests/host/test_frames.py"
WRONG_CALL = """
import numpy as np
from turncoat.kernels.buffers import NO_SPAN, span
from turncoat.kernels.linear import forward, span_at
x, y = np.ones(300, np.float32), np.ones(300, np.float32)
forward(span(x), span(x), NO_SPAN, span_at(y.ctypes.data + {}, 300), (1, 1, 300))
"""


@pytest.fixture(scope="module")
def sanitized(tmp_path_factory):
    """Runs Python with a copy of the package whose kernels are built with the sanitizers."""
    folder, setup = tmp_path_factory.mktemp("sanitized"), runpy.run_path(ROOT / "setup.py")
    shutil.copytree(ROOT / "src/turncoat", folder / "src/turncoat", ignore=shutil.ignore_patterns("*.pyc.*"))
    with contextlib.chdir(folder):
        modules = [setup["native_module"](source.stem) for source in setup["SOURCES"].glob("*.c")]

    def build(module):
        target = f"src/{module.name.replace('.', '/')}{sysconfig.get_config_var('EXT_SUFFIX')}"
        includes = (f"-I{each}" for each in (*module.include_dirs, sysconfig.get_path("include")))
        flags = "-shared", "-fPIC", *includes, *module.extra_compile_args, *FLAGS
        subprocess.run(["gcc", *flags, *module.sources, "-lm", "-o", target], cwd=folder, check=True)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(build, modules))
    settings = {
        "LD_PRELOAD": subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip(),
        "ASAN_OPTIONS": "detect_leaks=0",  # Python frees little as it ends
        "UBSAN_OPTIONS": "print_stacktrace=1",
        "PYTHONMALLOC": "malloc",
        "PYTHONPATH": str(folder / "src"),
    }
    return lambda *words: subprocess.run(
        [sys.executable, *words], cwd=ROOT, env=os.environ | settings, capture_output=True, text=True
    )


@pytest.mark.parametrize(("offset", "report"), [(4, "heap-buffer-overflow"), (1, "misaligned address")])
def test_each_sanitizer_stops_a_kernel_that_was_told_a_wrong_place(sanitized, offset, report):
    ended = sanitized("-c", WRONG_CALL.format(offset))
    assert ended.returncode and report in ended.stderr


def test_the_sanitizers_find_nothing(sanitized, tmp_path):
    properties = "tests/kernels/test_properties.py"
    others = "tests/kernels", *LANES_AND_SWITCHBOARD, "--ignore", __file__, "--ignore", properties

    def run(name, tests):
        options = "-q", "--capture=sys", "-p", "no:cacheprovider", "--basetemp", tmp_path / name
        return sanitized("-m", "pytest", *options, *tests)

    with ThreadPoolExecutor(2) as pool:
        for ended in pool.map(run, ("properties", "others"), ([properties], others)):
            assert ended.returncode == 0, ended.stdout[-4000:] + ended.stderr[:8000]
