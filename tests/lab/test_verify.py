import errno
import json
import re
import shutil
import signal
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.small_runs import forge, simulated, stored_file, verdict
from turncoat import Run
from turncoat.bundle import bundle
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import death, run_apart
from turncoat.protocol.draw import make_draw
from turncoat.protocol.entries import contents_of
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import OWNED, ChainState, Conviction, decode_record
from turncoat.protocol.statements import Signed, Signer, Statement, hash_of, key_seed
from turncoat.results.files import write_status
from turncoat.spec import Spec, SpecError
from turncoat.spec.seeds import derive
from turncoat.verify.command import CannotReproduce, sample_steps
from turncoat.verify.room import room_to_replay

ATTACKS = [
    {"name": "ipm", "ids": [0, 1], "from_step": 5},
    {"name": "bad_owner", "ids": [2], "from_step": 5},
    {"name": "false_accuser", "ids": [3], "from_step": 8},
]
STEP = 7  # a quiet one
HONEST = 9


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    storage = {"snapshot_every": 6, "inputs_every": 10}
    return simulated(tmp_path_factory.mktemp("verify"), attack=ATTACKS, storage=storage)[0]


@pytest.fixture
def run(original, tmp_path):
    return shutil.copytree(original, tmp_path / "a cöpy")


def assert_fails(run, step, words="", steps=(1,)):
    sound, said = verdict(run, steps)
    assert not sound and re.search(f"FAILED: step {step}: .*{words}", said), said


def test_steps_may_be_numpys_integers(original):
    assert Run(original).verify(np.array([1, 2]))


def test_a_copy_verifies_with_each_distance_beside_its_bound(run):
    sound, said = verdict(run, range(1, 13))
    assert sound and "proved again, in 2 steps" in said, said
    assert len(re.findall(r"bit for bit; distance from the honest-only aggregate \S+, bound", said)) == 12


def test_a_false_slice_is_proved_against_the_seal_that_was_abandoned(original):
    record = decode_record(FolderHistory(original).record(5))
    assert [(c.worker, len(c.seal)) for c in record.convictions] == [(0, 0), (1, 0), (2, 13)]


@pytest.mark.parametrize("harm", ["flip", "cut", "remove"])
@pytest.mark.parametrize(
    ("step", "kind"),
    [(3, "record"), (12, "record"), (4, "lab"), (9, "aggregate"), (6, "snapshot"), (10, "input")],
)
def test_any_harm_to_a_stored_file_names_its_step(run, step, kind, harm):
    path = stored_file(run, step, kind)
    data = path.read_bytes()
    path.unlink()
    if harm != "remove":
        path.write_bytes(data[:-1] + (b"" if harm == "cut" else bytes([data[-1] ^ 1])))
    assert_fails(run, step)


@pytest.mark.parametrize("name", ["manifest.json", "task.json", "arrays/initial_model.npy", "extra.py"])
def test_any_change_to_the_bundle_is_found(run, name):
    with (run / "bundle" / name).open("ab") as file:
        file.write(b" ")
    assert_fails(run, 0)


def test_a_machines_copy_of_the_bundle_is_checked_too(run):
    copy = shutil.copytree(run / "bundle", run / "machines/0/runs/simulation/bundle")
    (copy / "manifest.json").write_text("{}")
    assert_fails(run, 0, "machines/0/runs/simulation/bundle: .*manifest.json is changed")


def edit_line(path, step, **changes):
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    lines[step - 1].update(changes)
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


@pytest.mark.parametrize(
    ("name", "step", "field", "value"),
    [
        ("steps.jsonl", 3, "model_hash", "00"),
        ("steps.jsonl", 4, "inputs", 12),
        ("steps.jsonl", 5, "time", 1.0),
        ("metrics.jsonl", 5, "convicted", []),
        ("metrics.jsonl", 6, "distance", 0.0),
        ("metrics.jsonl", 1, "accuracy", 0.999),
    ],
)
def test_an_edited_line_names_its_step_and_field(run, name, step, field, value):
    edit_line(run / name, step, **{field: value})
    assert_fails(run, step, field)


def test_a_loss_may_differ_by_another_processor_s_rounding_and_no_more(run):
    loss = json.loads((run / "metrics.jsonl").read_text().splitlines()[0])["loss"]
    edit_line(run / "metrics.jsonl", 1, loss=loss * (1 + 2e-7))
    assert verdict(run, [1])[0]
    edit_line(run / "metrics.jsonl", 1, loss=loss * (1 + 1e-4))
    assert_fails(run, 1, "loss")


@pytest.mark.parametrize(
    "change",
    [{"accuracy": 0.5}, {"convicted": []}, {"steps_per_s": 1e6}, {"state": "stopped"}, {"steps": 11}],
)
def test_an_edited_summary_is_found(run, change):
    path = run / "summary.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | change))
    assert_fails(run, 12, "summary.json")


@pytest.mark.parametrize("name", ["steps.jsonl", "metrics.jsonl"])
def test_missing_lines_are_a_problem_once_the_run_has_ended(run, name):
    (run / name).write_bytes((run / name).read_bytes()[:-10])
    assert_fails(run, 12, name)


def test_a_finished_run_must_have_its_summary(run):
    (run / "summary.json").unlink()
    assert_fails(run, 12, "summary.json is missing")


def test_a_crashed_run_verifies_though_its_lines_lag(run):
    (run / "summary.json").unlink()
    write_status(run, "running", 11)
    for name in ("steps.jsonl", "metrics.jsonl"):
        (run / name).write_bytes((run / name).read_bytes()[:-10])
    sound, said = verdict(run, [12])
    assert sound and "no summary.json to check" in said, said


def test_a_step_that_does_not_exist_is_refused(run):
    with pytest.raises(SpecError, match="1 to 12, not 13"):
        verdict(run, [13])


class Forger:
    """Rewrites the record of STEP with every worker's key at hand, so only recomputation can tell."""

    def __init__(self, run):
        manifest, genesis = read_manifest(run / "bundle")
        self.spec, self.history = manifest.spec, FolderHistory(run)
        self.before = ChainState.initial(manifest, genesis)
        for step in range(1, STEP):
            self.before = self.before.after_record(decode_record(self.history.record(step)))

    def sign(self, kind, given, result):
        seed = key_seed(derive(self.spec.seed, "simulated cluster"), "simulation", HONEST)
        return Signer(seed).sign(Statement(kind, HONEST, STEP, self.before.basis, HONEST, given, result))

    def with_entries(self, record, entries):
        absent = {entry.worker for entry in record.entries} - {entry.worker for entry in entries}
        draw = make_draw(self.spec, STEP, entries, self.before.convicted)
        tally = replace(record.tally, audits_by_peers=0, slices_by_owners=0)
        return replace(record, entries=entries, left_out=sorted(absent), draw=draw, tally=tally, owned=b"")

    def unsigned_slice(self, record):
        return replace(record, owned=record.owned[:-64] + bytes(64))

    def uncounted_slice(self, record):
        return replace(record, owned=record.owned[: -OWNED.size])

    def with_entry(self, record, **changes):
        return self.with_entries(
            record, [replace(e, **changes) if e.worker == HONEST else e for e in record.entries]
        )

    def convicting(self, record, reason, signed):
        return replace(record, convictions=[Conviction(reason, signed, bytes(32))], caught=[HONEST])

    def below_quorum(self, record):
        return self.with_entries(record, record.entries[:8])

    def dropped_input(self, record):
        return self.with_entries(record, record.entries[:9])

    def unsigned_input(self, record):
        return self.with_entry(record, signature=bytes(64))

    def other_input(self, record):
        signed = self.sign("input", self.before.momenta[HONEST], bytes(32))
        return self.with_entry(record, digest=bytes(32), signature=signed.signature)

    def other_norm(self, record):
        return self.with_entry(record, norm=0.0)

    def chosen_draw(self, record):
        return replace(record, draw=replace(record.draw, spot=[]))

    def other_aggregate(self, record):
        aggregate = np.frombuffer(self.history.aggregate(STEP), np.float32) * 2
        return replace(record, outcome=replace(record.outcome, aggregate=hash_of(aggregate))), aggregate

    def other_model(self, record):
        return replace(record, outcome=replace(record.outcome, model=bytes(32)))

    def framed_sender(self, record):
        digest = next(entry.digest for entry in record.entries if entry.worker == HONEST)
        signed = self.sign("input", self.before.momenta[HONEST], digest)
        kept = [entry for entry in record.entries if entry.worker != HONEST]
        return self.convicting(self.with_entries(record, kept), "false_input", signed)

    def framed_owner(self, record):
        slices = np.frombuffer(self.history.aggregate(STEP), np.float32).reshape(self.spec.workers, -1)
        signed = self.sign("slice", contents_of(record.entries), hash_of(slices[HONEST]))
        return self.convicting(record, "false_slice", signed)

    def unsigned_proof(self, record):
        statement = self.sign("audit", self.before.momenta[HONEST], b"x" * 32).statement
        return self.convicting(record, "false_accusation", Signed(statement, bytes(64)))

    def no_proof(self, record):
        return replace(record, caught=[HONEST])


@pytest.mark.parametrize(
    ("forgery", "words"),
    [
        ("below_quorum", "a seal needs 9"),
        ("unsigned_slice", r"owner \d+ did not sign slice"),
        ("uncounted_slice", "owners' signatures"),
        ("dropped_input", "another aggregate"),
        ("unsigned_input", "does not bear its signature"),
        ("other_input", "worker 9 does not come out"),
        ("other_norm", "worker 9 does not come out"),
        ("chosen_draw", "its draw"),
        ("other_aggregate", "another aggregate"),
        ("other_model", "recomputed model"),
        ("framed_sender", "worker 9 told the truth"),
        ("framed_owner", "worker 9 told the truth"),
        ("unsigned_proof", "did not sign"),
        ("no_proof", "not the ones convicted"),
    ],
)
def test_a_forged_record_fails_though_every_hash_agrees(original, tmp_path, forgery, words):
    copy = forge(original, tmp_path / "forged", STEP, getattr(Forger(original), forgery))
    assert_fails(copy, STEP, words, steps=[STEP])


def test_a_false_input_must_not_pass_its_audit(tmp_path):
    run, _ = simulated(tmp_path, steps=2, attack=[{"name": "ipm", "ids": [5]}], audit={"expel": False})
    copy = forge(run, tmp_path / "forged", 1, lambda record: replace(record, convictions=[], caught=[]))
    assert_fails(copy, 1, "worker 5 passed its audit")


def test_other_arithmetic_is_not_tampering(tmp_path, monkeypatch):
    (tmp_path / "mine.py").write_text(
        "import os, torch\n"
        "class Scaled(torch.nn.Linear):\n"
        "    def forward(self, x):\n"
        "        return super().forward(x) * float(os.environ.copy().get('TURNCOAT_TEST_SCALE', 1))\n"
        "def build(shape, classes):\n"
        "    return Scaled(shape[0], classes)\n"
    )
    run, _ = simulated(tmp_path, steps=2, model={"file": "mine.py"})
    monkeypatch.setenv("TURNCOAT_TEST_SCALE", "1.0001")
    with pytest.raises(CannotReproduce, match=r"probe.*made with PyTorch 2.* on .*this is PyTorch 2"):
        verdict(run)
    stored_file(run, 2, "lab").write_bytes(b"")
    assert_fails(run, 2)


def test_too_little_memory_for_a_replay_says_nothing_against_the_run(original):
    manifest, _ = read_manifest(original / "bundle")
    assert room_to_replay(manifest, 2) is None
    with pytest.raises(CannotReproduce, match="GiB of memory"):
        room_to_replay(replace(manifest, size=10**13), 2)


def test_a_check_that_is_killed_says_nothing_against_the_run(original, monkeypatch):
    monkeypatch.setattr("turncoat.verify.command.run_apart", Mock(side_effect=death(-signal.SIGKILL)))
    with pytest.raises(CannotReproduce, match="killed from outside"):
        verdict(original)


@pytest.mark.parametrize("refusal", [MemoryError(), OSError(errno.ENOMEM, "Cannot allocate memory")])
def test_memory_that_is_refused_says_nothing_against_the_run(original, monkeypatch, refusal):
    monkeypatch.setattr("turncoat.verify.command.run_apart", lambda check, *given, **_: check(*given))
    monkeypatch.setattr("turncoat.verify.command.StoredFiles", Mock(side_effect=refusal))
    with pytest.raises(CannotReproduce, match="refused memory"):
        verdict(original)


def test_the_memory_for_a_replay_counts_its_states_and_only_the_cores_that_it_uses(original, monkeypatch):
    manifest, _ = read_manifest(original / "bundle")
    large = replace(manifest, size=20_000_000, spec=replace(manifest.spec, workers=8))
    monkeypatch.setattr("turncoat.verify.room.free_memory_bytes", lambda: 1.2e9)  # 1.6e9 was measured
    with pytest.raises(CannotReproduce):
        room_to_replay(large, 3)
    monkeypatch.setattr("turncoat.verify.room.free_memory_bytes", lambda: 4e9)
    room_to_replay(large, 64)


def test_the_sample_costs_one_replay_from_the_last_stored_inputs():
    steps = sample_steps(Spec(workers=4, steps=20_000), 20_000)
    assert steps == [1, 4001, 8001, 12_001, 16_001, 17_001, 18_001, 19_001, 20_000]
    assert sample_steps(Spec(workers=4, steps=5), 0) == []


def test_a_bundle_follows_from_its_spec_and_keys(original, tmp_path):
    manifest, genesis = read_manifest(original / "bundle")
    secret = derive(manifest.spec.seed, "simulated cluster")
    spec = manifest.spec.with_exchange(encoding="auto")  # as it was given, which the manifest notes
    run_apart(bundle.build_bundle, spec, original.parent, tmp_path / "bundle", manifest.run, secret)
    assert read_manifest(tmp_path / "bundle")[1] == genesis
