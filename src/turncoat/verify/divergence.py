"""Checks the claim that a run diverged before its last step, by computing the next step's inputs.

A leader ends a run so only if an input overflows for a referee too, and too few others are left for a seal.
"""

import re

from turncoat.protocol.record import quorum
from turncoat.replay.engine import Engine
from turncoat.results.files import SUMMARY_FILE
from turncoat.spec.flaws import EDITION_0_6
from turncoat.verify.stored_files import StoredFiles

REASON = re.compile(r"the honest input of worker (\d+) overflows at step (\d+)")


def workers_to_ask(files: StoredFiles) -> list[int]:
    """Their momenta are needed. None unless the run makes that claim."""
    spec, summary = files.manifest.spec, files.summary
    if summary is None or summary.state != "diverged" or summary.steps == spec.steps:
        return []
    expelled = {each.worker for each in summary.convicted if spec.audit.expel}
    return [worker for worker in range(spec.workers) if worker not in expelled]


def divergence_problems(files: StoredFiles, engine: Engine) -> list[str]:
    """The engine holds the last state. An attacker may have sent anything, so none counts towards a seal."""
    if not (files.summary and (workers := workers_to_ask(files))):
        return []
    step, overflowing = files.head + 1, set[int]()
    for reset in (False, True):
        asked = [worker for worker in workers if worker not in overflowing]
        truths = engine.run([engine.recheck(worker, reset=reset) for worker in asked])
        overflowing.update(w for w, it in zip(asked, truths, strict=True) if not (it and it.well_formed))
    named = REASON.fullmatch(files.summary.reason)
    usable = len(set(workers).intersection(files.roster.honest) - overflowing)
    is_hopeless = usable < quorum(engine.spec.drawn) or files.manifest.edition < EDITION_0_6
    if named and int(named[1]) in overflowing and int(named[2]) == step and is_hopeless:
        return []
    found = f"{len(overflowing)} of its {len(workers)} inputs overflow"
    return [f"step {step}: {SUMMARY_FILE} is wrong about how the run diverged: {found}"]
