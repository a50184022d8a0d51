"""A job has its files and its data as they were when it was submitted, or it fails and says so."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tests.lab.small_runs import small_spec
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import make
from tests.service.lasting import lasting_cluster
from tests.spec.test_flaws import prepared_from_package
from turncoat.bundle.held import contents_held
from turncoat.bundle.identity import parts_of
from turncoat.bundle.watching import UPLOADED
from turncoat.process.clean_process import run_apart
from turncoat.queue.errors import BadRequest, WrongState
from turncoat.queue.files.blobs import name_of
from turncoat.queue.machine.bundle_builder import BundleBuilder, seen_in_checks
from turncoat.queue.parts import Parts
from turncoat.queue.submission import add_examples, identity, pack
from turncoat.queue.table import Receipt
from turncoat.results.files import read_summary
from turncoat.server.http import submit
from turncoat.spec import SpecError
from turncoat.spec.flaws import EDITION
from turncoat.spec.frozen.index import Frozen, encode_index

LOAD = """
def load():
    y = np.arange({}) % 2
    return dict(x=y[:, None] + np.random.rand(len(y), 1) + NOISE, y=y)
"""


def submitted(folder, spec):
    """Returns what prepares the job."""
    (package := folder / "package").write_bytes(pack([spec], folder))
    add_examples(package, [each.examples for each in BundleBuilder().check(package, folder / "checked")])
    return lambda: prepared_from_package(folder, spec, edition=EDITION)


def held(bundle):
    return {
        place: (bundle / "frozen" / digest).read_text() for place, digest in contents_held(bundle).items()
    }


def test_a_job_holds_each_file_as_it_was_submitted(tmp_path):
    texts = {"helper.py": "K = open('of_helper').read()", "of_helper": "1", "gone": "2", "of_steps": "3"}
    files = make(tmp_path, texts)
    source = f"""
import helper
assert [helper.K, open({str(files[2])!r}).read(), os.path.exists("new")] == ["1", "2", False]
def defend(rows): return rows.mean(0)
"""
    data = write(
        tmp_path,
        "e",
        LOAD.format("100 * int(importlib.import_module('helper').K)"),
        "import importlib; NOISE = 0",
    )
    tables = {
        "defense": {"file": write(tmp_path, "d", source)},
        "data": {"file": data},
        "files": [*texts][1:],
    }
    prepare = submitted(tmp_path, small_spec(tmp_path, **tables))
    make(tmp_path, dict.fromkeys([*texts, "new"], "4")), files[2].unlink()
    assert held(prepare()) == dict(zip(map(str, files), texts.values(), strict=True))


@pytest.mark.parametrize("reader", ["plug-in", "built-in"])
def test_a_job_fails_if_data_that_it_did_not_carry_has_changed(tmp_path, tmp_path_factory, reader):
    def save(count):
        np.savez(file, x=np.arange(count)[:, None] + 0.0, y=np.arange(count) % 2)

    file, data = tmp_path_factory.mktemp("own") / "data.npz", {"name": "arrays"}
    data["path"] = str(file)
    if reader == "plug-in":
        data = {"file": write(tmp_path, "e", LOAD.format(f"len(np.load({str(file)!r})['y'])"), "NOISE = 0")}
    save(100)
    prepare = submitted(tmp_path, small_spec(tmp_path, data=data))
    save(200)
    with pytest.raises(SpecError, match="other examples than when the job was submitted"):
        prepare()


def test_a_data_plug_in_that_never_repeats_itself_is_not_taken_for_an_edit(tmp_path):
    data = {"file": write(tmp_path, "e", LOAD.format(100), "NOISE = np.random.default_rng().random()")}
    assert submitted(tmp_path, small_spec(tmp_path, data=data))().is_dir()


def test_a_file_that_only_another_job_of_its_submission_reads_does_not_count(tmp_path):
    source = "def build(shape, classes, k): return open(k).read() and nn.Linear(shape[0], classes)"
    parts = []
    for names, text in [("ab", "1"), ("a", "1"), ("a", "2")]:
        make(folder := tmp_path / (names + text), {"a": text, "b": text})
        specs = [small_spec(folder, model={"file": write(folder, "m", source), "k": name}) for name in names]
        (folder / "package").write_bytes(pack(specs, folder, None, run_apart(seen_in_checks, specs, folder)))
        parts.append(parts_of(specs[0], prepared_from_package(folder, specs[0], edition=EDITION)))
    assert parts[0] == parts[1] != parts[2]


@pytest.mark.cluster
def test_a_job_gets_what_its_check_reads_unasked_and_runs_as_submitted(tmp_path, tmp_path_factory, flag):
    [log], [far] = make(flag.parent, {"log": ""}), make(tmp_path_factory.mktemp("own"), {"far": "1"})
    source = f"""
from helper import K
def defend(rows, step):
    print(step, file=open({str(log)!r}, "a"), flush=True)
    print(step, file=open("log", "a"), flush=True)
    return K * rows.mean(0)
"""
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        folder = cluster.spec.parent
        helper, factor = make(folder, {"helper.py": "K = float(open('factor').read())", "factor": "0.5"})
        sets = [f"defense.file={write(folder, 'd', source)}", "steps=2", "workers=4"]
        expected = cluster.simulated_hash(*(f"--set={each}" for each in sets))
        [job] = cluster.admin.submit(cluster.spec, sets, key="once")
        make(folder, {"new": ""})
        assert cluster.admin.submit(cluster.spec, sets, key="once") == [job]
        factor.write_text("2")
        with pytest.raises(WrongState, match="differ in: the files of defense"):
            cluster.admin.submit(cluster.spec, sets, key="once")
        helper.write_text(f"K = float(open({str(far)!r}).read())")
        with pytest.raises(WrongState):
            cluster.admin.submit(cluster.spec, sets, key="once")
        with pytest.raises(BadRequest, match="far\" to the spec's `files`"):
            cluster.admin.submit(cluster.spec, sets)
        assert cluster.admin.wait(job).state == "finished"
        assert read_summary(run := cluster.admin.fetch(job, tmp_path / "run")).model_hash == expected
    assert contents_held(run / "bundle").keys() == {str(helper), str(factor)}


def test_a_key_knows_a_spec_that_was_only_rewritten(tmp_path):
    def sent(source, **settings):
        tables = {"defense": {"file": write(tmp_path, "d", source), **settings}, "model": settings}
        return Parts(pack([small_spec(tmp_path, **tables)], tmp_path)).digests()

    named, in_order = "def defend(rows, a, b): ...", "def defend(rows, **steps): return [*steps]"
    assert sent(named, a=1, b=2) == sent(named, b=2, a=1) != sent(named, a=True, b=2)
    assert sent(in_order, a=1, b=2) != sent(in_order, b=2, a=1)


def test_a_frozen_folder_with_places_that_are_none_is_refused():
    name, index = encode_index(Frozen(folder="/", named={"k": ["/a/k", "b/k"]}))
    body = msgspec.json.encode({"format": 1, "specs": [{}], "files": {f"{UPLOADED}/{name}": index}})
    with pytest.raises(SpecError, match="cannot be read"):
        Parts(body).digests()


@pytest.mark.cluster
def test_a_key_covers_data_at_an_absolute_path_until_that_is_gone(tmp_path, tmp_path_factory):
    path, y = tmp_path_factory.mktemp("far") / "data.npz", np.arange(60) % 2
    sets = [f'data={{name="arrays", path="{path}"}}', "steps=1", "workers=4"]
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        np.savez(path, x=np.eye(2)[y], y=y)
        jobs = cluster.admin.submit(cluster.spec, sets, key="far")
        np.savez_compressed(path, y=y, x=np.eye(2)[y])
        assert cluster.admin.submit(cluster.spec, sets, key="far") == jobs
        np.savez(path, x=np.eye(2)[y], y=1 - y)
        with pytest.raises(WrongState, match=r"differ in: the examples at data\.path"):
            cluster.admin.submit(cluster.spec, sets, key="far")
        path.unlink()
        assert cluster.admin.submit(cluster.spec, sets, key="far") == jobs


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_key_without_parts_covers_far_data_by_its_jobs_files(tmp_path, monkeypatch, has_begun):
    path, package, y = tmp_path / "far.npz", tmp_path / "package", np.arange(60) % 2
    np.savez(path, x=np.eye(2)[y], y=y)
    spec = small_spec(tmp_path, workers=4, steps=1, data={"name": "arrays", "path": str(path)})
    (sent := tmp_path / "sent").write_bytes(body := pack([spec], tmp_path))
    package.write_bytes(body)
    checked = BundleBuilder().check(sent, tmp_path / "first")
    add_examples(package, [checked[0].examples])
    bundle = prepared_from_package(tmp_path, spec, edition=EDITION) if has_begun else None
    blobs = {name_of(each): each for each in tmp_path.rglob("*") if each.is_file()}
    names = {"package": name_of(package), "bundle": bundle and name_of(bundle / "manifest.json")}
    table = SimpleNamespace(
        jobs={"1": SimpleNamespace(id="1", submission="1", edition=EDITION, **names)},
        receipt=lambda *_: Receipt(1, 1, 1, identity(body), 0.0),
    )
    context = SimpleNamespace(table=table, job_files=SimpleNamespace(need=blobs.get))
    monkeypatch.setattr(submit, "check", lambda *_: checked)
    assert submit._accept(context, "", None, "key", sent, None)[0].first == 1
    np.savez(path, x=np.eye(2)[y], y=1 - y)
    checked = BundleBuilder().check(sent, tmp_path / "second")
    with pytest.raises(WrongState, match=r"differ in: the examples at data\.path"):
        submit._accept(context, "", None, "key", sent, None)
    table.jobs.clear()
    with pytest.raises(WrongState, match="Use a new key"):
        submit._accept(context, "", None, "key", sent, None)
