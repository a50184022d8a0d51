"""Memory that PyTorch or a plug-in's process is refused says nothing against a run."""

import pytest

from tests.lab.small_runs import verdict
from tests.plugins.test_frozen_folder import IN_A_STEP, MODEL, finished
from turncoat.verify.command import CannotReproduce

ASKS = "len(torch.empty(int(os.environ.copy().get('TURNCOAT_TEST_SIZE', 1))))"


@pytest.mark.parametrize(
    ("table", "source"), [("model", MODEL), ("defense", IN_A_STEP)], ids=["model", "defense"]
)
def test_a_refusal_inside_pytorch_is_no_failure_and_another_error_is(tmp_path, monkeypatch, table, source):
    finished(tmp_path, source.format(ASKS), table=table)
    monkeypatch.setenv("TURNCOAT_TEST_SIZE", str(1 << 58))
    with pytest.raises(CannotReproduce, match="refused memory"):
        verdict(tmp_path / "run")
    monkeypatch.setenv("TURNCOAT_TEST_SIZE", "-1")
    is_sound, said = verdict(tmp_path / "run")
    assert not is_sound and "negative dimension" in said
