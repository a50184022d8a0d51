"""Writes a run with what only a cluster produces: late workers, reset momenta, and an attacker who was
shown other inputs than the ones that were sealed. It runs in a clean process."""

from pathlib import Path

from turncoat.bundle.bundle import build_bundle
from turncoat.ledger.files.items import StepFiles
from turncoat.ledger.files.store import Store, store_folder
from turncoat.protocol.audit import Case
from turncoat.protocol.entries import Entry
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import (
    ChainState,
    encode_lab,
    encode_record,
    encode_snapshot,
    outcome_of,
    stores_inputs,
    stores_snapshot,
)
from turncoat.protocol.statements import NOTHING, Signer, Statement, hash_of, key_seed
from turncoat.replay.engine import Engine
from turncoat.spec import Spec
from turncoat.spec.seeds import generator
from turncoat.worker.hooks import Seen, Sent

SECRET = b"secret"


def write_rough_run(spec: Spec, base: Path, run: Path) -> None:
    _write(spec, base, run, _step)


def write_run_with_an_absence(spec: Spec, base: Path, run: Path, steps: list[int]) -> None:
    """Two honest workers are away in these steps, and their momenta are stored when they return."""

    def step_of(engine, store, chain_state):
        step, honest = chain_state.step + 1, sorted(engine.lab.roster.honest)
        away, sending = honest[:2], _Sending(engine)
        present = [worker for worker in honest if step not in steps or worker not in away]
        late = {
            chain_state.momenta[worker]: engine.momentum(worker).copy()
            for worker in away
            if step == steps[-1] + 1
        }
        sending.send(present)
        sending.send(sorted(engine.lab.held(step)), Seen(tuple(present), ()))
        return _commit(engine, store, chain_state, sending, stored=late)

    _write(spec, base, run, step_of)


def _write(spec, base, run, step_of):
    build_bundle(spec, base, run / "bundle", "rough", SECRET)
    manifest, genesis = read_manifest(run / "bundle")
    store = Store(store_folder(run / "machines" / "0", "rough"), genesis, spec.storage)
    chain_state = ChainState.initial(manifest, genesis)
    with Engine(manifest, run / "bundle", 2) as engine:
        while chain_state.step < spec.steps:
            chain_state = step_of(engine, store, chain_state)
    store.close()


class _Sending:
    def __init__(self, engine):
        self.engine, self.results, self.notes = engine, {}, []

    def send(self, workers, seen=None, resets=()):
        engine = self.engine
        crafted = engine.craft(seen.workers, ()) if seen else 0
        made = engine.run(
            [engine.order(worker, reset=worker in resets, crafted=crafted) for worker in workers]
        )
        self.results.update(zip(workers, made, strict=True))
        sent = [Sent(w, self.results[w].digest, 0.0, engine.input(w), seen) for w in workers]
        self.notes.append(engine.lab.note(engine.step + 1, sent, b""))


def _step(engine, store, chain_state):
    step, sending = chain_state.step + 1, _Sending(engine)
    held = sorted(engine.lab.held(step))
    late, reset, unseen, *others = generator(step).permutation(sorted(engine.lab.roster.honest)).tolist()
    sending.send([late, reset, *others])
    sending.send(held[:1], Seen(tuple(sorted([late, reset, *others])), ()))
    sending.send([reset, unseen], resets=[reset])
    sending.send(held[1:], Seen(tuple(sorted([reset, *others])), (reset,)))
    return _commit(engine, store, chain_state, sending, late=late, reset=reset, unseen=unseen)


def _commit(engine, store, chain_state, sending, late=None, reset=None, unseen=None, stored=()):
    spec, step, results, notes = engine.spec, chain_state.step + 1, sending.results, sending.notes
    entries = []
    for worker in sorted(results.keys() - {late}):
        digest, momentum = results[worker].digest, chain_state.momentum(spec, worker, worker == reset)
        statement = Statement("input", worker, step, chain_state.basis, worker, momentum, digest)
        signature = Signer(key_seed(SECRET, "rough", worker)).sign(statement).signature
        entries.append(Entry(worker, digest, signature, results[worker].norm, worker == reset))
    case, workers = Case(spec, chain_state), [entry.worker for entry in entries]
    case.seal(entries)
    aggregate = (combined := (made := engine.next_step(workers)).combine(engine.twins_in(entries))).aggregate
    notes.append(made.note([], combined))
    engine.advance(aggregate)
    engine.admit(workers)

    outcome, lab = outcome_of(engine.state), encode_lab(notes)
    after = chain_state.after(entries, outcome)
    snapshot = encode_snapshot(after, engine.state) if stores_snapshot(spec, step) else None
    kept = [worker for worker in workers if worker != unseen] if stores_inputs(spec, step) else []
    inputs = {after.momenta[worker]: engine.momentum(worker) for worker in kept} | dict(stored)
    record = case.record(
        store.head()[1],
        outcome,
        lab=hash_of(lab),
        assumed=engine.defense.assumed(len(entries)),
        owned=b"",
        snapshot=hash_of(snapshot) if snapshot else NOTHING,
        stored_inputs=list(inputs),
    )
    store.append(StepFiles(encode_record(record), lab, aggregate, snapshot), inputs)
    return after
