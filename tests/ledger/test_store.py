"""One copy on disk: what is kept, what is thinned, and which damage is noticed."""

import contextlib
import shutil

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.ledger.rig import GENESIS, STORAGE, make_step
from turncoat.ledger.errors import Damaged
from turncoat.ledger.files.copying import copied_files
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.items import Item, outline_of
from turncoat.ledger.files.store import Store, store_folder
from turncoat.ledger.files.store_reader import ENTRY_BYTES, MAGIC, Label, decode_entry, decode_label
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import StorageSpec

NO_BUDGET = StorageSpec(snapshot_every=5, keep_every=20, inputs_every=15, aggregates_mb=0)


def open_store(run_dir, machine=0, storage=STORAGE):
    return Store(store_folder(run_dir / "machines" / str(machine), "run"), GENESIS, storage)


def grow(store, steps, size=2000):
    for _ in range(steps):
        step, previous = store.head()
        store.append(*make_step(step + 1, previous, store.label.storage, size))
    return store


def problems(run_dir):
    return list(FolderHistory(run_dir).check_files())


@pytest.fixture
def stopped(tmp_path):
    """A stopped run of 17 steps in two copies."""
    grow(open_store(tmp_path, storage=NO_BUDGET), 17).close()
    shutil.copytree(tmp_path / "machines/0", tmp_path / "machines/1")
    assert problems(tmp_path) == []
    return tmp_path


def test_what_was_appended_is_read_back(tmp_path):
    grow(open_store(tmp_path), 16).close()
    history, previous = FolderHistory(tmp_path), GENESIS
    for step in range(1, 17):
        files, inputs = make_step(step, previous)
        assert (
            history.record(step),
            history.lab(step),
            history.aggregate(step),
            history.snapshot(step),
        ) == files
        assert {digest: history.input(step, digest) for digest in inputs} == inputs
        previous = hash_of(files.record)
    assert history.head() == (16, previous)
    assert history.snapshots() == [5, 10, 15]
    assert history.input(16, GENESIS) is None
    for step in (0, 17):
        with pytest.raises(LookupError):
            history.record(step)


def test_a_record_that_does_not_follow_is_refused(tmp_path):
    store = grow(open_store(tmp_path), 2)
    with pytest.raises(FormatError, match="does not follow"):
        store.append(*make_step(3, GENESIS))


def test_thinning_stops_at_the_checkpoint_and_spares_lasting_snapshots(tmp_path):
    store, history = open_store(tmp_path, storage=NO_BUDGET), FolderHistory(tmp_path)
    for head in range(1, 44):
        grow(store, 1)
        kept = [step for step in range(1, head + 1) if history.aggregate(step) is not None]
        assert kept == list(range(max(1, head // 5 * 5), head + 1))
    assert history.snapshots() == [15, 20, 30, 40]


def test_thinning_keeps_to_the_budget_and_uses_it(tmp_path):
    store = open_store(tmp_path, storage=StorageSpec(snapshot_every=5, aggregates_mb=1))
    for _ in range(60):
        grow(store, 1, size=40_000)
        thinnable = [item for item in store.items(1, 60) if item.may_be_thinned(store.label.storage)]
        size = sum(store.path(item).stat().st_size for item in thinnable)
        assert size <= 1_000_000
    assert size > 800_000


def changed(data):
    return data[: len(data) // 2] + bytes([data[len(data) // 2] ^ 1]) + data[len(data) // 2 + 1 :]


@pytest.mark.parametrize("damage", [changed, lambda data: data[:-1], lambda data: data + b"\0", None])
def test_damage_to_any_file_of_one_copy_is_noticed_and_names_its_step(stopped, damage):
    paths = [path for path in (stopped / "machines/1").rglob("*") if path.is_file()]
    assert len(paths) > 40
    for path in paths:
        original = path.read_bytes()
        path.write_bytes(damage(original)) if damage else path.unlink()
        found = problems(stopped)
        assert found and all("machines/1" in text for _, text in found), path
        if item := Item.named(path.name):
            assert {step for step, _ in found} == {item.step}
        assert FolderHistory(stopped).head()[0] == 17
        path.write_bytes(original)


def test_a_changed_entry_of_the_log_names_its_step(stopped):
    log = stopped / "machines/0/store/run/commits"
    original = log.read_bytes()
    for at in range(6 * ENTRY_BYTES, 7 * ENTRY_BYTES):
        log.write_bytes(original[:at] + bytes([original[at] ^ 0x10]) + original[at + 1 :])
        assert [step for step, _ in problems(stopped)] == [7]


def test_a_file_swapped_for_another_under_its_own_hash_is_noticed(stopped):
    store = open_store(stopped, 1)
    (old,) = store.items(16, 16, "aggregate")
    store.path(old).unlink()
    store.path(Item(16, "aggregate", hash_of(b"other"))).write_bytes(b"other")
    assert [step for step, _ in problems(stopped)] == [16, 16]


def test_a_stray_file_and_a_deleted_copy_are_noticed(stopped):
    stray = stopped / "machines/1/store/run/steps/notes.txt"
    stray.write_text("x")
    assert len(problems(stopped)) == 1
    shutil.rmtree(stopped / "machines/1/store/run")
    assert "missing" in problems(stopped)[0][1]


def test_a_damaged_file_is_read_from_another_copy_until_there_is_none(stopped):
    sound = FolderHistory(stopped).aggregate(16)
    first, second = sorted(stopped.glob("machines/*/store/run/steps/*/00000016.aggregate.*"))
    first.write_bytes(b"")
    assert FolderHistory(stopped).aggregate(16) == sound
    second.unlink()
    with pytest.raises(Damaged, match="step 16"):
        FolderHistory(stopped).aggregate(16)


@pytest.mark.parametrize("tail", [b"\x09", bytes(ENTRY_BYTES), b"\xff" * (2 * ENTRY_BYTES + 3)])
def test_a_crash_is_not_tampering_and_the_copy_goes_on(tmp_path, tail):
    grow(open_store(tmp_path, 0, NO_BUDGET), 8)
    shutil.copytree(tmp_path / "machines/0", tmp_path / "machines/1")  # lags from here on
    store = grow(open_store(tmp_path), 4)
    store.write(make_step(13, store.head()[1], variant=1)[0].by_item())  # never commits
    (store.folder / "scratch/torn.partial").write_bytes(b"half")
    with (store.folder / "commits").open("ab") as log:
        log.write(tail)
    assert problems(tmp_path) == []
    assert FolderHistory(tmp_path).head()[0] == 12
    grow(open_store(tmp_path), 2).close()
    assert problems(tmp_path) == []
    assert FolderHistory(tmp_path).head()[0] == 14


def test_a_copy_of_a_thinned_history_is_complete(stopped, tmp_path_factory):
    target = tmp_path_factory.mktemp("copy")
    source = FolderHistory(stopped)
    for path, data in copied_files(source, GENESIS, NO_BUDGET, target / "machines/0/store/run"):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    copy = FolderHistory(target)
    assert problems(target) == []
    for read in ("record", "lab", "aggregate", "snapshot", "commit_time"):
        assert all(getattr(copy, read)(step) == getattr(source, read)(step) for step in range(1, 18))


def test_another_format_is_named():
    body = MAGIC + b"2\n"
    with pytest.raises(FormatError, match="format"):
        decode_label(body + hash_of(body))


def mutations(data):
    edit = st.tuples(st.integers(0, len(data)), st.integers(0, 4), st.binary(max_size=6))
    return edit.map(lambda e: data[: e[0]] + e[2] + data[e[0] + e[1] :]) | st.binary(max_size=80)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(
    mutations(Label(genesis=GENESIS, storage=STORAGE).encode()[:-32]),
    mutations(make_step(15, GENESIS)[0].record),
    st.binary(max_size=2 * ENTRY_BYTES),
)
def test_parsers_answer_any_bytes_with_a_value_or_a_format_error(label, record, entry):
    with contextlib.suppress(FormatError):
        assert decode_label(label + hash_of(label)).whole >= 0
    with contextlib.suppress(FormatError):
        assert len(outline_of(record).previous) == 32
    with pytest.raises(FormatError):
        decode_label(label)
    assert decode_entry(1, entry) is None
