"""What a machine must reproduce besides a worker's gradient, to compute for a run (journal/probes.md).

No defense, attack or optimizer is called for this. A call on made-up inputs would take only some of its
branches, and would overwrite what it has saved. The libraries that it can reach are tried instead.
"""

import ast
import re
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path

from blake3 import blake3

from turncoat.spec.frozen.modules import imports_among
from turncoat.training.forked import in_fork
from turncoat.training.library_bits import LIBRARIES, bits_of, release_of
from turncoat.training.stored import Digests

ROOT = "the root set's gradient"
KILLS = 3  # that a probe outlives
WITHOUT_PYTORCH = sys.stdlib_module_names - {"importlib"} | {"numpy", "turncoat"}
GETS_TENSORS = re.compile(rb"torch|tamper|poison|trigger")


def parts_to_probe(plugins: Iterable[Path], root_size: int) -> list[str]:
    """For a run whose steps call these files."""
    texts = [plugin.read_bytes() for plugin in plugins]
    parts = ["Python", "NumPy"] * bool(texts) + ["PyTorch"] * any(map(_may_reach_pytorch, texts))
    return parts + [ROOT] * bool(root_size)


def _may_reach_pytorch(text: bytes) -> bool:
    imports = imports_among(list(ast.walk(ast.parse(text))))
    is_open = any(level or name.partition(".")[0] not in WITHOUT_PYTORCH for level, name in imports)
    return is_open or bool(GETS_TENSORS.search(text))


def probe_parts(
    parts: list[str], bundle: Path, root_size: int, digests: Digests | None = None
) -> dict[str, bytes]:
    """For a process that has loaded no model, since a model may patch a library."""

    def of_libraries() -> dict[str, bytes]:
        return {f"{part} {release_of(part)}": bits_of(part) for part in parts if part in LIBRARIES}

    def of_root() -> bytes:
        from turncoat.training.task import Task  # loads PyTorch

        task = Task(bundle, digests)
        with task.on_trial():
            return blake3(task.root_gradient(task.initial_model, 1, root_size).tobytes()).digest()

    found = in_fork(of_libraries, dict[str, bytes], KILLS) if LIBRARIES.keys() & parts else {}
    return found | ({ROOT: in_fork(of_root, bytes, KILLS)} if ROOT in parts else {})


def unlike_parts(
    probes: Mapping[str, bytes], bundle: Path, root_size: int, digests: Digests | None = None
) -> str:
    """The names of those that have other bits here, if any."""
    parts = [name if name == ROOT else name.partition(" ")[0] for name in probes]
    found = probe_parts(parts, bundle, root_size, digests)
    return " and ".join(part for part in probes if found.get(part) != probes[part])
