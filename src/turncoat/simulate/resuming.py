"""Gets a resumed simulation its state and its workers' momenta back, by replay.

Plug-ins have already written what they write in those steps. So other processes replay them, which can
change none of the researcher's files.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from turncoat.bundle.bundle import plugins_of_steps
from turncoat.lab.roster import Roster
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import CleanProcess, Killed, despite_kills, tell
from turncoat.protocol.manifest import read_manifest
from turncoat.replay.engine import Engine
from turncoat.replay.plan import Goals
from turncoat.replay.replayer import Replayer
from turncoat.results.files import BUNDLE
from turncoat.spec.frozen.boundary import repeating_steps


def resume(engine: Engine, out: Path, head: int, momenta: set[int], stopped: Callable[[], bool]) -> None:
    """Bring the engine to step `head`, with the momenta of those workers, unless it is `stopped` first."""

    def hear(message: Any) -> None:
        match message:
            case [worker, momentum]:
                engine.set_momentum(worker, momentum)
            case [step, state, convicted]:
                engine.set_state(step, np.frombuffer(state, np.float32).reshape(-1, engine.layout.padded))
                engine.convicted = set(convicted)

    def replay_apart() -> None:
        try:
            with CleanProcess(must_end=stopped, flaws=engine.spec.flaws) as process:
                process.call(_replay, out, engine.cores, head, momenta, hear=hear)
        except Killed:
            if not stopped():
                raise

    if head and plugins_of_steps(engine.spec, out / BUNDLE):
        despite_kills(replay_apart)
    else:
        _reach(engine, out, head, momenta, stopped)


def _reach(engine: Engine, out: Path, head: int, momenta: set[int], stopped: Callable[[], bool]) -> None:
    replayer = Replayer(engine, FolderHistory(out), Roster(engine.spec, out / BUNDLE))
    replayer.reach(Goals(last=head, momenta=momenta, state=True), stopped)


def _replay(out: Path, cores: int, head: int, momenta: set[int]) -> None:
    """In a clean process."""
    repeating_steps()
    with Engine(read_manifest(out / BUNDLE)[0], out / BUNDLE, cores) as engine:
        _reach(engine, out, head, momenta, bool)
    for worker, momentum in engine.give_up_momenta():
        tell((worker, momentum))
    tell((engine.step, engine.state.tobytes(), sorted(engine.convicted)))
