from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from turncoat.worker import worker


@pytest.mark.parametrize(
    ("is_plugin", "computed_s", "grace_s"), [(True, 1.5, 1.0), (True, 0.125, 0.125), (False, 1.5, 0.2)]
)
def test_a_slow_plug_in_gets_back_more_than_a_quick_step_s_patience(
    monkeypatch, is_plugin, computed_s, grace_s
):
    monkeypatch.setattr(worker, "time", SimpleNamespace(monotonic=lambda: computed_s))
    own = MagicMock(_patience_s=0.2, _asked_at=0.0, _spoken_s=0.0)
    own._kit.has_attack_plugins = is_plugin
    worker.Worker._speak(own, 7, None, 0.0)
    own._slate.speaking.assert_called_once_with(7, grace_s)
