"""On the sums exchange, owners catch a fault planted in a host, and none of them is blamed for it."""

from itertools import count

import pytest

from tests.cli.test_promises import plug_in
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.draw import redone_slices
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.participation import line
from turncoat.protocol.record import ChainState, decode_record
from turncoat.spec import load_spec

pytestmark = pytest.mark.cluster

SLICE = 5
WRONG_TOTAL = f"""
from turncoat.exchange.sums import SpreadPieces

def finish_sum(self, *given, sound=SpreadPieces.finish_sum):
    result = sound(self, *given)
    if {SLICE} in self.slices:
        result[{SLICE} - self.slices.start, 0] += 0.01
    return result

SpreadPieces.finish_sum = finish_sum
"""
WRONG_PART = f"""
from turncoat.exchange import sums

def trade(group, summings, *given, sound=sums.trade):
    sound(group, summings, *given)
    if {SLICE} in (slices := group.held[group.rank]):
        summings[-1].parts[-1, {SLICE} - slices.start, 0, 0] += 1 << 24  # as if another machine had sent that

sums.trade = trade
"""
UNBALANCED = """
from turncoat.exchange import group

group.insist_on_balance = lambda *_: None
"""


def run_with(experiment, monkeypatch, fault, *flags):
    """The summary of a run whose hosts have this fault, which must end it."""
    planted = experiment.spec.parent / "planted"
    planted.mkdir()
    (planted / "sitecustomize.py").write_text(fault)
    monkeypatch.setitem(experiment._environment, "PYTHONPATH", str(planted))
    sets = "steps=200", "exchange.path=sums", "exchange.late=wait", "audit.slices=1"
    experiment.run(*(f"--set={each}" for each in sets), *flags, code=1)
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and f"for slice {SLICE} at step" in summary["reason"]
    assert summary["convicted"] == summary["void_convictions"] == []
    return summary


@pytest.mark.parametrize("also", ["", UNBALANCED], ids=["alone", "if the hosts miss it"])
def test_a_slice_that_its_host_adds_up_wrongly_is_never_committed(experiment, monkeypatch, also):
    assert run_with(experiment, monkeypatch, WRONG_TOTAL + also)["steps"] == 0


@pytest.mark.parametrize("drawn_there", [0, 1])
def test_nor_is_it_if_few_or_none_of_that_hosts_workers_are_drawn(experiment, monkeypatch, drawn_there):
    sets = ["workers=32", "worker.participation=0.125"]
    specs = (load_spec(experiment.spec, [*sets, f"seed={seed}"]) for seed in count())
    spec = next(each for each in specs if sum(worker < 16 for worker in line(each, 1)[:4]) == drawn_there)
    flags = (f"--set={each}" for each in (*sets, f"seed={spec.seed}", "model.hidden=[256]"))
    assert run_with(experiment, monkeypatch, WRONG_TOTAL + UNBALANCED, *flags, "--machines=2")["steps"] == 0


@pytest.mark.quick
def test_a_wrong_partial_sum_is_never_committed(experiment, monkeypatch):
    assert run_with(experiment, monkeypatch, WRONG_PART)["steps"] == 0


def test_one_that_the_hosts_miss_is_caught_as_soon_as_its_slice_is_drawn(experiment, monkeypatch):
    summary = run_with(experiment, monkeypatch, WRONG_PART + UNBALANCED)
    manifest, genesis = read_manifest(experiment.out / "bundle")
    chain_state, history = ChainState.initial(manifest, genesis), FolderHistory(experiment.out)
    for step in range(1, summary["steps"] + 1):
        assert redone_slices(manifest.spec, chain_state.basis) != [SLICE]
        chain_state = chain_state.after_record(decode_record(history.record(step)))
    assert redone_slices(manifest.spec, chain_state.basis) == [SLICE]


@pytest.mark.parametrize("name", ["trimmed_mean", "multi_krum", "plug-in"])
def test_referees_agree_with_sound_hosts_about_runs_of_slices_without_an_owner(experiment, name):
    source = "PER_COORDINATE = True\ndef defend(rows): return rows.max(0)"
    defense = plug_in(experiment, "defense", source) if name == "plug-in" else f"--set=defense.name={name}"
    sets = "workers=48", "worker.participation=0.125", "steps=2", "exchange.late=wait", "model.hidden=[256]"
    experiment.run(defense, *(f"--set={each}" for each in sets), "--machines=2")
    assert [each["slices_by_owners"] for each in experiment.lines("metrics")] == [6, 6]
