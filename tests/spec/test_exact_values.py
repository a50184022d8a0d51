"""A plug-in gets its `state` and its settings as they were, in type and order, or they are refused."""

import enum
from collections import Counter, OrderedDict, defaultdict, namedtuple
from dataclasses import make_dataclass
from datetime import date

import numpy as np
import pytest

from tests.lab.small_runs import simulated, verdict
from turncoat.spec import PluginError, SpecError, spec_from_dict
from turncoat.spec.memory import pack_state, unpack_state


@pytest.mark.parametrize(
    "value",
    [
        Counter({3: 1, 1: 2}),
        OrderedDict(b=(1, [2.0]), a={3}),
        defaultdict(list, {(1, 2): [np.float32(0.1)]}),
        {np.int64(3): np.bool_(True), frozenset({1}): np.float64(2), "z": np.str_(""), "a": None},
        [np.array(1.5), np.uint8(200), b"x", True, 1, 1.0],
    ],
    ids=lambda value: type(value).__name__,
)
def test_a_state_comes_back_as_it_was(value):
    assert repr(unpack_state(pack_state({"kept": value}))) == repr({"kept": value})
    assert repr(unpack_state(pack_state({np.int32(1): value}))) == repr({np.int32(1): value})


@pytest.mark.parametrize(
    "value",
    [
        defaultdict(lambda: 1),
        namedtuple("Pair", "a b")(1, 2),
        make_dataclass("Score", ["a"])(1),
        enum.IntEnum("Mode", "on")(1),
        date(2020, 1, 1),
        np.ones(2).view(np.recarray),
        type("Own", (dict,), {})(),
    ],
    ids=lambda value: type(value).__name__,
)
def test_what_would_come_back_otherwise_is_refused(value):
    with pytest.raises(PluginError, match=f"it has a {type(value).__name__}"):
        pack_state({"kept": [value]})


def test_an_earlier_releases_run_keeps_its_bytes():
    state = {"a": Counter({1: np.bool_(True)}), "b": (1,)}
    assert pack_state(state, is_loose=True) == b"\x82\xa1a\x81\x01\xc3\xa1b\x91\x01"


def test_a_setting_whose_keys_are_not_text_is_refused(tmp_path):
    (tmp_path / "own.py").touch()
    with pytest.raises(SpecError, match=r"loss\.weights\.0: has the key 3"):
        spec_from_dict({"workers": 4, "steps": 1, "loss": {"file": "own.py", "weights": [{3: 1}]}}, tmp_path)


OWN = """
from collections import Counter
import numpy as np
from turncoat.lab.attacks import Attack

def count(state):
    assert type(state.setdefault("steps", Counter())) is Counter
    assert type(state.setdefault("flag", np.bool_(True))) is np.bool_

def update(model, gradient, slots, rate, phases):
    assert list(phases) == ["warm", "cool"]
    return model - rate * gradient

def defend(norms, state, phases):
    assert list(phases) == ["warm", "cool"]
    count(state)
    return np.full(len(norms), 1 / len(norms))

class attack(Attack):
    phases: dict[str, int] = {}

    def learn(self, view, state):
        assert list(self.phases) == ["warm", "cool"]
        count(state)
"""


def test_plug_ins_get_both_in_every_step(tmp_path):
    (tmp_path / "own.py").write_text(OWN)
    own = {"file": "own.py", "phases": {"warm": 1, "cool": 2}}
    run, summary = simulated(tmp_path, steps=3, optimizer=own, defense=own, attack=[own | {"count": 1}])
    assert summary.state == "finished" and verdict(run)[0]


def test_an_object_that_a_state_holds_twice_comes_back_as_one():
    scores, vector = Counter(a=1), np.ones(2)
    state = {
        "first": (scores, {(1,): vector}),
        "other": Counter(a=1),
        "again": OrderedDict(k=(vector, [scores])),
    }
    state["itself"] = state
    back = unpack_state(pack_state(state))
    assert repr(back) == repr(state) and back["itself"] is back
    assert back["first"][0] is back["again"]["k"][1][0] is not back["other"]
    assert back["first"][1][1,] is back["again"]["k"][0]
