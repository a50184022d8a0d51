"""What a folder holds of a job's run. A job may be deleted on the strength of this."""

from contextlib import suppress
from pathlib import Path

from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.queue.errors import FETCHED_EARLY, LACK_FILE
from turncoat.queue.job import JobView
from turncoat.results.files import BUNDLE, read_steps, read_written_status
from turncoat.system.files import names_in


def is_run_of(job: JobView, folder: Path) -> bool:
    with suppress(OSError, FormatError):
        return job.run == read_manifest(folder / BUNDLE)[0].run
    return False


def has_only_outputs(folder: Path) -> bool:
    """As for a job that never started."""
    return names_in(folder) == [Path(LACK_FILE).parent.name]


def lack_in(folder: Path) -> str:
    """What the job's outputs lacked when it was fetched."""
    with suppress(FileNotFoundError):
        return (folder / LACK_FILE).read_text().strip()
    return ""


def is_whole(job: JobView, folder: Path) -> bool:
    """Whether a copy of an ended job has its ending, its bundle and all its stored steps."""
    from turncoat.verify.stored_files import StoredFiles  # slow

    with suppress(OSError, FormatError, LookupError):
        stored, status = StoredFiles(folder), read_written_status(folder)
        if summary := stored.summary:
            has_ended = job.state not in ("finished", "diverged") or summary.state == job.state
            has_ended &= len(read_steps(folder)) >= summary.steps
            has_ended &= job.state != "finished" or len(stored.metrics) >= summary.steps
        else:  # as of a job that could not be scored
            has_ended = job.state in ("failed", "cancelled") and job.accuracy is None and not job.measure
            has_ended &= status is not None and not status.reason.startswith(FETCHED_EARLY)
        has_ended &= job.reason.endswith(lack_in(folder))  # or more outputs have arrived since
        return has_ended and not stored.storage_problems() and stored.head >= job.step
    return False
