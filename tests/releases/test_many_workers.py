"""Over 1,024 workers share slices in a new run, and keep one each in a stored run and in its branches."""

import subprocess
from pathlib import Path

import pytest

from tests.releases.many_workers import SPEC, extend
from turncoat import Experiment, Run
from turncoat.bundle.bundle import check_settings
from turncoat.protocol.manifest import read_manifest
from turncoat.spec import SpecError, spec_from_dict
from turncoat.spec.layout import slices_for

FEW_SLICES = "import turncoat.spec.layout as layout\nlayout.SHARED_SLICES = 6\n"


@pytest.fixture
def folder(tmp_path):
    archive = Path(__file__).with_name("many_workers.txz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path, "--no-same-owner"], check=True)
    return tmp_path


def slices_of(run):
    return read_manifest(run / "bundle")[0].layout.slices


def test_a_stored_run_verifies_and_goes_on_with_the_bits_of_its_release(folder):
    assert Run(folder / "stored").verify()
    assert extend(folder / "stored", folder) == (folder / "extended").read_text()
    Experiment(folder, **SPEC).simulate(folder / "branch", cores=2, start=(folder / "stored", 2))
    assert slices_of(folder / "branch") == SPEC["workers"]


def test_a_new_run_shares_slices_and_a_branch_keeps_them_under_any_defense(folder):
    new = Experiment(folder, **SPEC)
    run = new.simulate(folder / "new", cores=2)
    assert (run.summary.slices_by_owners > 0.99, len(run.summary.convicted), run.verify()) == (
        True,
        201,
        True,
    )
    branch = new.set({"defense.name": "median"}).simulate(
        folder / "branch", cores=2, start=(folder / "new", 1)
    )
    assert (slices_of(folder / "new"), slices_of(folder / "branch"), branch.verify()) == (1024, 1024, True)


@pytest.mark.parametrize(
    "defense",
    [{"name": "median"}, {"name": "centered_clip", "scope": "slice"}, {"name": "mean", "before": ["nnm"]}],
)
def test_a_defense_whose_owners_need_the_pieces_has_a_slice_for_each_of_fewer_workers(defense):
    def spec_of(workers):
        return spec_from_dict({"workers": workers, "steps": 1, "defense": defense}, Path())

    assert slices_for(spec_of(8192)) == 8192
    with pytest.raises(SpecError, match="at most 8,192 here"):
        check_settings(spec_of(8193), Path())


@pytest.mark.cluster
@pytest.mark.parametrize("path", ["sums", "stripes"])
def test_hosts_whose_workers_share_slices_catch_each_liar_and_get_the_simulated_bits(experiment, path):
    experiment.plant(FEW_SLICES)
    experiment.add('[[attack]]\nname = "alie"\ncount = 2\n[[attack]]\nname = "bad_owner"\ncount = 3\n')
    changes = "workers=20", "steps=4", f"exchange.path={path}", "exchange.late=wait"
    flags = [f"--set={change}" for change in changes]
    experiment.run(*flags, "--machines=3")
    summary = experiment.read("summary")
    assert summary["model_hash"] == experiment.simulated_hash(*flags)
    assert [each["reason"] for each in summary["convicted"]].count("false_slice") == 3
    assert (summary["honest_convicted"], summary["slices_by_owners"] > 0.5) == ([], True)
    assert "verified" in experiment.turncoat("verify", experiment.out)
