"""Each guide is followed as it is written, and shows what it says it will.

A `sh` block is run. A `python` or `toml` block is added to the file that is named just before it. A `text`
block has lines of the output, in which … stands for anything.
"""

import csv
import json
import os
import re
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.command import Experiment
from tests.support import assert_no_traceback, eventually

ROOT = Path(__file__).parents[1]
GUIDES = ROOT / "docs/start/guides"
BLOCK = re.compile(r"(?:`([\w.]+)`:\n\n)?```(\w+)\n(.*?)```", re.DOTALL)
CELL = re.compile(r"([\d.]+) ± ([\d.]+)(?: \((.*)\))?")
LEAST_SLACK = 0.5  # points of accuracy
ON_TWO_CORES = """
turncoat() {
    case $1 in simulate | sweep | verify) set -- "$@" --cores 2 ;; esac
    command turncoat "$@"
}
"""


def cells_of(table):
    """The mean, spread and caveat in each row and column of the first table in some Markdown."""
    lines = re.search(r"(^\|.*\n)+", table, re.MULTILINE)[0].splitlines()
    (_, *columns), _, *rows = ([cell.strip() for cell in line.split("|")[1:-1]] for line in lines)
    return {
        (row, column): (float(cell[1]), float(cell[2]), cell[3] or "")
        for row, *cells in rows
        for column, cell in zip(columns, map(CELL.match, cells), strict=True)
    }


class Reader(Experiment):
    """Follows a guide in the folder `out`."""

    def follow(self, name):
        """Return all that its commands printed."""
        page = (GUIDES / f"{name}.md").read_text()
        printed = self._type_in(BLOCK.findall(page))
        assert_no_traceback(printed)
        shown = "".join(text for _, kind, text in BLOCK.findall(page) if kind == "text").splitlines()
        lines = iter(printed.splitlines())
        for line in shown:
            pattern = re.compile(re.escape(line).replace("…", ".*"))
            assert any(map(pattern.fullmatch, lines)), f"{line!r} is not in its place in:\n{printed}"
        for path in re.findall(r"`(runs/[\w./-]+)`", page):
            assert (self.out / path).stat().st_size
        self._compare(cells_of(page))
        return printed

    def _type_in(self, blocks):
        script = ON_TWO_CORES
        for file, kind, text in blocks:
            if kind == "sh":
                script += text
            elif kind != "text":
                assert file, f"The guide names no file for:\n{text}"
                script += f"cat >>{file} <<'END'\n{text}END\n"
        done = subprocess.run(
            ["bash", "-e", "-c", script],
            cwd=self.out,
            env=self._environment | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert done.returncode == 0, done.stdout
        return done.stdout

    def _compare(self, stated):
        """Another kind of processor may round differently, so a figure may be off by its spread."""
        [table] = self.out.glob("runs/*/export/table.csv")
        rows = csv.DictReader(table.read_text().splitlines())
        found = {(row["attack"], row["defense"]): row for row in rows if row["measure"] == "accuracy"}
        assert found.keys() == stated.keys()
        for cell, (mean, spread, caveat) in stated.items():
            measured = [100 * float(found[cell][column]) for column in ("mean", "spread")]
            assert measured == pytest.approx([mean, spread], abs=max(spread, LEAST_SLACK)), cell
            assert found[cell]["caveat"] == caveat, cell


@pytest.fixture
def reader(tmp_path):
    reader = Reader(None, tmp_path)
    yield reader
    for process in reader.survivors():  # of a guide that failed halfway
        with suppress(psutil.NoSuchProcess):
            process.kill()


def test_my_defense(reader):
    reader.follow("test-my-defense")


def test_my_attack(reader):
    reader.follow("test-my-attack")
    convicted = json.loads((reader.out / "runs/once/summary.json").read_text())["convicted"]
    assert len({each["steps_to_conviction"] for each in convicted}) == 1


def test_train_my_model(reader):
    printed = reader.follow("train-my-model").splitlines()
    accuracy = json.loads((reader.out / "runs/once/summary.json").read_text())["accuracy"]
    assert {"verified", f"Right in {accuracy:.1%}"} <= set(printed)
    assert accuracy == pytest.approx(0.95, abs=0.015)


def test_reproduce_a_table(reader):
    (reader.out / "examples").symlink_to(ROOT / "examples")
    reader.follow("reproduce-a-table")


@pytest.mark.cluster
def test_run_a_pool(reader):
    assert re.search(r"^4 +ann ", reader.follow("run-a-pool"), re.MULTILINE)
    eventually(lambda: not reader.survivors())


def test_the_reproduced_table_is_the_study_s():
    names = {"alie (z=1.5)": "ALIE, z = 1.5", "ipm (factor=10)": "IPM ×10"}
    names |= {"mean": "Mean", "multi_krum": "Multi-Krum"}
    study = cells_of((ROOT / "docs/concepts/study.md").read_text().partition("# The defenses alone")[2])
    for cell, (mean, spread, _) in cells_of((GUIDES / "reproduce-a-table.md").read_text()).items():
        assert study[tuple(map(names.get, cell))][0] == pytest.approx(mean, abs=max(spread, LEAST_SLACK))


def test_every_guide_is_followed_here():
    followed = re.findall(r'follow\("([\w-]+)"\)', Path(__file__).read_text())
    assert sorted(followed) == sorted(page.stem for page in GUIDES.glob("*.md"))
