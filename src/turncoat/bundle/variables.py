"""The environment variables that plug-ins name. Only hashes are kept of them, and none of a secret."""

import ast
import os
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from turncoat.system.plugin_process import first_surroundings

OF_A_COMPUTER = re.compile(
    r"LOGNAME|^LANG$|^LC_|^TERM$|^TZ$|CUDA|THREADS|SECRET|PASSW|API_TOKEN"
    r"|(?<!^G)(?<!_G)HOST|(USER(NAME)?|TOKEN|(?<!TU)KEYS?)(?![A-Z])"
)
# A scheduler sets the first anew for each command, and Turncoat sets the others for its own processes.
OF_A_PROCESS = re.compile(
    r"JOB_?ID|RESTART_COUNT|CPUS_PER_TASK|NODE_?(NAME|LIST)|PATH$|VISIBLE_DEVICES"
    r"|^(TURNCOAT_|PYTHON|LD_|MALLOC_|GLIBC_|ATEN_|ONEDNN_|MKL_|NPY_|OPENBLAS_|HF_)"
)


def variables_in(modules: Iterable[str | Path]) -> set[str]:
    return {name for module in modules for name in _named_in(module) if not OF_A_COMPUTER.search(name)}


def values_in(modules: Iterable[str | Path]) -> dict[str, str]:
    """Of those that count for an experiment."""
    return {name: value_of(name) for name in variables_in(modules) if not OF_A_PROCESS.search(name)}


def value_of(variable: str) -> str:
    """Its hash before any plug-in ran. Empty if it is unset or an absolute path, since no place counts."""
    value = first_surroundings()[0].get(variable)
    return "" if value is None or value.startswith("/") else blake3(os.fsencode(value)).hexdigest()


def _named_in(module: str | Path) -> Iterator[str]:
    with suppress(OSError, SyntaxError, ValueError, RecursionError):  # loading it will tell
        for node in ast.walk(ast.parse(Path(module).read_bytes())):
            match node:
                case (
                    ast.Subscript(of, ast.Constant(str(name)), ast.Load())
                    | ast.Call(of, [ast.Constant(str(name)), *_])
                    | ast.Compare(ast.Constant(str(name)), _, [of])
                ):
                    if ast.unparse(of).endswith(("environ", "environ.get", "getenv")):
                        yield name
