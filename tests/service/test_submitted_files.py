"""A job's plug-ins read their files as they were when it was submitted, or it fails and names the file."""

import pytest

from tests.lab.small_runs import small_spec
from tests.plugins.files import SOURCES, write
from tests.service.lasting import lasting_cluster
from tests.spec.test_flaws import prepared_from_package
from turncoat.bundle.read_files import contents_read
from turncoat.queue.bundle_builder import BundleBuilder
from turncoat.queue.submission import add_read, pack
from turncoat.results.files import read_summary
from turncoat.spec import PluginError
from turncoat.spec.flaws import EDITION

DEFEND = "def defend(rows): return rows.mean(0)"


@pytest.fixture
def own(tmp_path_factory):
    """A folder of the researcher's, with a file `factor`."""
    (folder := tmp_path_factory.mktemp("own")).joinpath("factor").write_text("1")
    return folder


def submitted(folder, source, table="defense", **others):
    """Returns what prepares the job."""
    spec = small_spec(folder, **{table: {"file": write(folder, "d", source)}}, **others)
    (package := folder / "package").write_bytes(pack([spec], folder))
    add_read(package, BundleBuilder().check(package, folder / "checked")[1])
    return lambda: prepared_from_package(folder, spec, edition=EDITION)


def pinned(bundle, file):
    digest = contents_read(bundle).get(str(file))
    return digest and (bundle / "read" / digest).read_text()


def test_a_job_pins_each_file_as_its_submission_found_it(tmp_path, own):
    for name in ("gone", "of_helper"):
        (own / name).write_text(name)
    (own / "helper.py").write_text(f"K = open({str(own / 'of_helper')!r}).read()")
    source = f"""
import contextlib, sys
sys.path.insert(0, OWN := {str(own)!r})
import helper
assert [open(OWN + "/factor").read(), open(OWN + "/gone").read(), helper.K] == ["1", "gone", "of_helper"]
with contextlib.suppress(FileNotFoundError):
    assert not open(OWN + "/new")
{DEFEND}
"""
    prepare = submitted(tmp_path, source)
    for name in ("factor", "of_helper", "new"):
        (own / name).write_text("2")
    (own / "gone").unlink()
    assert pinned(prepare(), own / "factor") == "1"


def test_a_file_that_is_only_named_is_pinned_as_native_code_or_a_log_has_it_by_then(tmp_path, own):
    prepare = submitted(tmp_path, f"NAMED = {str(own / 'factor')!r}\n{DEFEND}")
    (own / "factor").write_text("2")
    assert pinned(prepare(), own / "factor") == "2"


def sharing_a_helper(folder, own, top="", in_load=""):
    """Returns what prepares a job whose data plug-in imports the helper of its loss. `factor` has changed."""
    (own / "common.py").write_text(f"K = float(open({str(own / 'factor')!r}).read())")
    first = f"import importlib, sys; sys.path.insert(0, {str(own)!r})"
    data = write(folder, "e", SOURCES["data"].replace("():", f"():\n    {in_load}"), first, top)
    loss = f"{first}\nimport common\ndef loss(x, y): return common.K * nn.functional.cross_entropy(x, y)"
    prepare = submitted(folder, loss, "loss", data={"file": data})
    (own / "factor").write_text("2")
    return prepare


@pytest.mark.parametrize("where", ["top", "in_load"])
def test_what_a_helper_reads_is_pinned_though_the_data_plug_in_imports_it_first(tmp_path, own, where):
    assert pinned(sharing_a_helper(tmp_path, own, **{where: "import common"})(), own / "factor") == "1"


@pytest.mark.parametrize(
    ("top", "name", "fate"),
    [
        ("np.loadtxt(FILE)", "factor", "changed"),
        ("import sys; sys.path.append(os.path.dirname(FILE)); import own", "own.py", "changed"),
        ("os.path.exists(FILE) and open(FILE)", "factor", "gone"),
    ],
    ids=["read", "imported", "looked for"],
)
def test_a_job_fails_by_name_if_it_cannot_have_the_submitted_contents(tmp_path, own, top, name, fate):
    (file := own / name).write_text("1")
    prepare = submitted(tmp_path, f"FILE = {str(file)!r}\n{top}\n{DEFEND}")
    file.unlink() if fate == "gone" else file.write_text("22")
    with pytest.raises(PluginError, match=f"{name}, which a plug-in reads, has {fate} since the job was"):
        prepare()


@pytest.mark.cluster
def test_a_job_runs_as_submitted_and_its_log_is_no_part_of_its_experiment(tmp_path, own):
    (own / "log").touch()
    source = f"""
K = float(open({str(own / "factor")!r}).read())
def defend(rows, step):
    print(step, file=open({str(own / "log")!r}, "a"), flush=True)
    return K * rows.mean(0)
"""
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        sets = [f"defense.file={write(cluster.spec.parent, 'd', source)}", "steps=2", "workers=4"]
        expected = cluster.simulated_hash(*(f"--set={each}" for each in sets))
        [job] = cluster.admin.submit(cluster.spec, sets, key="once")
        (own / "factor").write_text("2")
        assert cluster.admin.submit(cluster.spec, sets, key="once") == [job]
        assert cluster.admin.wait(job).state == "finished"
        assert read_summary(run := cluster.admin.fetch(job, tmp_path / "run")).model_hash == expected
    assert list(contents_read(run / "bundle")) == [str(own / "factor")]
