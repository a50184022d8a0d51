"""A path that a plug-in names means what it means in a script."""

import pytest

import turncoat
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, finished, make, outcome


def test_one_name_in_the_folders_of_two_plug_ins_is_two_files(tmp_path):
    make(tmp_path, {"1/k": "1", "2/k": "2"})
    tops = [f"os.chdir({str(tmp_path / k)!r})\nassert open('k').read() == {k!r}\n" for k in "12"]
    model = write(tmp_path, "m", tops[0] + "def build(shape, classes): return nn.Linear(shape[0], classes)")
    finished(tmp_path, source := tops[1] + IN_A_STEP.format(1), model={"file": model})
    make(tmp_path, {"2/k": "3"})
    assert turncoat.Run(tmp_path / "run").verify([1])
    assert "2/k: is read by a plug-in" in outcome(tmp_path, source, model={"file": model})


@pytest.mark.parametrize("is_absolute", [False, True])
def test_a_path_that_climbs_out_of_a_link_gets_no_other_file(tmp_path, is_absolute):
    make(tmp_path, {"project/code/any": "", "project/k": "1", "k": "2"})
    (tmp_path / "link").symlink_to(tmp_path / "project/code")
    path = f"{tmp_path}/" * is_absolute + "link/../k"
    said = outcome(tmp_path, IN_A_STEP.format(f"1 / (float(open({path!r}).read()) - 2)"))
    assert "ZeroDivisionError" not in str(said) and "climbs out of the link" in str(said)


def test_a_run_that_lacked_an_optional_file_is_not_passed_off_as_one_with_it(tmp_path):
    source = AT_THE_TOP.format("open('k').read() if os.path.exists('k') else 1")
    without = finished(tmp_path, source)
    make(tmp_path, {"k": "2"})
    assert finished(tmp_path, source, "with") != without and turncoat.Run(tmp_path / "run").verify([1])
    assert "/k: is read by a plug-in" in outcome(tmp_path, source)
