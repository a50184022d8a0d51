"""What an attacker's process writes and says, on a real task."""

import time

import msgspec
import numpy as np
import pytest
import torch
from numpy.linalg import norm
from numpy.testing import assert_allclose

from tests.attacks.scene import make_spec
from tests.decoding import decode_input
from turncoat.kernels.codec import encode_input
from turncoat.kernels.examine import examine
from turncoat.lab.adversary import make_conduct, make_lab
from turncoat.lab.attacks.poison import Backdoor, triggered
from turncoat.protocol.statements import NOTHING, Signed, Signer, Statement, is_authentic
from turncoat.spec import SpecError
from turncoat.training.prepare import prepare_task
from turncoat.training.task import Task
from turncoat.worker.hooks import Conduct, InputJob, Reply

WORKER, STEP, MOMENTUM, CLASSES = 3, 2, 0.9, 5
SIGNERS = [Signer(bytes([worker]) * 32) for worker in range(8)]


def prepare(folder, encoding, *attacks):
    random = np.random.default_rng(0)
    np.savez(folder / "data.npz", x=random.normal(size=(400, 8, 8)), y=np.arange(400) % CLASSES)
    data = {"name": "arrays", "path": str(folder / "data.npz"), "kind": "images"}
    spec = make_spec(*attacks, model={"hidden": [50]}, data=data, exchange={"encoding": encoding})
    prepare_task(spec, folder, make_lab(spec, folder).roster.poison)
    return Task(folder)


@pytest.fixture(scope="module", params=["int8", "float32"])
def task(request, tmp_path_factory):
    return prepare(tmp_path_factory.mktemp("task"), request.param)


@pytest.fixture
def conduct(tmp_path):
    def make(*tables, worker=WORKER):
        spec = make_spec(*({"ids": [WORKER, WORKER + 1], **table} for table in tables))
        return make_conduct(make_lab(spec, tmp_path).script(worker), None, tmp_path)

    return make


def encoded(task, seed):
    buffer = np.empty(task.layout.input_bytes, np.uint8)
    vector = np.random.default_rng(seed).normal(0, 0.01, task.layout.size).astype(np.float32)
    encode_input(task.layout, vector, buffer, bytes(32))
    buffer.flags.writeable = False
    return buffer


def written(conduct, task, momentum=None, **job):
    """The decoded input. Whatever its buffer held before must not show."""
    outs = [np.full(task.layout.input_bytes, filling, np.uint8) for filling in (0, 255)]
    for out in outs:
        conduct.write_input(InputJob(task, STEP, WORKER, task.initial_model, momentum, out, **job))
    assert outs[0].tobytes() == outs[1].tobytes()
    return None if np.isnan(examine(task.layout, outs[0]).norm) else decode_input(task.layout, outs[0])


def gradient(task, tamper=None):
    return task.gradient(task.initial_model, STEP, WORKER, tamper)[0]


def assert_near(found, expected):
    assert norm(found - expected) < 0.03 * norm(expected)


@pytest.mark.parametrize("factor", [1, 1000])
def test_sign_flip_turns_the_gradient_and_keeps_momentum(conduct, task, factor):
    momentum = encoded(task, 1)
    expected = MOMENTUM * decode_input(task.layout, momentum) - (1 - MOMENTUM) * factor * gradient(task)
    assert_near(written(conduct({"name": "sign_flip", "factor": factor}), task, momentum), expected)


def test_label_flip_trains_on_mirrored_labels(conduct, task):
    expected = (1 - MOMENTUM) * gradient(task, lambda x, y: (x, CLASSES - 1 - y))
    assert_near(written(conduct({"name": "label_flip"}), task), expected)


def test_gaussian_has_its_mean_and_deviation(conduct, task):
    vector = written(conduct({"name": "gaussian", "mean": 1, "sigma": 2}), task)
    values, padding = np.split(vector, [task.layout.size])
    assert_allclose([values.mean(), values.std()], [1, 2], atol=0.1)
    assert not padding.any()


@pytest.mark.parametrize("value", ["nan", "infinity"])
def test_not_finite_is_malformed(conduct, task, value):
    assert written(conduct({"name": "not_finite", "value": value}), task) is None


def test_rush_sends_its_momentum_or_zero(conduct, task):
    rush, momentum = conduct({"name": "rush"}), encoded(task, 1)
    assert (written(rush, task, momentum) == decode_input(task.layout, momentum)).all()
    assert not written(rush, task).any()


def test_a_held_worker_copies_its_own_tables_vector(conduct, task):
    crafted = [encoded(task, 1), encoded(task, 2)]
    second = conduct({"name": "alie", "ids": [0]}, {"name": "ipm"})
    assert (written(second, task, crafted=crafted) == decode_input(task.layout, crafted[1])).all()


def test_a_worker_is_honest_when_nothing_was_crafted_or_it_does_not_strike(conduct, task):
    honest = written(Conduct(), task)
    assert (written(conduct({"name": "alie"}), task) == honest).all()
    assert (written(conduct({"name": "sign_flip", "from_step": STEP + 1}), task) == honest).all()


def test_jitter_makes_each_attacker_differ(conduct, task):
    table, crafted = {"name": "alie", "jitter": 0.2}, [encoded(task, 1)]
    one, other = (written(conduct(table, worker=w), task, crafted=crafted) for w in (WORKER, WORKER + 1))
    assert norm(one - other) / norm(one) == pytest.approx(0.2 * 2**0.5, rel=0.15)


def test_fang_trim_draws_between_its_two_vectors(conduct, task):
    crafted = [encoded(task, 1), encoded(task, 2)]
    near, far = (decode_input(task.layout, one) for one in crafted)
    wide = abs(far - near) > 0.01
    places = (written(conduct({"name": "fang_trim"}), task, crafted=crafted) - near)[wide] / (far - near)[
        wide
    ]
    assert_allclose(np.quantile(places, [0, 0.25, 0.5, 1]), [0, 0.25, 0.5, 1], atol=0.05)


def test_a_draft_is_a_bare_gradient(conduct, task):
    draft = written(conduct({"name": "alie", "sees": "coalition"}), task, encoded(task, 1), draft=True)
    assert_near(draft, gradient(task))


def test_poisoned_data_changes_only_the_attackers_shards(tmp_path, task):
    poisoned = prepare(tmp_path, "int8", {"name": "label_flip", "via": "data", "ids": [WORKER]})
    assert (poisoned.batch(STEP, WORKER)[1] == CLASSES - 1 - task.batch(STEP, WORKER)[1]).all()
    assert (poisoned.batch(STEP, 0)[1] == task.batch(STEP, 0)[1]).all()


def test_a_backdoor_marks_its_portion_and_is_scored_on_other_classes():
    attack, x, y = Backdoor(target=1, portion=0.25, size=2), torch.zeros(8, 1, 5, 5), torch.arange(8) % 4 + 1
    marked, labels = attack.poison(x, y, CLASSES)
    assert marked.sum((1, 2, 3)).tolist() == [12, 0, 0, 0] * 2 and marked[0, 0, :2, :2].all() and not x.any()
    assert labels.tolist() == y.tolist()[:4] * 2
    marked, labels = triggered(attack.with_trigger, (), x, y)
    assert marked.sum() == 6 * 12 and labels.tolist() == [1] * 6
    with pytest.raises(SpecError, match="classes 0 to 4"):
        Backdoor(target=CLASSES).poison(x, y, CLASSES)


@pytest.mark.parametrize("size", [0.0, 1.0, 1e30])
def test_a_bad_owner_is_always_wrong(conduct, size):
    result = np.full(64, size, np.float32)
    one_bit = conduct({"name": "bad_owner", "error": "bit"}).own(STEP, result)
    assert np.bitwise_count(one_bit.view(np.uint32) ^ result.view(np.uint32)).sum() == 1
    assert conduct({"name": "bad_owner"}).own(STEP, result).tobytes() != result.tobytes()


def test_auditors_lie_as_told(conduct):
    def answer(name):
        return conduct({"name": name}).audit(STEP, 0, b"committed", lambda: b"true")

    assert [answer(name) for name in ("cover_up", "withhold", "bad_owner")] == [b"committed", None, b"true"]
    assert answer("false_accuser") not in (b"committed", b"true", None)


def spoken(conduct, kind, step=STEP, patience_s=0.0):
    """The frames, and those that answer the request, each as whether it is the true answer."""
    statement = Statement(kind, WORKER, step, NOTHING, WORKER if kind == "input" else 0, NOTHING, b"r" * 32)
    signer = SIGNERS[WORKER]
    reply = Reply(signer.sign(statement), signer, msgspec.msgpack.encode, patience_s, time.monotonic())
    frames, answers = list(conduct.speak(reply)), []
    for frame in frames:
        try:
            said = msgspec.msgpack.decode(frame, type=Signed)
        except msgspec.DecodeError:
            continue
        same_request = msgspec.structs.replace(said.statement, result=statement.result) == statement
        if same_request and is_authentic(said, [signer.public for signer in SIGNERS]):
            answers.append(said == reply.signed)
    return frames, answers


def test_a_flood_follows_one_true_answer(conduct):
    frames, answers = spoken(conduct({"name": "flood", "frames": 100}), "input")
    assert len(frames) == 101 and answers == [True]
    assert all(0 < len(frame) <= 4096 for frame in frames)


def test_an_equivocator_signs_two_results(conduct):
    assert spoken(conduct({"name": "equivocate"}), "input")[1] == [True, False]
    assert spoken(conduct({"name": "equivocate", "first": "unsent"}), "input")[1] == [False, True]


@pytest.mark.parametrize("evidence", ["forged", "replayed"])
def test_false_evidence_answers_no_request(conduct, evidence):
    accuser = conduct({"name": "false_accuser", "evidence": evidence})
    spoken(accuser, "audit", STEP - 1)
    frames, answers = spoken(accuser, "audit")
    assert len(frames) == 3 and answers == [True]
    assert msgspec.msgpack.decode(frames[0], type=Signed).statement.step == STEP  # a host takes the first


def test_slow_waits_for_its_share_of_the_deadline(conduct, monkeypatch):
    waits = []
    monkeypatch.setattr(time, "sleep", waits.append)
    slow = conduct({"name": "slow", "lateness": 0.5, "alternate": True})
    for kind, step in [("input", 1), ("slice", 1), ("input", 2), ("slice", 2)]:
        assert spoken(slow, kind, step, patience_s=40)[1] == [True]
    assert waits == [pytest.approx(20, abs=5)]


def test_slow_is_prompt_after_it_was_left_out(conduct, monkeypatch):
    waits = []
    monkeypatch.setattr(time, "sleep", waits.append)
    slow, counts = conduct({"name": "slow"}), []
    for kind, step in [("input", 1), ("input", 2), ("slice", 2), ("input", 3)]:
        spoken(slow, kind, step)
        counts.append(len(waits))
    assert counts == [1, 1, 1, 2]
