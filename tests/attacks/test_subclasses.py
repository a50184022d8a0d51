"""A plug-in that only calls the built-in attack's methods is that attack."""

import numpy as np
import pytest

from tests.lab.small_runs import simulated
from tests.plugins.files import write

FLIPS = """
from turncoat.lab.attacks.poison import LabelFlip
class attack(LabelFlip):
    def poison(self, x, y, classes):
        return super().poison(x, y, classes)
"""
PLANTS = """
from turncoat.lab.attacks.poison import Backdoor
class attack(Backdoor):
    def with_trigger(self, x, y):
        return super().with_trigger(x, y)
"""


@pytest.mark.parametrize("via", ["input", "data"])
@pytest.mark.parametrize("name", ["label_flip", "backdoor"])
def test_also_on_a_series_and_beside_an_ignored_label(tmp_path, name, via):
    random = np.random.default_rng(0)
    if name == "backdoor":
        np.savez(tmp_path / "set.npz", x=random.normal(size=(400, 6, 12)), y=np.arange(400) % 3)
        tables = {"data": {"kind": "series", "channels": "first"}, "model": {"hidden": []}}
    else:
        ids = random.integers(4, size=(400, 9))
        np.savez(tmp_path / "set.npz", x=ids[:, :-1], y=ids[:, 1:])
        source = "def build(shape, classes): return nn.Embedding(classes, classes)"
        tables = {"data": {"ignore_label": 0}, "model": {"file": write(tmp_path, "model", source)}}
    tables["data"] |= {"name": "arrays", "path": "set.npz"}
    tables |= {"steps": 2, "workers": 4, "audit": {"peers": 0, "spot": 0, "outliers": 0}}
    own = {"file": write(tmp_path, "own", PLANTS if name == "backdoor" else FLIPS)}
    built_in, extended = (
        simulated(tmp_path, str(index), attack=[attack | {"count": 1, "via": via}], **tables)[1]
        for index, attack in enumerate(({"name": name}, own))
    )
    assert built_in.state == "finished"
    assert (extended.model_hash, extended.backdoor_rate) == (built_in.model_hash, built_in.backdoor_rate)
