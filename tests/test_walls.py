"""Rules between packages that the import contracts in pyproject.toml cannot express."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

import turncoat

SOURCE = Path(turncoat.__file__).parent


@pytest.mark.parametrize(
    "package", ["kernels", "training", "defenses", "protocol", "ledger", "worker", "exchange", "host"]
)
def test_nothing_below_the_lab_reads_the_attack_tables(package):
    files = list((SOURCE / package).rglob("*.py"))
    readers = [
        f"{path.name}:{node.lineno}"
        for path in files
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Attribute) and node.attr == "attack"
    ]
    assert files
    assert readers == []


def test_only_plug_ins_draw_from_pythons_global_generator():
    """A draw in any thread of a host would move the numbers that a plug-in gets there."""
    users = {
        path.name
        for path in SOURCE.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.Import | ast.ImportFrom)
        for name in node.names
        if getattr(node, "module", name.name) == "random" and not name.name.endswith("Random")
    }
    assert users == {"randomness.py"}  # which seeds it


def test_nothing_is_packed_without_a_checksum():
    users = {path.name for path in SOURCE.rglob("*.py") if "turncoat.kernels.packing" in path.read_text()}
    assert users == {"parcels.py"}


@pytest.mark.cluster
@pytest.mark.parametrize(
    "program",
    [
        "import turncoat.launch.host_main",
        "import turncoat.ledger.keeper",
        "import turncoat.launch.local",
        "from turncoat.cli.main import make_app; make_app()",
    ],
)
def test_what_must_start_quickly_loads_no_heavy_library(program):
    loaded = subprocess.check_output([sys.executable, "-c", f"{program}; import sys; print(*sys.modules)"])
    assert not {b"torch", b"pandas", b"matplotlib"} & set(loaded.split())
