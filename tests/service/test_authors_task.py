"""A node builds the data and the model that the author's computer does, or says what differs."""

import numpy as np
import pytest

from tests.lab.small_runs import small_spec
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import HERE, MODEL, make
from tests.service.test_submitted_files import held
from tests.spec.test_flaws import prepared_from_package
from turncoat.launch.sandboxes import for_a_job
from turncoat.process.clean_process import run_apart
from turncoat.queue.machine.authors_task import try_tasks
from turncoat.queue.machine.bundle_builder import BundleBuilder, seen_in_checks
from turncoat.queue.snapshot import leave_hubs_out
from turncoat.queue.submission import identity, pack
from turncoat.spec import PluginError, SpecError
from turncoat.spec.flaws import EDITION
from turncoat.spec.frozen.index import ADVICE
from turncoat.training.likeness import DATA, differences, print_of

OF_MACHINE = "float(os.environ.copy()['TURNCOAT_TEST_MACHINE'])"  # like a driver that differs
STARTS_FROM = """
def build(shape, classes):
    nn.init.constant_((model := nn.Linear(shape[0], classes)).bias, {})
    return model
"""
LOAD = """
def load(path):
    arrays = dict(np.load(path))
    {}
    return arrays
"""


def packed(folder, **tables):
    spec = small_spec(folder, **tables)
    [trial] = run_apart(try_tasks, [spec], folder)
    (folder / "package").write_bytes(pack([spec], folder, trials=[trial]))
    assert identity((folder / "package").read_bytes()) == identity(pack([spec], folder))
    return spec


def check(folder):
    return BundleBuilder().check(folder / "package", folder / "checked")


def loading(folder, line):
    small_spec(folder)
    return {"file": write(folder, "e", LOAD.format(line), HERE), "path": "data.npz"}


@pytest.mark.parametrize(
    ("source", "said"),
    [(STARTS_FROM, r"first model \(bias\)"), (MODEL, "trial gradient")],
    ids=["model", "gradient"],
)
def test_another_model_is_refused_by_name(tmp_path, monkeypatch, source, said):
    monkeypatch.setenv("TURNCOAT_TEST_MACHINE", "1")
    packed(tmp_path, model={"file": write(tmp_path, "m", source.format(OF_MACHINE))})
    monkeypatch.setenv("TURNCOAT_TEST_MACHINE", "2")
    with pytest.raises(SpecError, match=said):
        check(tmp_path)


def test_other_data_is_refused_with_the_file_that_only_the_author_has_read(tmp_path, monkeypatch):
    make(tmp_path, {"data.errata": "7"})
    monkeypatch.setenv("TURNCOAT_TEST_MACHINE", "1")
    line = f"if {OF_MACHINE}: arrays['train_y'][int(path.with_suffix('.errata').read_text())] ^= 1"
    packed(tmp_path, data=loading(tmp_path, line))
    monkeypatch.setenv("TURNCOAT_TEST_MACHINE", "0")
    with pytest.raises(SpecError, match=r"the data \(.*Only your computer read .*data\.errata"):
        check(tmp_path)


def test_other_last_bits_pass_and_a_model_that_changes_while_its_job_waits_does_not(tmp_path, monkeypatch):
    monkeypatch.setenv("TURNCOAT_TEST_MACHINE", "1")
    spec = packed(tmp_path, model={"file": write(tmp_path, "m", STARTS_FROM.format(OF_MACHINE))})
    monkeypatch.setenv("TURNCOAT_TEST_MACHINE", "1.0000003")
    check(tmp_path)
    monkeypatch.setenv("TURNCOAT_TEST_MACHINE", "1.01")
    with pytest.raises(SpecError, match="first model"):
        prepared_from_package(tmp_path, spec, edition=EDITION)


def test_a_file_beside_the_datas_path_is_refused_by_name_until_it_travels(tmp_path):
    make(tmp_path, {"data.errata": "7"})
    line = "if (it := path.with_suffix('.errata')).exists(): arrays['train_y'][int(it.read_text())] ^= 1"
    spec = packed(tmp_path, data=loading(tmp_path, line))
    with pytest.raises(PluginError, match=r'Add "data\.errata"'):
        check(tmp_path)
    seen, trials = (run_apart(each, [spec], tmp_path) for each in (seen_in_checks, try_tasks))
    (tmp_path / "package").write_bytes(body := pack([spec], tmp_path, None, seen, trials))
    assert trials and BundleBuilder().check(tmp_path / "package", tmp_path / "again")
    assert len(body) < 1.5 * (tmp_path / "data.npz").stat().st_size


def test_a_trial_does_not_find_what_the_node_has_cached_under_another_seed(tmp_path):
    source = """
def load(path):
    if not (cache := path / "shift.npy").exists():
        np.save(cache, np.random.random())
    arrays = dict(np.load(path / "data.npz"))
    arrays["test_x"] += np.load(cache)
    return arrays
"""
    (tmp_path / "raw").mkdir(), small_spec(tmp_path / "raw")
    packed(tmp_path, seed=3, data={"file": write(tmp_path, "e", source), "path": "raw"})
    assert len(check(tmp_path)) == 1 and not (tmp_path / "raw/shift.npy").exists()


def test_a_node_asks_for_the_authors_hub_files_and_reads_its_own_if_those_cannot_travel(
    tmp_path, monkeypatch
):
    make(tmp_path, {"torch/hub/k": "1", "hf/datasets/any": "", "project/any": "", "lab/disk/any": ""})
    (
        monkeypatch.setenv("TORCH_HOME", str(tmp_path / "torch")),
        monkeypatch.setenv("HF_HOME", str(tmp_path / "hf")),
    )
    source = f"""
assert open(os.environ["TORCH_HOME"] + "/hub/k").read() == "1"
with __import__("contextlib").suppress(FileNotFoundError):
    open(os.environ["HF_HOME"] + "/token")
{MODEL.format(1)}"""
    project, disk = tmp_path / "project", tmp_path / "lab/disk"
    spec = packed(project, model={"file": write(project, "m", source)})
    builder = BundleBuilder(lambda folder, _: for_a_job(disk.with_name("cluster.toml"), disk, folder))
    with pytest.raises(SpecError, match=f"from a hub. Add that {ADVICE}"):
        builder.check(project / "package", disk / "first")
    leave_hubs_out(seen := run_apart(seen_in_checks, [spec], project))
    (project / "package").write_bytes(pack([spec], project, None, seen))
    assert builder.check(project / "package", disk / "second")


def test_a_jobs_model_gets_what_load_writes_and_the_authors_folder_does_not(tmp_path):
    model = STARTS_FROM.format("float(open('k').read()) if os.path.exists('k') else 0")
    data = loading(
        tmp_path, "(HERE / 'k').write_text('5'); arrays['test_x'] += np.random.default_rng().random()"
    )
    spec = packed(tmp_path, data=data | {"normalize": False}, model={"file": write(tmp_path, "m", model)})
    check(tmp_path)
    assert held(prepared_from_package(tmp_path, spec, edition=EDITION)) == {str(tmp_path / "k"): "5"}
    assert not (tmp_path / "k").exists()


def test_cells_share_a_trial_and_data_that_only_nodes_have_gets_none(tmp_path):
    specs = [
        small_spec(tmp_path, data={"name": "arrays", "path": str(tmp_path / name)}, seed=seed)
        for name in ("nodes.npz", "data.npz")
        for seed in (1, 2)
    ]
    assert [trial.specs for trial in run_apart(try_tasks, specs, tmp_path)] == [[2, 3]]


def test_a_sketch_passes_rounding_and_no_single_change():
    def differs(other):
        return any(differences(*({DATA: {"x": print_of(each)}} for each in (x, other))))

    x = np.random.default_rng(0).normal(size=(20_000, 50)).astype(np.float32)
    x[0, 0], x[1, 0] = np.nan, -np.inf
    changed, swapped = x.copy(), x[[*range(19_998), 19_999, 19_998]]
    changed[15_000, 3] += 1
    assert (
        differs(changed) and differs(swapped) and differs(x.T) and not differs(np.nextafter(x, np.float32(9)))
    )


def test_a_native_read_of_a_file_that_did_not_travel_is_refused(tmp_path):
    make(tmp_path, {"k": "1234"})
    packed(tmp_path, data=loading(tmp_path, "torch.from_file('k', size=1)"))
    with pytest.raises(PluginError, match='Add "k"'):
        check(tmp_path)
