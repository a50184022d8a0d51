"""A plug-in gets the variables that its spec names and the libraries that its run began with."""

import re
import shutil
from pathlib import Path

import msgspec
import pytest

from tests.lab.small_runs import small_spec, verdict
from tests.plugins.files import SOURCES, write
from tests.plugins.test_files_by_seed import places
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, MODEL, finished, make, outcome
from tests.service.test_authors_task import check
from tests.test_known_issues import holds, known
from turncoat.queue.parts import FOUND, Parts
from turncoat.queue.submission import Submission, index_in, pack
from turncoat.spec import PluginError, SpecError
from turncoat.spec.frozen.environment import OF_THE_MACHINE, PACKAGE, slow_hash
from turncoat.spec.frozen.index import encode_index
from turncoat.verify.command import CannotReproduce

SCALED = IN_A_STEP.format("os.getenv('own_k'.upper(), 1)")
ADVICE = 'Add `env = ["OWN_K"]`, or `secrets = ["OWN_K"]`'
SETTINGS = "def field(name): return {k.lower(): v for k, v in __import__('os').environ.items()}.get(name, 1)"


def install(folder, monkeypatch, version, source="K = 1"):
    """As `pip install --target` does."""
    shutil.rmtree(site := folder / "site", ignore_errors=True)
    record = f"own_tools-{version}.dist-info"
    make(site, {"knobs.py": source, f"{record}/RECORD": "knobs.py,,"})
    make(site, {f"{record}/METADATA": f"Name: own-tools\nVersion: {version}"})
    monkeypatch.setenv("PYTHONPATH", str(site)), monkeypatch.syspath_prepend(site)
    (folder / "project").mkdir(exist_ok=True)
    return folder / "project"


@pytest.mark.parametrize(
    ("table", "source"),
    [
        ("defense", SCALED),
        ("model", MODEL.format("os.environb.get(b'OWN_K', 1)")),
        ("defense", AT_THE_TOP.format("len(os.path.expandvars('$OWN_K'))")),
        ("defense", IN_A_STEP.format("dict(os.environ).get('OWN_K', 1)")),
        ("defense", IN_A_STEP.format("os.popen('echo ${OWN_K:-1}').read()")),
        ("defense", AT_THE_TOP.format("bool(__import__('ctypes').CDLL(None).getenv(b'OWN_K'))")),
        ("defense", "import click\nclick.Argument(['k'], envvar='OWN_K').resolve_envvar_value(None)"),
        ("defense", "import knobs\n" + AT_THE_TOP.format("knobs.field('own_k')")),
        ("defense", AT_THE_TOP.format("1 + sum(name.startswith('OWN_') for name in os.environ)")),
    ],
    ids=[
        "computed",
        "as bytes",
        "expanded",
        "in a copy",
        "by a shell",
        "natively",
        "by a library",
        "field",
        "prefix",
    ],
)
def test_a_variable_that_is_set_and_not_named_is_refused(tmp_path, monkeypatch, table, source):
    monkeypatch.setenv("OWN_K", "2")
    assert ADVICE in outcome(install(tmp_path, monkeypatch, "1", SETTINGS), source, table=table)


@known("a plain dict tells nobody what is looked up in it")
def test_so_is_one_that_a_copy_is_asked_for_by_a_name_that_no_file_spells(tmp_path, monkeypatch):
    monkeypatch.setenv("OWN_K", "2")
    source = AT_THE_TOP.format("dict(os.environ).get('K_NWO'[::-1], 1)")
    holds(ADVICE in str(outcome(tmp_path, source)))


def test_a_copy_can_be_saved_and_loaded(tmp_path, monkeypatch):
    monkeypatch.setenv("UNREAD_ONE", "9")
    source = """
import marshal
mine = dict(os.environ)
assert marshal.loads(marshal.dumps(mine)) == {str(it): mine[str(it)] for it in mine}
def defend(rows): return rows.mean(0)
"""
    finished(tmp_path, source)


def test_of_the_names_like_turncoats_own_only_those_that_it_uses_pass_unrecorded():
    sources = (file.read_text() for file in Path(PACKAGE).rglob("*") if file.suffix in (".py", ".c", ".h"))
    used = {name for source in sources for name in re.findall(r'"(TURNCOAT_\w+)"', source)}
    assert len(used) > 10 and all(map(OF_THE_MACHINE.fullmatch, used))
    assert not OF_THE_MACHINE.fullmatch("TURNCOAT_SCALE")


def test_a_plug_in_may_copy_and_set_variables_and_finds_no_others(tmp_path, monkeypatch):
    for name in ("UNREAD_ONE", "HF_UNREAD", "OWN_K"):
        monkeypatch.setenv(name, "9")
    source = """
os.environ["OWN_K"] = "1"
def defend(rows):
    assert "unread" not in str(list(os.environ)).lower() and "unread_" not in os.popen("env").read().lower()
    return rows.mean(0) / (os.environ.copy()["OWN_K"] == os.getenv("OWN_UNSET", "1"))
"""
    finished(tmp_path, source)


def test_a_named_variable_is_recorded_for_replays_resumes_and_reports(tmp_path, monkeypatch):
    unset = finished(tmp_path, SCALED, "1", env=["OWN_K"])
    finished(tmp_path, SCALED, "0", seed=4)
    monkeypatch.setenv("OWN_K", "2")
    assert "variable OWN_K: is read by a plug-in" in outcome(tmp_path, SCALED, "1", env=["OWN_K"], steps=2)
    assert unset != finished(tmp_path, SCALED, "2", env=["OWN_K"])
    finished(tmp_path, SCALED, "3", env=["OWN_K"], seed=3)
    unnamed, one, other, same = places([tmp_path / name for name in "0123"])
    assert unnamed == one != other == same and len({*places([tmp_path / "0", tmp_path / "2"])}) == 2
    monkeypatch.setenv("OWN_K", "3")
    assert verdict(tmp_path / "1")[0] and verdict(tmp_path / "2")[0]


def test_one_that_is_set_later_changes_no_replay_and_stops_an_extension(tmp_path, monkeypatch):
    source = IN_A_STEP.format("os.getenv('HF_K') or os.getenv('OWN_K', 1)")
    finished(tmp_path, source)
    monkeypatch.setenv("OWN_K", "2"), monkeypatch.setenv("HF_K", "2")
    assert verdict(tmp_path / "run")[0]
    assert 'env = ["HF_K"]' in outcome(tmp_path, source, steps=2)


def test_a_secret_is_passed_on_and_not_stored(tmp_path, monkeypatch):
    monkeypatch.setenv("DOOR", "hunter22")
    finished(tmp_path, IN_A_STEP.format("len(os.environ['DOOR'])"), secrets=["DOOR"])
    assert not any(b"hunter22" in it.read_bytes() for it in tmp_path.glob("run/**/*") if it.is_file())
    monkeypatch.delenv("DOOR")
    with pytest.raises(CannotReproduce, match="variable DOOR"):
        verdict(tmp_path / "run")


@pytest.mark.parametrize(
    "keys", [{"env": ["A=1"]}, {"secrets": [""]}, {"env": ["PATH"]}, {"env": ["A"], "secrets": ["A"]}]
)
def test_what_cannot_be_passed_on_is_refused(tmp_path, keys):
    with pytest.raises(SpecError, match=f"^{min(keys)}: "):
        small_spec(tmp_path, **keys)


@pytest.mark.parametrize("table", ["data", "model", "loss", "defense"])
def test_a_job_gets_its_authors_value_and_never_its_nodes(tmp_path, monkeypatch, table):
    def submit(authors, nodes, **keys):
        source = SOURCES.get(table, AT_THE_TOP.format(1))
        plugin = write(tmp_path, "d", source, f"assert os.getenv('OWN_K') == {authors!r}")
        monkeypatch.setenv("OWN_K", authors) if authors else monkeypatch.delenv("OWN_K")
        spec = small_spec(tmp_path, **{table: {"file": plugin}}, **keys)
        (tmp_path / "package").write_bytes(pack([spec], tmp_path))
        monkeypatch.setenv("OWN_K", nodes) if nodes else monkeypatch.delenv("OWN_K")
        shutil.rmtree(tmp_path / "checked", ignore_errors=True)
        return check(tmp_path)

    assert submit("1", "2", env=["OWN_K"])
    assert table == "data" or submit(None, "2")  # the examples of `load` are compared
    with pytest.raises(PluginError, match=r'env = \["OWN_K"\]'):
        submit("1", None)


@pytest.mark.parametrize("table", ["data", "model", "loss", "defense"])
def test_a_used_key_notices_another_value_also_if_it_is_of_0_7_0(tmp_path, monkeypatch, table):
    def sent(value, **keys):
        monkeypatch.setenv("OWN_K", value)
        plugin = write(tmp_path, "d", SOURCES.get(table, SCALED), "def later(): return os.getenv('OWN_K')")
        return pack([small_spec(tmp_path, **{table: {"file": plugin}}, **keys)], tmp_path)

    def others(then, now):
        before, after = Parts(then).digests(), Parts(now).digests_like(then)
        return [name for name in before | after if before.get(name) != after.get(name)]

    old = msgspec.json.decode(sent("1"), type=Submission)
    frozen = index_in(old.files)
    del old.files[f".frozen/{encode_index(frozen)[0]}"]
    frozen.env, frozen.variables = None, {"OWN_K": slow_hash("OWN_K", "1")}
    frozen.asked = dict.fromkeys(frozen.plugins.values(), ("OWN_K",))
    old.files[".frozen/index.json"] = encode_index(frozen)[1]
    assert not others(msgspec.json.encode(old), sent("1"))
    for then in (msgspec.json.encode(old), sent("1", env=["OWN_K"])):
        assert not others(then, sent("1", env=["OWN_K"]))
        assert others(then, sent("2", env=["OWN_K"])) == [FOUND + table]


def test_resumes_reports_and_verify_name_a_library_of_another_version(tmp_path, monkeypatch):
    source, project = "import knobs\n" + IN_A_STEP.format("knobs.K"), install(tmp_path, monkeypatch, "1.0")
    finished(project, source, "1")
    install(tmp_path, monkeypatch, "2.0", "K = 2")
    assert "the library own-tools==1.0: is missing" in outcome(project, source, "1", steps=2)
    finished(project, source, "2", seed=2)
    assert len({*places([project / "1", project / "2"])}) == 2
    shutil.rmtree(tmp_path / "site")
    with pytest.raises(CannotReproduce, match=r"imported own-tools==2\.0, which this machine lacks"):
        verdict(project / "2")


def test_so_does_a_node(tmp_path, monkeypatch):
    project = install(tmp_path, monkeypatch, "1.0")
    spec = small_spec(project, defense={"file": write(project, "d", IN_A_STEP.format(1), "import knobs")})
    (project / "package").write_bytes(pack([spec], project))
    install(tmp_path, monkeypatch, "2.0")
    with pytest.raises(PluginError, match=r"lacks own-tools==1\.0"):
        check(project)
