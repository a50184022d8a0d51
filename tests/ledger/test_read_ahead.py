"""Whoever follows a run gets its small files many at a time, and the same bytes."""

from unittest.mock import Mock

from tests.lab.small_runs import simulated
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.read_ahead import ReadAhead


def test_all_steps_take_a_few_calls_and_a_file_that_was_left_out_is_read_by_itself(tmp_path):
    run, summary = simulated(tmp_path)
    stored, steps = FolderHistory(run), range(1, summary.steps + 1)
    source = Mock(wraps=FolderHistory(run))
    fetch = Mock(side_effect=lambda items: {it: stored.read(it) for it in items if it.step != 5})
    ahead = ReadAhead(source, lambda step: stored.commit(step) if step in steps else None, fetch)
    for kind in ("record", "lab", "aggregate"):
        assert [getattr(ahead, kind)(k) for k in steps] == [getattr(stored, kind)(k) for k in steps]
    assert {call.args[0].step for call in source.read.call_args_list} == {1, 5}
    assert fetch.call_count < len(steps)
