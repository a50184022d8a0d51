"""A file with a few bytes changed is read, or refused with a message. It never gives a traceback.

Worker frames, records and labels are fuzzed beside their own tests. This takes the rest: a run's other
files through the commands' own readers, etcd's log, and what researchers hand in.
"""

import gzip
import io
import re
import shutil
import subprocess
from pathlib import Path
from random import Random

import numpy as np
import pytest
from safetensors.numpy import save

from tests.lab.small_runs import simulated, stored_file
from turncoat.lab.notes import Notes
from turncoat.ledger.quorum.wal import read_disk
from turncoat.protocol.manifest import FormatError
from turncoat.queue import submission
from turncoat.report.contents import gather
from turncoat.results.status import read_status
from turncoat.spec import SpecError, load_spec, parse_assignment
from turncoat.spec.schema import DataSpec
from turncoat.spec.sweep import load_sweep
from turncoat.training.data.images import IDX_FILES
from turncoat.training.data.sources import load_examples
from turncoat.verify.stored_files import StoredFiles

TESTS = Path(__file__).parent
EXAMPLES = TESTS.parent / "examples"
ODD_WORDS = [b"0", b"-1", b"1e999", b"9" * 30, b"9" * 5000, b"null", b"[]", b"{}", b'""', b"[" * 2000]


def mutations(data, count):
    """Random bytes anywhere, odd values in place of numbers, and torn ends."""
    random = Random(0)
    numbers = [match.span() for match in re.finditer(rb"\d[\d.]*", data)] or [(0, 0)]
    for _ in range(count):
        start = random.randrange(len(data))
        end, new = start + random.randint(0, 4), random.randbytes(random.randint(0, 4))
        match random.randrange(8):
            case 0:
                end = len(data)
            case 1 | 2 | 3:
                (start, end), new = random.choice(numbers), random.choice(ODD_WORDS)
            case 4 | 5:
                end, new = start + 1, bytes([data[start] ^ 1 << random.randrange(8)])
        yield data[:start] + new + data[end:]


def refusals(path, count, read):
    """How many mutations of a file `read` refuses, by returning a problem or raising one."""
    clean, refused = path.read_bytes(), 0
    assert not read()
    for damaged in mutations(clean, count):
        path.write_bytes(damaged)
        try:
            refused += bool(read())
        except (FormatError, SpecError):
            refused += 1
    return refused


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    attack = [{"name": "alie", "count": 2, "from_step": 2}]
    return simulated(tmp_path_factory.mktemp("fuzzing"), steps=3, attack=attack)[0]


@pytest.fixture
def run(original, tmp_path):
    return shutil.copytree(original, tmp_path / "run")


RUN_FILES = ["bundle/manifest.json", "steps.jsonl", "metrics.jsonl", "summary.json"]


@pytest.mark.parametrize("name", [*RUN_FILES, "machines/0/store/*/commits"])
def test_verify_refuses_a_run_s_damaged_files(run, name):
    def problems():
        files = StoredFiles(run)
        return files.storage_problems() or files.chain_problems(1) or files.result_problems()

    assert refusals(next(run.glob(name)), 100, problems) > 75  # the rest changed a space or an evaluation


@pytest.mark.parametrize("name", [*RUN_FILES, "status.json"])
def test_status_and_reports_read_a_damaged_run_or_refuse_it(run, name):
    def read():
        read_status(run)
        [stored] = gather([run]).runs
        stored.curves()

    refused = refusals(run / name, 300, read)
    assert refused > 100 or name in ("steps.jsonl", "status.json")  # which neither needs


def test_a_lab_file(run):
    path = stored_file(run, 2, "lab")
    assert refusals(path, 3000, lambda: Notes(path.read_bytes()) is None) > 1000


def test_a_damaged_log_of_etcd_never_ranks_higher(tmp_path):
    folder = "./stopped/machines/0/etcd"
    subprocess.run(["tar", "-xf", TESTS / "releases" / "0.1.0.tar.xz", "-C", tmp_path, folder], check=True)
    [segment], whole = tmp_path.rglob("*.wal"), read_disk(tmp_path / folder)

    def is_shorter():
        disk = read_disk(tmp_path / folder)
        assert disk is None or disk.rank <= whole.rank
        return disk != whole

    assert refusals(segment, 300, is_shorter) > 150


@pytest.mark.parametrize("name", ["faults.toml", "headline.toml", "study.toml"])
def test_a_spec(tmp_path, name):
    path = Path(shutil.copy(EXAMPLES / name, tmp_path))
    sets = ["seed=1", "defense.name=mean"]  # which leave a sweep few cells
    assert refusals(path, 300, lambda: not load_sweep(path, sets)) > 100


@pytest.mark.parametrize("value", ODD_WORDS[-6:], ids=range(6))
def test_a_value_that_is_no_toml_is_a_word(value):
    text = value.decode()
    assert parse_assignment(f"name={text}")[1] in (text, [], {}, "")


def test_a_submission(tmp_path):
    spec = load_spec(EXAMPLES / "first.toml", ["defense.file=winsorized_mean.py"])
    path = tmp_path / "package"
    path.write_bytes(submission.pack([spec], EXAMPLES))
    assert refusals(path, 500, lambda: not submission.unpack(path, tmp_path / "files")) > 200


def written(write, *arguments, **arrays):
    write(buffer := io.BytesIO(), *arguments, **arrays)
    return buffer.getvalue()


X, Y = np.arange(48, dtype=np.uint8).reshape(12, 2, 2), np.arange(12, dtype=np.uint8) % 3
IDX = {
    "x": b"\0\0\x08\x03" + np.array(X.shape, ">u4").tobytes() + X.tobytes(),
    "y": b"\0\0\x08\x01" + np.array(Y.shape, ">u4").tobytes() + Y.tobytes(),
}
DATA = {  # the kind, and its files, of which the first is damaged
    "npz": ("arrays", {"data.npz": written(np.savez_compressed, x=X, y=Y)}),
    "npy": ("arrays", {"x.npy": written(np.save, X), "y.npy": written(np.save, Y)}),
    "safetensors": ("arrays", {"data.safetensors": save({"x": X, "y": Y})}),
    "csv": ("csv", {"data.csv": b"a,b,label\n" + b"1.5,2,0\n-3,4,1\n" * 4}),
    "idx": ("mnist", {file: IDX[name[-1]] for name, file in IDX_FILES.items()}),
    "gz": (
        "mnist",
        {f"{file}.gz": gzip.compress(IDX[name[-1]], mtime=0) for name, file in IDX_FILES.items()},
    ),
}


@pytest.mark.parametrize("form", DATA)
def test_a_data_file(tmp_path, form):
    name, files = DATA[form]
    for file, data in files.items():
        (tmp_path / file).write_bytes(data)
    first = tmp_path / next(iter(files))
    spec = DataSpec(name=name, settings={"path": first.name if len(files) == 1 else "."})
    assert refusals(first, 1000, lambda: not len(load_examples(spec, tmp_path, tmp_path).train_x)) > 300
