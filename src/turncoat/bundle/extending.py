"""Giving a run more steps. Its manifest starts the chain and cannot change, so a file beside it says so."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from turncoat.bundle.fallback import FALLBACK, complete_falling_back, drop_fallback, fall_back, keep_fallback
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import CannotReproduce
from turncoat.protocol.manifest import EXTENSIONS_FILE, FormatError, planned_ends
from turncoat.results.events import Event, log_event
from turncoat.results.files import (
    BUNDLE,
    STATUS_FILE,
    STEPS_FILE,
    SUMMARY_FILE,
    StepLine,
    Summary,
    read_summary,
    write_status,
)
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.system.files import remove_folder, salvage_lines, sync, write_atomically
from turncoat.training.state import make_optimizer


def check_extension(out: Path, stored: Spec) -> None:
    """Refuse, unless the run would become just what it would have been with more steps from the start."""
    advice = f"Branch off it with --from {out}@STEP."
    if make_optimizer(stored).follows_length:
        planned = f"its rates were planned for {stored.steps:,} steps, as it has no optimizer.decay_steps"
        advice = f"Branch off it with --from {out}@STEP, and set that key."
        raise SpecError("steps", f"the run in {out} cannot be extended: {planned}. {advice}")
    if (summary := _summary_in(out)) and summary.state in ("diverged", "failed"):
        raise SpecError("steps", f"the run in {out} has {summary.state} and cannot be extended. {advice}")


def extend(out: Path, steps: int) -> None:
    """In this order, a crash never leaves a run that calls itself finished before its last step."""
    write_status(out, "starting", len(salvage_lines(out / STEPS_FILE, StepLine)))
    sync(out / STATUS_FILE)
    (out / SUMMARY_FILE).unlink(missing_ok=True)
    sync(out)
    ends = [*planned_ends(out / BUNDLE)[1:], steps]
    write_atomically(out / BUNDLE / EXTENSIONS_FILE, msgspec.json.encode(ends) + b"\n")


def prepare_to_extend(out: Path) -> None:
    """An extension that was stopped keeps the fallback that it has."""
    if (summary := _summary_in(out)) and summary.state == "finished":
        keep_fallback(out)


@contextmanager
def undone_if_it_fails(out: Path) -> Iterator[None]:
    """For all work on a run. An extension that fails leaves it finished, as it was before."""
    complete_falling_back(out)
    try:
        yield
    except (SpecError, PluginError, CannotReproduce):
        _settle(out, is_refused=True)
        raise
    _settle(out, is_refused=False)


def _settle(out: Path, is_refused: bool) -> None:
    if not (earlier := _summary_in(out / FALLBACK)):
        return
    summary = _summary_in(out)
    if summary and summary.state == "finished":
        return drop_fallback(out)
    # Code that has proved nondeterministic puts the earlier result in doubt too.
    if not (summary.state == "failed" and not summary.void_convictions if summary else is_refused):
        return
    head = max(FolderHistory(out).head()[0], summary.steps if summary else 0)
    if not summary and head > earlier.steps:  # only its resume was refused
        return
    failed, text = fall_back(out), "its extension was undone"
    if head > earlier.steps:
        text = f"its extension failed after step {head:,}, and is now the run in {failed.name}"
        print(f"{out} is finished at step {earlier.steps:,} again: {text}.", file=sys.stderr)
    else:
        remove_folder(failed)
    log_event(out, Event(kind="state", step=earlier.steps, state="finished", text=text))


def _summary_in(out: Path) -> Summary | None:
    with suppress(FileNotFoundError, FormatError):
        return read_summary(out)
    return None
