from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from numpy.linalg import norm

from tests.attacks.scene import SIZE, WORKERS, Scene, make_spec
from turncoat.defenses import LocalPieces, combine, make_defense
from turncoat.lab.adversary import make_lab
from turncoat.lab.notes import Notes, measure
from turncoat.protocol.entries import Entry
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.record import Draw, encode_lab
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.worker.hooks import Seen, Sent

DATA = np.arange(100, dtype=np.uint8)


def sent(workers, seen=None, loss=1.0):
    return [Sent(worker, hash_of(DATA), loss, DATA, seen) for worker in workers]


def record(workers=range(WORKERS), peers=(), left_out=()):
    entries = [Entry(worker, NOTHING, bytes(64), 1.0) for worker in workers]
    return SimpleNamespace(
        step=1, entries=entries, left_out=left_out, draw=Draw(NOTHING, peers, [], []), caught=[]
    )


def observed_note(lab, pieces, start):
    combined = combine(make_defense(lab.roster.spec, Path()), pieces, start)
    return lab.note(1, [], lab.observe(1, pieces, start, combined))


def test_a_note_of_the_headline_takes_a_few_hundred_bytes():
    lab = make_lab(make_spec({"name": "alie", "share": 0.25}, workers=512), Path())
    seen = Seen(tuple(sorted(lab.roster.honest)), ())
    note = lab.note(1, sent(range(384, 512), seen), b"")
    assert len(note) < 300
    assert Notes(encode_lab([note])).sights(lab.roster.attackers[-1]) == [seen]


def test_sights_of_abandoned_seals_are_kept_behind_the_newest():
    lab, first, second = Scene({"name": "alie"}).lab, Seen((0, 1, 9), (1,)), Seen((0, 1), ())
    notes = Notes(encode_lab([lab.note(1, sent([15, 16], first), b""), lab.note(1, sent([15], second), b"")]))
    assert [notes.sights(worker) for worker in (15, 16, 17)] == [[second, first], [first], [None]]
    assert notes.stored(hash_of(DATA)) is None


def test_an_earlier_releases_input_that_cannot_be_replayed_is_stored_once():
    note = Scene({"name": "delayed"}).lab.note(1, sent(range(WORKERS)), b"")
    assert note.count(DATA.tobytes()) == 1
    assert Notes(encode_lab([note])).stored(hash_of(DATA)) == DATA.tobytes()


@pytest.mark.parametrize("scope", ["slice", "whole"])
def test_the_hosts_measurements_add_up(scope):
    scene = Scene({"name": "sign_flip"}, defense={"scope": scope})
    abandoned = observed_note(scene.lab, scene.pieces().select(np.arange(1, WORKERS)), scene.start)
    notes = [abandoned, *scene.on_hosts([0, 7, 20], observed_note)]
    found = measure(encode_lab(notes), record(), scene.lab.roster)
    combined = combine(make_defense(scene.spec, Path()), scene.pieces(), scene.start)
    assert found.distance == pytest.approx(norm(combined.aggregate.reshape(-1)[:SIZE] - scene.mean), rel=1e-4)
    assert found.attacker_weight == pytest.approx(combined.weights[:, 15:].sum(1).mean())
    assert found.distance < found.bound
    assert measure(encode_lab(notes[:2]), record(), scene.lab.roster).distance is None


@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_observing_reuses_the_crafted_mean_only_for_the_same_inputs(encoding, monkeypatch):
    scene, passes, mean = Scene({"name": "alie"}, encoding), [], LocalPieces.mean
    monkeypatch.setattr(LocalPieces, "mean", lambda *given: passes.append(1) or mean(*given))
    scene.craft()
    observed_note(scene.lab, scene.pieces(), scene.start)
    assert not passes
    scene.inputs[0] = scene.inputs[1]
    observed_note(scene.lab, scene.pieces(), scene.start)
    assert len(passes) == 1


def test_loss_counts_each_honest_worker_once():
    lab = Scene({"name": "sign_flip"}).lab
    notes = [lab.note(1, sent([0, 1, 15], loss=9), b""), lab.note(1, sent([0, 1, 15], loss=2), b"")]
    assert measure(encode_lab([*notes, lab.note(1, sent([2], loss=5), b"")]), record(), lab.roster).loss == 3


def test_a_strike_needs_its_occasion():
    tables = [{"name": "alie", "ids": [1, 2, 3]}, {"name": "false_accuser", "ids": [4, 5]}]
    lab = make_lab(
        make_spec(*tables, {"name": "cover_up", "ids": [6, 7]}, {"name": "silent", "ids": [8]}), Path()
    )
    lab_file = encode_lab([lab.note(1, sent([1], Seen((0,), ())) + sent([2]), b"")])
    step = record([0, 1, 2, 4, 5, 6, 7], peers=[(4, 0), (6, 1), (7, 0)], left_out=[8])  # 3 was expelled
    found = measure(lab_file, step, lab.roster)
    assert (found.struck, found.not_delivered) == ([1, 4, 6, 8], True)


def test_a_damaged_note_is_refused():
    note = Scene({"name": "alie"}).lab.note(1, sent([0, 15]), b"")
    for damaged in (note[:-1], note[:1] + b"\x02" + note[2:], b"\xc1"):
        with pytest.raises(FormatError):
            Notes(encode_lab([damaged]))


@pytest.mark.parametrize(
    ("seen", "admitted", "misseen"),
    [(range(15), range(20), []), (range(2, 15), range(20), [0, 1]), (range(15), range(1, 20), [0])],
)
def test_a_step_names_whom_the_attack_saw_or_missed_against_the_seal(seen, admitted, misseen):
    lab = Scene({"name": "alie"}).lab
    note = lab.note(1, sent(range(15, 20), Seen(tuple(seen), ())), b"")
    assert measure(encode_lab([note]), record(admitted), lab.roster).misseen == misseen


@pytest.mark.parametrize(
    ("table", "is_missed"),
    [
        ({"name": "sign_flip"}, True),
        ({"name": "label_flip"}, True),
        ({"name": "backdoor", "via": "data"}, True),
        ({"name": "alie"}, True),  # its input was only in a seal that was given up
        ({"name": "silent"}, False),
        ({"name": "not_finite"}, False),
        ({"name": "slow"}, False),
    ],
    ids=str,
)
def test_an_absent_attacker_has_not_struck_unless_that_is_its_attack(table, is_missed):
    lab = Scene(table).lab
    lab.roster.reads_poison = lambda step, worker: True  # there is no bundle
    lab_file = encode_lab([lab.note(1, sent(range(15, 20), Seen(tuple(range(15)), ())), b"")])
    found = measure(lab_file, step := record(range(19), left_out=[19]), lab.roster)
    assert (found.not_delivered, found.struck) == (is_missed, list(range(15, 20 - is_missed)))
    step.caught = [19]  # so an audit took it out
    assert not measure(lab_file, step, lab.roster).not_delivered


def test_an_audit_that_expels_nobody_is_not_why_an_attacker_is_absent():
    lab = Scene({"name": "alie"}, audit={"expel": False}).lab
    lab_file = encode_lab([lab.note(1, sent(range(15, 20), Seen(tuple(range(15)), ())), b"")])
    step = record(range(19), left_out=[19])
    step.caught = [19]  # in a seal that was given up
    assert measure(lab_file, step, lab.roster).not_delivered


def test_an_owner_who_is_late_or_away_has_not_struck():
    step = record(range(18), left_out=[18, 19])
    step.caught = [15, 16, 18]
    assert measure(encode_lab([]), step, Scene({"name": "bad_owner"}).lab.roster).struck == step.caught


def test_an_attacker_who_rests_is_not_missed():
    lab = Scene({"name": "sign_flip", "from_step": 2}).lab
    assert not measure(encode_lab([]), record(range(19), left_out=[19]), lab.roster).not_delivered


def test_a_draft_whose_worker_misses_the_seal_leaves_the_attack_as_scripted_and_the_step_marked():
    lab = Scene({"name": "alie", "sees": "coalition"}).lab
    note = lab.note(1, sent(range(15, 19), Seen(tuple(range(15, 20)), ())), b"")
    found = measure(encode_lab([note]), record(range(19), left_out=[19]), lab.roster)
    assert (found.misseen, found.not_delivered) == ([], True)
