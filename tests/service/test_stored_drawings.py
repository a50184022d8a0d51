"""`verify` reads drawings and events back. It passes any Matplotlib's, unless they say something else."""

import base64
import dataclasses
import re
import shutil
import subprocess
import zlib
from pathlib import Path

import matplotlib
import numpy as np
import pytest
from msgspec.structs import replace

from tests.service.made_runs import AWKWARD, make_run
from tests.test_known_issues import holds, known
from turncoat.protocol.manifest import read_manifest
from turncoat.report.contents import arrange, gather
from turncoat.report.curves import Chart, thin
from turncoat.report.drawings.check import drawing_difference
from turncoat.report.exports import export, figures, table_files
from turncoat.report.figures import draw_chart, save, style
from turncoat.report.page import write_report
from turncoat.report.releases import Release
from turncoat.report.runs import read_run
from turncoat.report.table_check import check_tables_of_run
from turncoat.spec.flaws import EDITION, EDITION_0_8

OWN_STYLE = {
    "font.sans-serif": ["DejaVu Serif"],
    "axes.xmargin": 0,
    "xtick.direction": "in",
    "xtick.labelsize": 20,
    "savefig.bbox": "tight",
    "savefig.dpi": 60,
    "pdf.compression": 0,
    "lines.markeredgewidth": 0,
    "lines.markersize": 8,
    "axes.grid.axis": "y",
    "xtick.bottom": False,
}
NAMES = ["grid-accuracy-curves", "grid-train_loss-curves", "grid-accuracy-map", "run1-timeline"]


@pytest.fixture(scope="module")
def contents(tmp_path_factory):
    base = tmp_path_factory.mktemp("runs")
    for at, defense in enumerate(["mean", "median"]):
        tables = {"name": AWKWARD, "steps": 500, "attack": [{"name": "ipm", "count": 2}]}
        make_run(base / defense, 0.6 + 0.2 * at, defense={"name": defense}, **tables)
    return gather([base])


def drawn(contents, name):
    return next(figure for its, figure in figures(contents) if its == name)


@pytest.mark.parametrize("kind", ["svg", "pdf"])
@pytest.mark.parametrize("name", NAMES)
def test_an_authors_own_style_passes(contents, name, kind):
    with matplotlib.rc_context(OWN_STYLE), style():
        stored = save(drawn(contents, name), kind)
    with style():
        assert drawing_difference(stored, drawn(contents, name)) == ""


def test_so_do_the_files_of_matplotlib_3_9(contents, tmp_path):
    """drawings.txz has these figures as `save` wrote them with that version."""
    archive = Path(__file__).with_name("drawings.txz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path, "--no-same-owner"], check=True)
    with style():
        for name in NAMES:
            for kind in ("svg", "pdf"):
                assert (
                    drawing_difference((tmp_path / f"{name}.{kind}").read_bytes(), drawn(contents, name))
                    == ""
                )


@pytest.mark.parametrize("kind", ["svg", "pdf"])
def test_so_do_titles_that_are_numbers_and_a_legend_that_is_wider_than_the_page(kind):
    def figure():
        curves = {str(at): thin(np.linspace(0, 1e9 * at, 30)) for at in range(12)}
        return draw_chart(Chart("0", "linear", {name: name for name in curves}), curves)

    with style():
        assert drawing_difference(save(figure(), kind), figure()) == ""


def raise_a_point(figure):
    line = figure.axes[0].lines[0]
    line.set_ydata([y + 0.02 * (at == 40) for at, y in enumerate(line.get_ydata())])


def swap_the_legends_colours(figure):
    one, other = figure.legends[0].legend_handles
    colour = one.get_color()
    one.set_color(other.get_color()), other.set_color(colour)


def hide_the_strikes(figure):
    [image] = figure.axes[0].images
    image.set_data(image.get_array().clip(max=3))


@pytest.mark.parametrize("kind", ["svg", "pdf"])
@pytest.mark.parametrize(
    ("name", "change"),
    [
        (NAMES[0], raise_a_point),
        (NAMES[0], swap_the_legends_colours),
        (NAMES[0], lambda it: it.axes[0].lines[1].remove()),
        (NAMES[0], lambda it: it.axes[0].plot([100, 200], [0.3, 0.3], color="red")),
        (NAMES[0], lambda it: it.axes[0].yaxis.set_major_formatter(lambda y, _: f"{110 * y:g}%")),
        (NAMES[0], lambda it: it.axes[0].set_title("alie")),
        ("run1-train_loss", lambda it: it.axes[0].collections[0].remove()),
        (NAMES[2], lambda it: it.axes[0].texts[0].set_text("69.0")),
        (NAMES[2], lambda it: it.axes[0].collections[0].set_facecolor("yellow")),
        (NAMES[3], hide_the_strikes),
        (NAMES[3], lambda it: it.axes[0].lines[0].set_xdata([4, 30])),
    ],
)
def test_a_figure_that_says_something_else_fails(contents, name, change, kind):
    with style():
        change(false := drawn(contents, name))
        assert drawing_difference(save(false, kind), drawn(contents, name))


@pytest.mark.parametrize("stored", [b"", b"%PDF-1.4", b"<svg/>", b"<svg><use/></svg>", zlib.compress(b"x")])
def test_so_does_a_file_that_is_no_drawing(contents, stored):
    with style():
        assert drawing_difference(stored, drawn(contents, NAMES[0]))


def test_each_changed_file_is_named_and_the_authors_own_are_not(tmp_path):
    run, other = make_run(tmp_path / "run"), make_run(tmp_path / "other", 0.9)
    for each in (run, other):
        manifest = replace(read_manifest(each / "bundle")[0], edition=EDITION)
        (each / "bundle/manifest.json").write_bytes(manifest.encode())
        export([each], each / "export")
    write_report([run], page := run / "report.html")
    (run / "export/mine.pdf").write_text("mine")
    assert check_tables_of_run(run, print) == []

    [events] = (it.relative_to(run) for it in run.glob("export/tensorboard/*/*"))
    names = [events, "export/accuracy.svg", "export/accuracy.pdf"]
    true, false = (base64.b64encode((it / names[1]).read_bytes()).decode() for it in (run, other))
    page.write_text(page.read_text().replace(true, false))
    for name in names:
        shutil.copy(other / name, run / name)
    named = {re.split(" does not follow", line)[0] for line in check_tables_of_run(run, print)}
    assert named == {str(run / name) for name in [*names, "report.html"]}


@pytest.mark.parametrize(
    "is_changed", [False, pytest.param(True, marks=known("0.8.0 did not record its author's style"))]
)
def test_a_figure_of_0_8_0_passes_in_any_style_unless_it_was_changed(tmp_path, is_changed):
    run = make_run(tmp_path / "run")
    manifest = replace(read_manifest(run / "bundle")[0], edition=EDITION_0_8)
    (run / "bundle/manifest.json").write_bytes(manifest.encode())
    contents = arrange([dataclasses.replace(read_run(run), reported_by=Release.V0_8)])
    export([run], run / "export")
    for name, data in table_files(contents):
        (run / "export" / name).write_bytes(data)
    with style(), matplotlib.rc_context(OWN_STYLE):
        figure = drawn(contents, "accuracy")
        if is_changed:
            figure.axes[0].lines[0].remove()
        (run / "export/accuracy.svg").write_bytes(save(figure, "svg"))
    holds(bool(check_tables_of_run(run, print)) == is_changed)
