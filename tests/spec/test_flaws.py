"""What an earlier release stored or queued keeps its flaws, and nothing else has any."""

import json
from pathlib import Path

import msgspec
import numpy as np
import pytest

from tests.training.bundles import clouds, make_spec
from turncoat.protocol.manifest import FILE_NAME, FormatError, read_manifest
from turncoat.queue.job import FORMAT, Job
from turncoat.queue.machine.bundle_builder import BundleBuilder
from turncoat.queue.policy.pool import Resources
from turncoat.queue.submission import pack
from turncoat.spec import SpecError, spec_from_dict, spec_to_dict
from turncoat.spec.flaws import EDITION, FLAWS, as_of
from turncoat.training.stored import map_array, read_description

BACKDOOR = [{"name": "backdoor", "count": 1, "portion": 0.1}]


def prepared(folder, spec, **queued):
    """The bundle of a job that was queued with these fields."""
    (folder / "package").write_bytes(pack([spec], folder))
    return prepared_from_package(folder, spec, **queued)


def prepared_from_package(folder, spec, **queued):
    names = {"id": "1", "run": "1-a", "name": "", "owner": "", "submission": "1", "package": ""}
    sizes = {"workers": spec.workers, "steps": 1, "step_s": 1.0, "submitted": 0.0}
    job = Job(format=FORMAT, need=Resources(), whole_by_default=True, **names, **sizes, **queued)
    return BundleBuilder().prepare(job, folder / "package", folder, bytes(32))


def test_a_flaw_is_had_only_by_an_earlier_editions_spec_that_it_touches(tmp_path):
    spec = make_spec(tmp_path, attack=BACKDOOR)
    assert spec.flaws == as_of(EDITION, spec).flaws == []
    assert "rounded_portion" in as_of(0, spec).flaws
    assert "rounded_portion" not in as_of(0, make_spec(tmp_path)).flaws
    assert spec_from_dict(spec_to_dict(as_of(0, spec)), tmp_path) == spec
    assert len({flaw.name for flaw in FLAWS}) == EDITION
    with pytest.raises(SpecError, match="flaws"):
        spec_from_dict({"workers": 4, "steps": 1, "flaws": ["rounded_portion"]}, Path())


@pytest.mark.parametrize("edition", [0, EDITION])
def test_a_waiting_job_and_a_stored_run_keep_the_flaws_of_their_edition(tmp_path, edition):
    bundle = prepared(tmp_path, make_spec(tmp_path, attack=BACKDOOR), defaults_of_0_4=True, edition=edition)
    assert ("rounded_portion" in read_manifest(bundle)[0].spec.flaws) == (edition == 0)
    stored = json.loads((bundle / FILE_NAME).read_text())
    del stored["edition"], stored["spec"]["flaws"]
    (bundle / FILE_NAME).write_text(json.dumps(stored))
    assert "rounded_portion" in read_manifest(bundle)[0].spec.flaws
    (bundle / FILE_NAME).write_text(json.dumps(stored | {"edition": EDITION + 1}))
    with pytest.raises(FormatError, match="edition"):
        read_manifest(bundle)


def test_a_job_from_before_0_4_keeps_its_labels_and_its_plug_ins_setting(tmp_path):
    (tmp_path / "rule.py").write_text("def defend(rows, step=0.5):\n    return step * rows.mean(0)\n")
    attack = [{"name": "backdoor", "count": 1, "target": 4}]
    spec = make_spec(tmp_path, attack=attack, defense={"file": "rule.py"})
    np.savez(tmp_path / "clouds.npz", x=clouds()["x"], y=clouds()["y"] + 1)
    bundle = prepared(tmp_path, spec)
    assert read_description(bundle).form.classes == 5
    assert set(map_array(bundle, "train_y").tolist()) == {1, 2, 3, 4}


def test_a_waiting_job_that_cannot_run_as_submitted_says_to_submit_it_again(tmp_path):
    spec = make_spec(tmp_path, attack=[{"name": "backdoor", "count": 1, "target": 9}])
    with pytest.raises(SpecError, match=r"(?s)target.*submit it again"):
        prepared(tmp_path, spec, defaults_of_0_4=True)
    with pytest.raises(SpecError, match="later release"):
        prepared(tmp_path, spec, edition=EDITION + 1)


def test_a_submitted_path_may_not_lead_to_a_home_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    np.savez(tmp_path / "private.npz", **clouds())
    spec = {"workers": 4, "steps": 1, "data": {"name": "arrays", "path": "~/private.npz"}}
    (tmp_path / "package").write_bytes(msgspec.json.encode({"format": 1, "specs": [spec]}))
    with pytest.raises(SpecError, match="only files of the submission"):
        BundleBuilder().check(tmp_path / "package", tmp_path / "files")
