import pytest

from tests.attacks.scene import Scene
from turncoat.lab.adversary import make_conduct
from turncoat.spec import PluginError, SpecError
from turncoat.system.hangs import HANG_LIMIT_VARIABLE

TEMPLATE = """
import time
import numpy as np
from turncoat.lab.attacks import CraftedAttack

class Mine(CraftedAttack):
    size: float = 1.0

    def {hook}:
        {body}

attack = Mine
"""


def scene_with(folder, body, hook="craft(self, view)", **settings):
    (folder / "mine.py").write_text(TEMPLATE.format(hook=hook, body=body))
    return Scene({"file": "mine.py", **settings}, folder=folder)


def test_a_plug_in_gets_its_settings_and_cannot_write_into_the_padding(tmp_path):
    scene = scene_with(tmp_path, "return np.full(view.start.shape, self.size)", size=3)
    assert scene.lab.craft(1, scene.pieces(), scene.start)[0].sum() == 3 * scene.layout.size
    with pytest.raises(SpecError, match='Did you mean "size"'):
        scene_with(tmp_path, "pass", sise=3)


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("return 1 / 0", r'(?s)mine\.py", line 10.*ZeroDivisionError'),
        ("return np.random.random(view.start.shape)", "does not repeat itself"),
        ("return view.mean[0]", "must return shape"),
        ("pass", "must return shape"),
        ("view.mean[:] = 0", "read-only"),
        ("view.start[:] = 0", "read-only"),
    ],
)
def test_a_failing_plug_in_says_why(tmp_path, body, message):
    with pytest.raises(PluginError, match=message):
        scene_with(tmp_path, body).craft()


def test_a_hanging_plug_in_says_where(tmp_path, monkeypatch):
    monkeypatch.setenv(HANG_LIMIT_VARIABLE, "0.5")
    with pytest.raises(PluginError, match=r'(?s)mine\.py", line 10.*hung'):
        scene_with(tmp_path, "time.sleep(1000)").craft()


def test_a_plug_in_may_not_withhold_unannounced(tmp_path):
    scene = scene_with(tmp_path, "pass", hook="own(self, turn, result)")
    with pytest.raises(PluginError, match="withholds"):
        make_conduct(scene.lab.script(15), None, tmp_path).own(1, scene.start[0])


def test_a_hook_that_returns_the_wrong_kind_of_thing_is_named(tmp_path):
    scene = scene_with(tmp_path, "return result.tolist()", hook="own(self, turn, result)")
    with pytest.raises(PluginError, match=r"own\(\) must return a NumPy array, not list"):
        make_conduct(scene.lab.script(15), None, tmp_path).own(1, scene.start[0])


@pytest.mark.parametrize("digest", ["committed.hex()", "0", "b'short'"])
def test_an_audit_that_returns_no_digest_is_named(tmp_path, digest):
    scene = scene_with(tmp_path, f"return {digest}", hook="audit(self, turn, committed, recompute)")
    with pytest.raises(PluginError, match=r"audit\(\) must return 32 bytes"):
        make_conduct(scene.lab.script(15), None, tmp_path).audit(1, 0, bytes(32), lambda: bytes(32))
