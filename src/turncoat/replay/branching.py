"""Beginning a run where another stood after some step.

A branch is a run of its own, whose steps count from 1 and whose bundle holds all that it took over.
`inheritance.py` says what that is.
"""

from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from turncoat.bundle.bundle import build_bundle
from turncoat.bundle.rot import refuse_rotten
from turncoat.lab.attacks.encoded import zero_input
from turncoat.lab.roster import Roster
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import CannotReproduce
from turncoat.protocol.manifest import FILE_NAME, read_manifest
from turncoat.replay.inheritance import Inheritance
from turncoat.replay.rebuild import admitted_and_expelled, replayed
from turncoat.replay.variables import blaming_variables
from turncoat.results.files import BUNDLE
from turncoat.spec import Spec, SpecError
from turncoat.system.room import usable_cores
from turncoat.training.deal import POISONED_ROWS
from turncoat.training.precedent import PRECEDENT_FILES
from turncoat.training.stored import (
    ARRAYS_FOLDER,
    FIXED_TENSORS_FILE,
    INITIAL_MOMENTA,
    BranchStart,
    map_array,
    read_description,
)

FLAG = "--from"


class Fork(NamedTuple):
    run: Path
    step: int


def parse_fork(text: str) -> Fork:
    run, at, step = text.rpartition("@")
    if not (run and at and step.isascii() and step.isdecimal() and len(step) < 10):
        raise SpecError(FLAG, f'accepts a run\'s folder and a step, such as runs/first@100, not "{text}".')
    return Fork(Path(run).resolve(), int(step))


def with_origin(spec: Spec, base: Path, fork: Fork | None, out: Path) -> Spec:
    """The spec of the branch in `out`. Once that has begun, it no longer needs the run that it left."""
    if not (out / BUNDLE / FILE_NAME).exists():
        if fork is None:
            return spec
        record_hash = _record_hash(fork)
        inheritance = _inheritance(spec, base, fork.run)
        inheritance.check(fork.run)
        theirs = fork.run / BUNDLE  # no replay need read all that a branch copies
        manifest = read_manifest(theirs)[0]
        dealt = [name for name in [f"{ARRAYS_FOLDER}/{POISONED_ROWS}.npy"] if (theirs / name).exists()]
        read = [name for name in PRECEDENT_FILES if name in manifest.files]
        refuse_rotten(theirs, manifest, FLAG, (FIXED_TENSORS_FILE, *dealt, *read))
        return inheritance.branch(fork.step, record_hash)
    stored = read_manifest(out / BUNDLE)[0].spec.origin
    is_gone = fork and stored and stored.step == fork.step and not fork.run.exists()
    if not is_gone and (fork and _record_hash(fork)) != (stored and stored.record_hash):
        began = f'step {stored.step} of "{stored.name}"' if stored else "no other run"
        advice = "To resume it, give the same command. For a new experiment, name another folder."
        raise SpecError(FLAG, f"the run in {out} began from {began}. {advice}")
    return replace(spec, origin=stored)


def build_any_bundle(
    spec: Spec,
    base: Path,
    folder: Path,
    run_id: str,
    secret: bytes,
    source: Path | None,
    is_loaded_next: bool = False,
) -> None:
    """`build_bundle`, after replaying what a branch needs of the run in `source`. For a clean process."""
    try:
        start = _start(spec, base, source, spec.origin.step) if source and spec.origin else None
    except CannotReproduce as error:
        raise SpecError(FLAG, f"{source} cannot be replayed here: {error}.") from error
    build_bundle(spec, base, folder, run_id, secret, start=start, is_loaded_next=is_loaded_next)


def _record_hash(fork: Fork) -> str:
    if not (fork.run / BUNDLE / FILE_NAME).is_file():
        raise SpecError(FLAG, f"{fork.run} is not the folder of a run.")
    history = FolderHistory(fork.run)
    head = history.head()[0]
    if not 1 <= fork.step <= head:
        raise SpecError(FLAG, f"accepts the committed steps, which are 1 to {head}, not {fork.step}.")
    return history.commit(fork.step).record_hash.hex()


def _inheritance(spec: Spec, base: Path, run: Path) -> Inheritance:
    return Inheritance(spec, base, read_manifest(run / BUNDLE)[0].spec, run / BUNDLE)


def _start(spec: Spec, base: Path, source: Path, step: int) -> BranchStart:
    wanted, expelled = admitted_and_expelled(source, step) if spec.has_momentum else ({}, ())
    inheritance = _inheritance(spec, base, source)
    cores = min(usable_cores(), spec.workers)
    with blaming_variables(source), replayed(source, step, cores, wanted) as engine:
        nothing = zero_input(engine.layout)
        has_momentum = read_description(source / BUNDLE).has_momentum
        theirs = map_array(source / BUNDLE, INITIAL_MOMENTA) if has_momentum else [nothing] * spec.workers
        found = (
            engine.momentum(worker) if worker in wanted else nothing if worker in expelled else theirs[worker]
            for worker in range(spec.workers if wanted else 0)
        )
        return BranchStart(
            bundle=source / BUNDLE,
            spec=engine.spec,
            sharers=Roster(engine.spec, source / BUNDLE).sharers,
            keeps_split=inheritance.keeps_split,
            keeps_loss="loss" in inheritance.kept,
            unset_keys=inheritance.unset_keys,
            state=inheritance.state(engine.state),
            momenta=[inheritance.momentum(engine.layout, each) for each in found],
        )
