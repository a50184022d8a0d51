"""Giving a run more steps. Its manifest starts the chain and cannot change, so a file beside it says so."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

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
from turncoat.system.files import salvage_lines, sync, write_atomically
from turncoat.training.state import make_optimizer

EARLIER_SUMMARY_FILE = "summary-before-extension.json"  # until the extension has finished


def check_extension(out: Path, stored: Spec) -> None:
    """Refuse, unless the run would become just what it would have been with more steps from the start."""
    advice = f"Branch off it with --from {out}@STEP."
    if make_optimizer(stored).follows_length:
        planned = f"its rates were planned for {stored.steps:,} steps, as it has no optimizer.decay_steps"
        advice = f"Branch off it with --from {out}@STEP, and set that key."
        raise SpecError("steps", f"the run in {out} cannot be extended: {planned}. {advice}")
    with suppress(FileNotFoundError, FormatError):
        summary = read_summary(out)
        if summary.state in ("diverged", "failed"):
            raise SpecError("steps", f"the run in {out} has {summary.state} and cannot be extended. {advice}")


def extend(out: Path, steps: int) -> None:
    """In this order, a crash never leaves a run that calls itself finished before its last step."""
    write_status(out, "starting", len(salvage_lines(out / STEPS_FILE, StepLine)))
    sync(out / STATUS_FILE)
    with suppress(FileNotFoundError):
        (out / SUMMARY_FILE).rename(out / EARLIER_SUMMARY_FILE)
    sync(out)
    _write_ends(out, [*planned_ends(out / BUNDLE), steps])


@contextmanager
def undone_if_fruitless(out: Path) -> Iterator[None]:
    """For the work on a run. An extension that fails before its first step leaves it finished."""
    try:
        yield
    except (SpecError, PluginError, CannotReproduce):
        _settle(out, is_refused=True)
        raise
    _settle(out, is_refused=False)


def _settle(out: Path, is_refused: bool) -> None:
    if not (kept := out / EARLIER_SUMMARY_FILE).exists():
        return
    summary = read_summary(out) if (out / SUMMARY_FILE).exists() else None
    if summary and summary.state == "finished":
        return kept.unlink()
    if not (summary.state == "failed" if summary else is_refused):
        return
    with suppress(msgspec.DecodeError):
        earlier, ends = msgspec.json.decode(kept.read_bytes(), type=Summary), planned_ends(out / BUNDLE)[:-1]
        head = max(FolderHistory(out).head()[0], summary.steps if summary else 0)
        has_voided = bool(summary and summary.void_convictions)
        if earlier.state == "finished" and ends[-1:] == [head] == [earlier.steps] and not has_voided:
            write_status(out, "starting", head)  # as in `extend`, backwards
            (out / SUMMARY_FILE).unlink(missing_ok=True)
            sync(out)
            _write_ends(out, ends)
            kept.rename(out / SUMMARY_FILE)
            sync(out)
            write_status(out, "finished", head)
            log_event(out, Event(kind="state", step=head, state="finished", text="its extension was undone"))


def _write_ends(out: Path, ends: list[int]) -> None:
    if ends[1:]:
        write_atomically(out / BUNDLE / EXTENSIONS_FILE, msgspec.json.encode(ends[1:]) + b"\n")
    else:
        (out / BUNDLE / EXTENSIONS_FILE).unlink()
        sync(out / BUNDLE)
