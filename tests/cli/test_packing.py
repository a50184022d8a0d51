"""`pack` holds every run of a folder and nothing of the researcher's, or fails."""

import shutil
import tarfile

import pytest

from tests.service.made_runs import make_run
from tests.service.test_comparisons import planned
from turncoat.bundle.planned import write_planned
from turncoat.report.exports import export
from turncoat.report.packing import pack
from turncoat.spec import SpecError


@pytest.fixture
def out(tmp_path):
    for seed in (1, 2):
        run = make_run(tmp_path / f"out/runs/{seed}", seed=seed)
        (run / "machines/0/store").mkdir(parents=True)
        (run / "machines/0/store/step").write_text(f"of {seed}")
    write_planned(tmp_path / "out", [planned(tmp_path, f"runs/{n}", "waiting", seed=n) for n in (1, 2)])
    return tmp_path / "out"


def packed(out):
    """What is there once it is unpacked elsewhere."""
    with tarfile.open(archive := pack(out)) as tar:
        found = {
            each.name: None if each.issym() else tar.extractfile(each).read()
            for each in tar
            if not each.isdir()
        }
    archive.unlink()
    return found


@pytest.mark.parametrize(
    "moved",
    ["runs", "runs/1", "runs/1/bundle", "runs/1/machines/0/store", "runs/2/summary.json", "planned.json"],
)
def test_what_lies_behind_a_link_is_packed_and_a_dead_link_refused(out, moved):
    whole = packed(out)
    (out / moved).symlink_to((out / moved).rename(disk := out.with_name("disk")))
    assert packed(out) == whole and whole["out/runs/2/machines/0/store/step"] == b"of 2"
    disk.rename(disk.with_name("unmounted"))
    with pytest.raises(SpecError, match=moved):
        pack(out)
    assert not list(out.parent.glob("*.tar.gz*"))


def test_a_second_name_for_a_run_does_not_take_the_place_of_its_own(out):
    whole = packed(out)
    (out / "top").symlink_to("runs/1")
    assert packed(out) == whole


def test_a_cell_without_a_run_is_named(out, caplog):
    shutil.rmtree(out / "runs/2/bundle")
    with pytest.raises(SpecError, match="runs/2"):
        pack(out)
    shutil.rmtree(out / "runs/2")
    assert packed(out) and "lacks them: runs/2" in caplog.text


def test_nothing_of_the_researchers_is_packed(out):
    whole = packed(out)
    for name in ("runs/1/notes.txt", "worst.docx", "worst.svg", "worst.pdf", "breakdown.svg", "search.json"):
        (out / name).write_text(name)
    (out / "report.html").write_text('<a download="breakdown.svg" href="data:image/svg+xml;base64,">')
    (out / "runs/1/scratch").mkdir()
    (out / "runs/1/scratch/link").symlink_to(out / "worst.docx")
    more = {name: data for name, data in packed(out).items() if name not in whole}
    assert more.pop("out/runs/1/scratch/link") is None
    assert more.keys() == {"out/search.json", "out/report.html", "out/breakdown.svg"}


def test_a_runs_own_export_is_packed_without_the_researchers_files(out):
    whole, files = packed(out), export([out / "runs/1"], out / "runs/1/export")
    (out / "runs/1/export/notes.txt").write_text("mine")
    more = {out.parent / name for name in packed(out) if name not in whole}
    assert more == {*files, out / "runs/1/export/.turncoat-export.json"}
