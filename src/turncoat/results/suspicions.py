"""Whom a run's defense suspected, step by step. The lab's files hold it, so the chain vouches for it."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from turncoat.lab.notes import Notes
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.record import decode_record
from turncoat.results.files import read_steps

COLUMNS = {"step": np.int64, "worker": np.int64, "score": np.float64, "flagged": np.bool_}


def read_suspicions(run: Path) -> dict[str, NDArray[Any]]:
    """A row for each admitted input of each step with a report. A score that it lacks is NaN."""
    history = FolderHistory(run)
    parts: dict[str, list[NDArray[Any]]] = {name: [np.zeros(0, kind)] for name, kind in COLUMNS.items()}
    for step in (line.step for line in read_steps(run)):
        if found := Notes(history.lab(step)).suspicion(decode_record(history.record(step))):
            score = np.nan if found.scores is None else found.scores
            flagged = False if found.flagged is None else found.flagged
            for name, values in zip(COLUMNS, (step, found.workers, score, flagged), strict=True):
                parts[name].append(np.broadcast_to(values, found.workers.shape))
    return {name: np.concatenate(each) for name, each in parts.items()}
