"""Tables that earlier releases wrote are held to the rules of their day.

tables.txz has sweeps that 0.7.0 and 0.8.0 made with `--export`, without their stores and drawings.
The `a` ones have runs that diverged, an attack that never struck and best marks. `b` compares two losses.
"""

import re
import subprocess
from pathlib import Path

import pytest

from turncoat.report.page_check import page_difference
from turncoat.report.releases import Release
from turncoat.report.table_check import check_tables


@pytest.mark.parametrize(("name", "release"), [("a070", "0.7.0"), ("b070", "0.7.0"), ("a080", "0.8.0")])
def test_they_pass_as_written_and_fail_with_another_number(tmp_path, name, release):
    archive = Path(__file__).with_name("tables.txz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path, "--no-same-owner", name], check=True)
    out, said = tmp_path / name, []
    assert not list(check_tables(out, [], said.append))
    assert [f"by the rules of {release}" in line for line in said] == [True, True]

    page, table = out / "report.html", out / "export/grid-accuracy.tex"
    page.write_text(re.sub(r"<td>\d+\.\d%</td>", "<td>99.9%</td>", page.read_text(), count=1))
    table.write_text(table.read_text().replace(r"} & ", r"} & 9", 2))
    wrong = " ".join(check_tables(out, [], said.append))
    assert "report.html does not follow" in wrong and "grid-accuracy.tex does not follow" in wrong


def test_a_figure_may_follow_a_table_with_no_legend_between():
    table, figure = "<table><tr><td>47.0</td></tr></table>", '<figure><a class="save">SVG</a></figure>'
    legend = '<p class="legend">Mean ± standard deviation over seeds</p>'
    assert not page_difference(table + figure, table + legend + figure, Release.V0_7)
