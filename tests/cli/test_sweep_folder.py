"""A sweep's folder, from the shards that fill it to the reviewer who unpacks and verifies it."""

import base64
import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tomllib
from pathlib import Path

import numpy as np
import pytest

from tests.command import COMMAND
from turncoat.bundle.planned import read_planned, write_planned
from turncoat.report import sweep_check
from turncoat.report.packing import pack
from turncoat.report.page import render_report
from turncoat.report.page_check import DRAWING, SAVED, page_difference
from turncoat.report.releases import Release
from turncoat.simulate.sweep_folder import Shard, SweepFolder
from turncoat.spec import SpecError
from turncoat.spec.sweep import expand, experiment_of, load_sweep
from turncoat.spec.toml_text import toml_text
from turncoat.system.files import FolderBusy

EXAMPLES = Path(__file__).parents[2] / "examples"
SPEC = """
name = "checked"
workers = 6
steps = 3
model.hidden = [4]
data = { name = "arrays", path = "blobs.npz" }
attack = [{ name = "ipm", count = 1, factor = 50 }]
audit.expel = false

[sweep]
defense = [{ name = "mean" }, { file = "mine.py" }]
seed = [1, 2]
"""


def turncoat(*arguments):
    done = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


@pytest.fixture(scope="module")
def made(tmp_path_factory):
    """By the Slurm example: three shards at once, and then the tables."""
    base = tmp_path_factory.mktemp("author")
    random = np.random.default_rng(0)
    np.savez(base / "blobs.npz", x=random.normal(size=(4000, 100)).astype(np.float32), y=np.arange(4000) % 2)
    (base / "mine.py").write_text("def defend(inputs):\n    return inputs.median()\n")
    (base / "spec.toml").write_text(SPEC)
    command = ["bash", EXAMPLES / "cluster/sweep.sbatch", base / "spec.toml", base / "out"]
    env = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    array = {"SLURM_ARRAY_TASK_COUNT": "3"}
    shards = [subprocess.Popen(command, env=env | array | {"SLURM_ARRAY_TASK_ID": str(i)}) for i in range(3)]
    assert [shard.wait() for shard in shards] == [0, 0, 0]
    summaries = {file: file.stat().st_mtime_ns for file in base.glob("out/runs/*/summary.json")}
    assert len(summaries) == 4 and not (base / "out/report.html").exists()
    subprocess.run(command, env=env, check=True)
    assert summaries == {file: file.stat().st_mtime_ns for file in summaries}
    return base / "out"


@pytest.fixture
def copy(made, tmp_path):
    return shutil.copytree(made, tmp_path / "copy", symlinks=True)  # without the hard links, and the plug-in


def test_a_reviewer_verifies_the_archive_which_has_shared_files_once(copy, tmp_path):
    (copy / "notes.txt").write_text("mine")
    archive = pack(copy)
    with pytest.raises(SpecError, match="a new file"):
        pack(copy)
    with tarfile.open(archive) as tar:
        large = [each.name for each in tar if each.size > 1 << 20]
        linked = [each.linkname for each in tar if each.islnk()]
        assert large and len(linked) >= len(large) and "copy/notes.txt" not in tar.getnames()
    (there := tmp_path / "reviewer").mkdir()
    subprocess.run(["tar", "-xf", archive, "-C", there], check=True)
    code, said = turncoat("verify", there / "copy")
    assert code == 0 and said.count(": sound") == 4, said
    assert "export: its tables follow" in said and "report.html: its tables follow" in said
    [libraries] = there.glob("copy/libraries-*.txt")
    assert f"numpy=={np.__version__}" in libraries.read_text().split()


def test_the_folders_spec_gives_the_same_cells(made):
    shutil.copy(made / "planned.toml", again := made.parent / "again.toml")
    assert {cell.key for cell in load_sweep(again)} == {each.name for each in (made / "runs").iterdir()}


@pytest.mark.parametrize("name", ["study", "audit-rates"])
def test_a_written_spec_keeps_the_order_that_names_its_cells(name):
    tables = tomllib.loads((EXAMPLES / f"{name}.toml").read_text())
    tables["name"] = 'a "name"\nof two lines\x7f'
    assert expand(tomllib.loads(toml_text(tables)), EXAMPLES) == expand(tables, EXAMPLES)


def test_a_spec_gives_the_same_experiments_without_its_plugins(tmp_path):
    (tmp_path / "own.py").write_text("def train(model, batches):\n    pass\n")
    tables = {"workers": 4, "steps": 1, "worker": {"file": "own.py"}}
    assert len({experiment_of(expand(tables, base)[0].spec) for base in (tmp_path, None)}) == 1


def replace_in(file, old, new):
    text = file.read_bytes().decode()
    assert old in text
    file.write_bytes(text.replace(old, new, 1).encode())


def drop_a_seed(folder):
    runs = json.loads((folder / "planned.json").read_text())["runs"]
    (folder / "planned.json").write_text(json.dumps({"runs": runs[:2]}))


def repeat_the_lucky_seed(folder):
    lucky, _, other, _ = (
        folder / each["folder"] for each in json.loads((folder / "planned.json").read_text())["runs"]
    )
    shutil.rmtree(other)
    shutil.copytree(lucky, other)


def drop_a_row(folder):
    head, _, *rest = (file := folder / "export/table.csv").read_bytes().splitlines(keepends=True)
    file.write_bytes(b"".join([head, *rest]))


def drop_a_column(folder):
    lines = (file := folder / "export/table.csv").read_text().splitlines()
    file.write_text("".join(f"{line.rpartition(',')[0]}\n" for line in lines))


def drop_a_measure(folder):
    lines = (file := folder / "export/table.csv").read_text().splitlines(keepends=True)
    file.write_text("".join(line for line in lines if ",loss," not in line))


def change_a_copied_export(folder):
    (folder / "export/.turncoat-export.json").unlink()
    replace_in((folder / "export").rename(folder / "tables") / "runs.csv", "finished", "diverged")


def change_a_saved_table(folder):
    old = dict(SAVED.findall((folder / "report.html").read_text()))["table.csv"]
    new = base64.b64decode(old).replace(b"accuracy,0.", b"accuracy,0.9")
    replace_in(folder / "report.html", old, base64.b64encode(new).decode())


def mark_a_cell_without_the_libraries(folder):
    next(folder.glob("libraries-*.txt")).unlink()
    replace_in(folder / "report.html", "]</small></td>", ']</small><small class="best">best</small></td>')


def change_the_page_beside_a_search(folder):
    (folder / "search.json").write_text("{}")
    replace_in(folder / "report.html", '"><b>', '"><b>1')


@pytest.mark.parametrize(
    ("change", "named"),
    [
        (lambda it: replace_in(it / "export/grid-accuracy.tex", r" $\pm$", r"1 $\pm$"), "grid-accuracy.tex"),
        (lambda it: replace_in(it / "export/grid-loss.tex", r"} & ", r"} & \textbf "), "grid-loss.tex"),
        (lambda it: replace_in(it / "export/runs.csv", "finished", "diverged"), "runs.csv"),
        (lambda it: replace_in(it / "report.html", '"><b>', '"><b>1'), "report.html"),
        (lambda it: replace_in(it / "planned.toml", "factor = 50", "factor = 500"), "planned.toml"),
        (lambda it: shutil.rmtree(next((it / "runs").iterdir())), "does not follow"),
        (lambda it: replace_in(it / "export/grid-accuracy-map.svg", " ± ", "1 ± "), "map.svg"),
        (
            lambda it: replace_in(it / "report.html", 'style="background:#', 'style="background:#0'),
            "report.html",
        ),
        (drop_a_row, "table.csv"),
        (drop_a_column, "it lacks the column"),
        (drop_a_measure, "table.csv"),
        (change_a_copied_export, "tables/runs.csv"),
        (change_a_saved_table, "in the table.csv that it holds"),
        (mark_a_cell_without_the_libraries, "report.html"),
        (change_the_page_beside_a_search, "report.html"),
        (drop_a_seed, "planned.json lacks"),
        (repeat_the_lucky_seed, "they differ in"),
    ],
)
def test_verify_names_what_does_not_follow(copy, monkeypatch, change, named):
    monkeypatch.setattr(sweep_check, "verify", lambda *_: True)  # the next test has the runs themselves
    change(copy)
    said = []
    assert not sweep_check.verify_sweep(copy, report=said.append)
    assert any(line.startswith("FAILED") and named in line for line in said), said


def test_nor_does_a_figure_with_other_curves(copy, monkeypatch):
    monkeypatch.setattr(sweep_check, "verify", lambda *_: True)
    shutil.copy(copy / "export/grid-train_loss-curves.svg", copy / "export/grid-accuracy-curves.svg")
    assert not sweep_check.verify_sweep(copy, report=print)


@pytest.mark.parametrize("release", [Release.THIS, Release.V0_8])
def test_no_number_of_a_page_can_be_changed_and_no_row_left_out(made, release):
    page = SAVED.sub(r'\1"', DRAWING.sub("", render_report([made]))).partition("<body>")[2]
    page = page if release is Release.THIS else page[: page.index("Settings that")]
    page = page if release is Release.THIS else re.sub(r"Mean ± standard.*|A cell is the mean", "", page)
    texts = re.finditer(r">([^<]*\d[^<]*)<", page)
    false = [f"{page[: text.start(1)]}9{page[text.start(1) :]}" for text in texts]
    false += [page.replace(row, "", 1) for row in re.findall(r"<tr title.*?</tr>|<li>.*?</li>", page, re.S)]
    assert len(false) > 100 and all(page_difference(each, page, release) for each in false)


def test_verify_names_the_cell_whose_result_was_changed(copy):
    summary = min(copy.glob("runs/*/summary.json"))
    summary.write_text(json.dumps(json.loads(summary.read_text()) | {"accuracy": 0.99}))
    code, said = turncoat("verify", copy)
    assert code == 1 and f"FAILED: runs/{summary.parent.name}" in said and said.count(": sound") == 3


def test_a_shard_keeps_out_its_twin_and_a_whole_sweep_but_no_other_shard(tmp_path):
    with SweepFolder(tmp_path, Shard(0, 2)).held(), SweepFolder(tmp_path, Shard(1, 2)).held():
        for shard in (Shard(0, 2), None):
            with pytest.raises(FolderBusy), SweepFolder(tmp_path, shard).held():
                pass
    with SweepFolder(tmp_path, None).held():
        pass


@pytest.mark.parametrize("shard", ["2/2", "1", "-1/2", "0/0"])
def test_a_shard_that_is_none_is_refused(made, shard):
    code, said = turncoat("sweep", made.parent / "spec.toml", "--out", made, f"--shard={shard}")
    assert code == 2 and "--shard" in said


def test_a_list_of_only_the_cells_without_a_run_is_not_taken_for_all(copy, monkeypatch, caplog):
    """As `fetch --all` writes it."""
    monkeypatch.setattr(sweep_check, "verify", lambda *_: True)
    first, *_ = read_planned(copy / "planned.json")
    write_planned(copy, [first])
    for folder in (first.folder, "export"):
        shutil.rmtree(copy / folder)
    for name in ("planned.toml", "report.html"):
        (copy / name).unlink()
    said = []
    assert sweep_check.verify_sweep(copy, report=said.append)
    pack(copy)
    assert "1 of 4 cells have no run" in said and "1 of 4 cells have no run" in caplog.text
