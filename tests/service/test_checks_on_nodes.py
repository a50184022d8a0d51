"""What a node's check of a submission must refuse or spare."""

import json
import os
from contextlib import nullcontext

import pytest

from tests.lab.small_runs import small_spec
from tests.plugins.files import SOURCES, write
from tests.plugins.test_frozen_folder import IN_A_STEP
from tests.service.test_authors_task import check
from tests.test_known_issues import holds
from turncoat.launch.sandboxes import for_a_job
from turncoat.queue.machine.bundle_builder import BundleBuilder
from turncoat.queue.submission import CHECKED_FILE, pack
from turncoat.spec import SpecError
from turncoat.spec.frozen.pinned import SUBMITTED_FILE
from turncoat.system.sandbox import landlock_version


@pytest.mark.parametrize("name", [CHECKED_FILE, SUBMITTED_FILE])
@pytest.mark.parametrize("is_empty", [False, True])
def test_a_folder_with_the_name_of_a_nodes_own_file_is_refused(tmp_path, name, is_empty):
    submission = json.loads(pack([small_spec(tmp_path)], tmp_path))
    submission |= {"folders": [name]} if is_empty else {"files": submission["files"] | {f"{name}/k": ""}}
    (tmp_path / "package").write_text(json.dumps(submission))
    with pytest.raises(SpecError, match=f"none named .*{name}"):
        check(tmp_path)


def test_bytes_that_do_not_fit_their_hash_are_the_submissions_fault(tmp_path):
    spec = small_spec(tmp_path, defense={"file": write(tmp_path, "d", IN_A_STEP.format(1))})
    files = (submission := json.loads(pack([spec], tmp_path)))["files"]
    files[next(name for name in files if name.startswith(".frozen/") and "json" not in name)] = ""
    (tmp_path / "package").write_text(json.dumps(submission))
    with pytest.raises(SpecError, match=r"d\.py changed as it was packed"):
        check(tmp_path)


def test_a_client_of_an_earlier_release_is_refused(tmp_path):
    submission = json.loads(pack([small_spec(tmp_path)], tmp_path))
    del submission["trials"]
    (tmp_path / "package").write_text(json.dumps(submission))
    with pytest.raises(SpecError, match="Upgrade Turncoat where you submit"):
        check(tmp_path)


@pytest.mark.skipif(not landlock_version(), reason="needs Landlock")
def test_a_nodes_check_changes_no_temporary_file_of_others(tmp_path, flag):
    flag.write_text("precious")
    (project := tmp_path / "project").mkdir(), (disk := tmp_path / "lab/disk").mkdir(parents=True)
    defense = write(project, "d", IN_A_STEP.format(1), f"open('{flag}', 'w').close()")
    (project / "package").write_bytes(pack([small_spec(project, defense={"file": defense})], project))
    builder = BundleBuilder(lambda folder, _: for_a_job(disk.with_name("cluster.toml"), disk, folder))
    assert builder.check(project / "package", disk / "job")
    holds(flag.read_text() == "precious")


@pytest.mark.skipif(not landlock_version(), reason="needs Landlock")
def test_a_nodes_check_lets_a_load_unpack_and_copy_with_modes_and_dates(tmp_path, flag):
    (project := tmp_path / "project").mkdir(), (disk := tmp_path / "lab/disk").mkdir(parents=True)
    lines = f"""
import os, shutil
for folder in ("raw", "{flag}"):
    os.makedirs(f"{{folder}}/d", exist_ok=True)
    assert not os.system(f"cd {{folder}} && touch -d @7 d/k && chmod 751 d/k && tar cf t d && tar xpf t")
    found = os.stat(shutil.copy2(f"{{folder}}/d/k", f"{{folder}}/copy"))
    assert (found.st_mode & 0o777, found.st_mtime) == (0o751, 7)
"""
    spec = small_spec(project, data={"file": write(project, "e", SOURCES["data"], lines)})
    (project / "package").write_bytes(pack([spec], project))
    builder = BundleBuilder(lambda folder, _: for_a_job(disk.with_name("cluster.toml"), disk, folder))
    assert builder.check(project / "package", disk / "job") and not flag.exists()


@pytest.mark.skipif(not landlock_version(), reason="needs Landlock")
@pytest.mark.parametrize("folder", ["ann", "keys", "disk", "other machine"])
def test_below_a_folder_that_cannot_be_listed_a_job_reads_its_data_and_no_secret(
    tmp_path, monkeypatch, folder
):
    def scandir(path, real=os.scandir):
        if str(path) == str(homes):
            raise PermissionError
        return real(path)

    (homes := tmp_path / "homes").mkdir(), (project := tmp_path / "project").mkdir()
    for each in ("ann", "keys", "disk", "other machine"):
        (homes / each).mkdir()
    (homes / "other machine/machine.json").touch()
    spec = small_spec(project, data={"name": "arrays", "path": str(tmp_path / "the link.npz")})
    (tmp_path / "the link.npz").symlink_to((project / "data.npz").rename(homes / folder / "data.npz"))
    (project / "package").write_bytes(pack([spec], project))
    monkeypatch.setattr(os, "scandir", scandir)
    builder = BundleBuilder(lambda own, _: for_a_job(homes / "cluster.toml", homes / "disk", own))
    with nullcontext() if folder == "ann" else pytest.raises(SpecError, match="Permission denied"):
        assert builder.check(project / "package", homes / "disk/job")
