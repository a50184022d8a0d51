"""`audit.key` goes into no page, export or tracker, since an attack may read those."""

import re

import pytest

from tests.service.made_runs import make_run
from turncoat.report.exports import export
from turncoat.report.live import LiveRun
from turncoat.report.page import write_report
from turncoat.report.sweep_check import verify_sweep
from turncoat.simulate.batch import simulate_all
from turncoat.spec.sweep import expand, unkeyed_name, without_keys


def test_no_report_and_no_tracker_has_the_key(tmp_path):
    run = make_run(tmp_path / "run", audit={"key": "sesame"})
    assert "sesame" not in str(stretch := LiveRun(run).after(0)) and "audit.expel" in stretch.settings
    files = [write_report([run], tmp_path / "report.html"), *export([run], tmp_path / "export")]
    assert not [file for file in files if b"sesame" in file.read_bytes()]


def test_nor_has_the_name_of_a_cell():
    for axis in (
        {"audit.key": ["sesame", "sesame too"]},
        {"Audit": [{"KEY": "sesame"}, {"key": "sesame too"}]},
    ):
        names = {cell.spec.name for cell in expand({"workers": 4, "steps": 1, "sweep": axis}, None)}
        assert len(names) == 2 and "sesame" not in str(names)


def test_a_cell_that_0_8_0_named_by_its_key_resumes_and_shows_no_key(tmp_path):
    tables = {"name": "s", "workers": 4, "steps": 1, "model": {"hidden": [4]}}
    [earlier] = expand(tables | {"name": "s: audit.key=sesame", "audit": {"key": "sesame"}}, tmp_path)
    [first] = simulate_all([earlier], tmp_path, out := tmp_path / "sweep")
    [again] = simulate_all(expand(tables | {"sweep": {"audit.key": ["sesame"]}}, tmp_path), tmp_path, out)
    assert again.state == "finished" and [*(out / "runs").iterdir()] == [first.folder] == [again.folder]
    files = [write_report([out], tmp_path / "report.html"), *export([out], tmp_path / "export")]
    assert not [file for file in files if b"sesame" in file.read_bytes()]
    assert "sesame" not in str(LiveRun(first.folder).after(0))

    said = []
    assert verify_sweep(out, report=said.append, cores=1)
    (plan := out / "planned.json").write_text(plan.read_text().replace('"workers":4', '"workers":5'))
    assert not verify_sweep(out, report=said.append, cores=1)
    assert sum("s: audit.key=#" in line for line in said) >= 2 and "sesame" not in str(said)


@pytest.mark.parametrize("quoted", ["audit.key=sesame too, seed=1", 'audit.key ses"', "audit=(KEY=sesame)"])
def test_nor_does_a_message_that_quotes_an_old_page(quoted):
    hidden = without_keys(f'it says "{quoted}", and they give "{quoted}"', ["sesame", None, "sesame too"])
    assert hidden.count("#") == 2 and not re.search("ses|too", hidden)


@pytest.mark.parametrize(
    "label", ["audit.key=sesame, seed=1", "audit=(spot=1, KEY=sesame)", "audit.key=ses… 1f"]
)
def test_no_form_of_such_a_name_shows_it(label):
    [cell] = expand({"name": f"s: {label}", "workers": 4, "steps": 1, "audit": {"key": "sesame"}}, None)
    assert re.sub("#[0-9a-f]{8}", "?", unkeyed_name(cell.spec)) == re.sub("ses(ame)?", "?", cell.spec.name)
