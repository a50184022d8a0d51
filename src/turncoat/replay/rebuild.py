"""Getting back the state of any step, also one that the run did not keep."""

from collections.abc import Collection, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import TYPE_CHECKING

import numpy as np

from turncoat.lab.roster import Roster
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.versions import stored_version
from turncoat.process.clean_process import run_apart
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import ChainState, decode_record
from turncoat.replay.plan import Goals
from turncoat.results.evaluator import Evaluator
from turncoat.results.files import BUNDLE
from turncoat.spec.layout import Floats
from turncoat.system.room import usable_cores

if TYPE_CHECKING:
    from turncoat.replay.engine import Engine


def state_after(run: Path, step: int, cores: int | None = None) -> Floats:
    """The rows of the state after a committed step. If it has been thinned away, it is recomputed."""
    manifest, _ = read_manifest(run / BUNDLE)
    history = FolderHistory(run)
    head = history.head()[0]
    if not 0 <= step <= head:
        raise LookupError(f"the run has steps 0 to {head}, not {step}")
    with closing(Evaluator(run / BUNDLE)) as apart:
        version = stored_version(manifest.spec, run / BUNDLE, history, step, None, apart.advance_state)
    if version:
        stored: Floats = version.state
        return stored
    state = run_apart(_replay_state, run, step, usable_cores(cores), flaws=manifest.spec.flaws)
    return np.frombuffer(state, np.float32).reshape(-1, manifest.layout.padded).copy()


def inputs_of(run: Path, step: int, workers: Collection[int] | None = None) -> dict[int, Floats]:
    """The inputs that a committed step admitted, by worker. Each is replayed, and held against its hash."""
    manifest, history = read_manifest(run / BUNDLE)[0], FolderHistory(run)
    layout, head = manifest.layout, history.head()[0]
    if not 1 <= step <= head:
        raise LookupError(f"the run has steps 1 to {head}, not {step}")
    entries = decode_record(history.record(step)).entries
    senders = [entry.worker for entry in entries if workers is None or entry.worker in workers]
    with NamedTemporaryFile() as file:  # they may be too large for an answer
        run_apart(_replay_inputs, run, step, senders, Path(file.name), flaws=manifest.spec.flaws)
        encoded = (np.frombuffer(file.read(layout.input_bytes), np.uint8) for _ in senders)
        decoded = (layout.pieces(each) * layout.scales(each)[:, None] for each in encoded)
        return {
            worker: each.reshape(-1)[: layout.size] for worker, each in zip(senders, decoded, strict=True)
        }


@contextmanager
def replayed(run: Path, step: int, cores: int, workers: Collection[int] = ()) -> Iterator["Engine"]:
    """An engine with the state after a step, and the momenta of these workers. For a clean process."""
    from turncoat.replay.engine import Engine  # loads PyTorch
    from turncoat.replay.replayer import Replayer

    manifest, _ = read_manifest(run / BUNDLE)
    with Engine(manifest, run / BUNDLE, cores) as engine:
        replayer = Replayer(engine, FolderHistory(run), Roster(manifest.spec, run / BUNDLE))
        replayer.reach(Goals(last=step, momenta=workers, state=True))
        yield engine


def last_admitted(run: Path, step: int) -> dict[int, int]:
    """The workers who have a momentum to go on from after a step, each with the step that admitted it."""
    return admitted_and_expelled(run, step)[0]


def admitted_and_expelled(run: Path, step: int) -> tuple[dict[int, int], Collection[int]]:
    """`last_admitted`, and those who have lost their momenta. Any others have what they began with."""
    manifest, genesis = read_manifest(run / BUNDLE)
    if not manifest.spec.has_momentum:
        return {}, ()
    history, chain_state = FolderHistory(run), ChainState.initial(manifest, genesis)
    admitted: dict[int, int] = {}
    for record in (decode_record(history.record(each)) for each in range(1, step + 1)):
        chain_state = chain_state.after_record(record)
        admitted |= {entry.worker: record.step for entry in record.entries}
    expelled = chain_state.expelled(manifest.spec)
    return {worker: at for worker, at in admitted.items() if worker not in expelled}, expelled


def _replay_state(run: Path, step: int, cores: int) -> bytes:
    with replayed(run, step, cores) as engine:
        return engine.state.tobytes()


def _replay_inputs(run: Path, step: int, workers: list[int], out: Path) -> None:
    with (
        replayed(run, step, min(usable_cores(), len(workers) or 1), workers) as engine,
        out.open("wb") as file,
    ):
        file.writelines(engine.momentum(worker).data for worker in workers)
