"""A key that is written at its default is ambiguous too, beside a plug-in's setting of its name."""

import pytest

from turncoat.spec import SpecError, spec_from_dict, spec_to_dict

SOURCE = """
from turncoat.lab.attacks import Attack

def load(path, batch=100, split="train"): ...

def update(model, aggregate, slots, rate, *, Warmup=100, momentum=0.5): ...

def helper(worker_momentum, from_step): ...

class Own(Attack):
    chance: float = 0.5

class Window(tuple):
    from_step: int

attack = Own
"""


@pytest.fixture
def spec_with(tmp_path):
    (tmp_path / "own.py").write_text(SOURCE)

    def spec_with(table, **keys):
        own = {"file": "own.py", **keys}
        return spec_from_dict(
            {"workers": 8, "steps": 1, table: [own] if table == "attack" else own}, tmp_path
        )

    return spec_with


@pytest.mark.parametrize(
    ("table", "key", "value"),
    [("data", "batch", 8), ("data", "split", "iid"), ("optimizer", "warmup", 0), ("attack", "chance", 1)],
)
def test_it_is_refused_if_it_is_written_and_not_if_it_is_filled_in(spec_with, tmp_path, table, key, value):
    with pytest.raises(SpecError, match=rf"{key}: is a key of Turncoat's own"):
        spec_with(table, **{key: value})
    assert spec_from_dict(spec_to_dict(spec_with(table)), tmp_path) == spec_with(table)


def test_keys_that_no_setting_shadows_are_taken(spec_with):
    assert spec_with("optimizer", worker_momentum=0.9, momentum=0).optimizer.settings == {"momentum": 0}
    assert spec_with("attack", from_step=1).attack[0].from_step == 1


@pytest.mark.parametrize(
    "source",
    [
        "from lib.rules import update",
        "from lib import *",
        "from lib import rules\nupdate = rules.update",
        "import lib.rules as r, functools\nupdate = functools.partial(r.update, momentum=0)",
        "try:\n    from lib import update as rule\nfinally:\n    update = rule",
        "import lib.rules\ndef update(*given, **settings):\n    return lib.rules.update(*given, **settings)",
        "def make(k):\n    def rule(*given, warmup=9): ...\n    return rule\nupdate = make(2)",
        "def make():\n    return lambda *given, warmup=9: 0\nupdate = make()",
        "def make():\n    from lib import rules\n    return rules.update\nupdate = make()",
        "class Rule:\n    def __call__(self, *given, warmup=9): ...\nclass Mine(Rule): ...\nupdate = Mine()",
        "class Rule:\n    def step(self, *given, warmup=9): ...\nrule = Rule()\nupdate = rule.step",
    ],
)
def test_a_setting_is_found_in_another_file(spec_with, tmp_path, source):
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/__init__.py").write_text("from .rules import update, Own")
    (tmp_path / "lib/rules.py").write_text(SOURCE)
    (tmp_path / "own.py").write_text(f"{source}\nimport lib\nclass attack(lib.Own): ...")
    for table, key, value in (("optimizer", "warmup", 0), ("attack", "chance", 1)):
        with pytest.raises(SpecError, match=rf"{key}: is a key of Turncoat's own"):
            spec_with(table, **{key: value})
    assert spec_with("optimizer", worker_momentum=0.9).optimizer.worker_momentum == 0.9
