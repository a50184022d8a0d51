"""`audit.key` goes into no page, export or tracker, since an attack may read those."""

from tests.service.made_runs import make_run
from turncoat.report.exports import export
from turncoat.report.live import LiveRun
from turncoat.report.page import write_report
from turncoat.spec.sweep import expand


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
