"""`verify` finds a search's answer again from its runs."""

import json
import re
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from tests.lab.test_search import tables_of
from turncoat.cli.main import make_app
from turncoat.report import sweep_check
from turncoat.search.check import check_search
from turncoat.search.command import search
from turncoat.search.question import Question, questions_of
from turncoat.spec import SpecError

ASKED = {
    "worst": {"attack.0.factor": [1, 9]},
    "runs": 2,
    "breakdown": "attack.0.count",
    "most": 0.25,
    "loss": 0.5,
}


@pytest.fixture(scope="module")
def made(tmp_path_factory):
    base = tmp_path_factory.mktemp("search")
    tables = tables_of(base, attack=[{"name": "ipm", "count": 2}], defense={"name": "mean"})[1]
    search(questions_of(tables | {"search": ASKED}, base), base / "out", cores=2)
    return base, tables


@pytest.fixture
def out(made, tmp_path):
    return shutil.copytree(made[0] / "out", tmp_path / "out")


def variants(value):
    """Each with one field changed, or one entry of a list left out."""
    match value:
        case dict():
            return [value | {key: other} for key in value for other in variants(value[key])]
        case list():
            places = [(at, [other]) for at, each in enumerate(value) for other in variants(each)]
            places += [(at, []) for at in range(len(value))]
            return [[*value[:at], *others, *value[at + 1 :]] for at, others in places]
        case bool():
            return [not value]
        case str():
            return [{"holds": "breaks", "breaks": "holds"}.get(value, "loss")]
    return [(value or 0) + 1]


def test_no_field_can_be_changed(out):
    true, passed = json.loads((out / "search.json").read_text()), []
    assert not check_search(out, print) and true["breakdown"]["attackers"]
    for false in (falses := variants(true)):
        (out / "search.json").write_text(json.dumps(false))
        passed += [key for key in true if true[key] != false[key]] * (not check_search(out, print))
    assert len(falses) > 80 and not passed


def test_verify_fails_a_changed_page_and_a_lost_answer(out, monkeypatch):
    def verified():
        return CliRunner().invoke(make_app(), ["verify", str(out)])

    monkeypatch.setattr(sweep_check, "verify", lambda *_: True)
    assert "search.json: its answers follow" in verified().output
    true = (page := out / "report.html").read_text()
    for false in (re.sub(r"<td>\d+\.\d%", "<td>99.0%", true), true.replace("costs 0.5 ", "costs 0.99 ")):
        page.write_text(false)
        assert verified().exit_code == 1
    page.write_text(true)
    (out / "search.json").unlink()
    assert verified().exit_code == 1


def test_a_search_clears_an_earlier_ones_figures_and_leaves_a_sweep_alone(made, out):
    base, tables = made
    questions = questions_of(tables | {"search": {"worst": ASKED["worst"], "runs": 2}}, base)
    search(questions, out, cores=2)
    assert not list(out.glob("breakdown.*")) and (out / "worst.pdf").exists() and not check_search(out, print)
    (out / "planned.toml").write_text("workers = 8")
    with pytest.raises(SpecError, match="holds a sweep"):
        search(questions, out, cores=2)


def test_verify_fails_a_changed_figure(out):
    shutil.copy(out / "worst.pdf", out / "breakdown.pdf")
    (svg := out / "worst.svg").write_text(svg.read_text().replace("#0072b2", "#d55e00"))
    (page := out / "report.html").write_text(page.read_text().replace(">25%</text>", ">45%</text>"))
    named = {Path(line.split()[0]).name for line in check_search(out, print)}
    assert named == {"breakdown.pdf", "worst.svg", "report.html"}


@pytest.mark.parametrize("lost", ["attack.0.factor", "attack.0.count"])
def test_a_search_gives_no_answer_from_runs_of_other_settings(made, out, monkeypatch, lost):
    """As when a setting was left out of a cell that needed it. Every such cell has run already."""
    (base, tables), cells = made, Question.cells
    other = {"attack.0.factor": 9, "attack.0.count": 2}[lost]
    monkeypatch.setattr(
        Question, "cells", lambda self, it: cells(self, it | {lost: other} if lost in it else it)
    )
    with pytest.raises(SpecError, match=f"is no run under .*{lost}"):
        search(questions_of(tables | {"search": ASKED}, base), out, cores=2)
    assert not (out / "search.json").exists()
