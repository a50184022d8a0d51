"""Using a shared cluster from Python: one method for each request of docs/operating/http.md.

`Connection` finds a node that answers and sends a request again, so every method here is safe to repeat.
"""

import errno
import http.client
import secrets
import shutil
import tarfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path, PurePosixPath
from typing import TYPE_CHECKING, Any
from urllib.parse import quote, urlencode

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from turncoat.client.connection import PATIENCE_S, Connection
from turncoat.client.fetched import is_run_of, is_whole
from turncoat.process.clean_process import CleanProcess, Crashed, run_apart
from turncoat.queue.access import Researcher, TokenChange
from turncoat.queue.errors import BEING_STORED, BadRequest, NotFound, NotNow, RequestError, WrongState
from turncoat.queue.job import OUTCOMES, JobView, MachineView
from turncoat.queue.machine.authors_task import try_tasks
from turncoat.queue.machine.bundle_builder import seen_in_checks
from turncoat.queue.submission import CHECK_S, Trial, pack
from turncoat.results.files import BUNDLE, StepLine, read_steps
from turncoat.spec import PluginError, Spec, SpecError, spec_to_dict
from turncoat.spec.frozen.index import ADVICE
from turncoat.spec.sweep import expand, load_sweep
from turncoat.system.files import lock_folder, make_folder, names_in, sync, sync_tree
from turncoat.training.likeness import may_differ

if TYPE_CHECKING:
    from turncoat.report.live import Stretch

FOLLOW_WAIT_S = 1.0
ARCHIVE_SILENCE_S = 30.0
LISTING_S = 30.0
STORING_S = 600.0
READ_BYTES = 1 << 16
SCRATCH_SUFFIX = ".turncoat-fetch"


class Update(Struct, frozen=True):
    """A job's state, and the steps that were committed since the last update."""

    job: JobView
    steps: list[StepLine]


class Receipt(Struct, frozen=True):
    submission: str
    jobs: list[str]
    note: str = ""  # on the disk that a new sweep needs


class _Jobs(Struct):
    jobs: list[JobView]


class _Tokens(Struct):
    tokens: list[Researcher]
    revision: int

    def has(self, name: str) -> bool:
        return any(researcher.name == name for researcher in self.tokens)


class Client:
    """`cluster` is a cluster's folder, its cluster file, or addresses with commas between them.

    It and `token` default to TURNCOAT_CLUSTER and TURNCOAT_TOKEN. A call tries every node for
    `patience_s` before it raises `NotNow`.
    """

    def __init__(
        self, cluster: str | Path | None = None, token: str | None = None, patience_s: float = PATIENCE_S
    ) -> None:
        self._connection = Connection(cluster, token, patience_s)
        self.note = ""  # on the disk that its last submission needs, if that was a new sweep

    def submit(
        self,
        spec: str | Path | Spec | Mapping[str, Any],
        sets: Iterable[str] = (),
        key: str | None = None,
        machines: int | None = None,
    ) -> list[str]:
        """Queue a spec or a sweep, and return the ids of its jobs.

        Submitting again under the same `key` queues nothing and returns the same ids. Each job runs on
        so many `machines`, or else on as many as it can use well.
        """
        if isinstance(spec, str | Path):
            base, cells = Path(spec).parent, load_sweep(Path(spec), sets)
        else:
            base, cells = Path(), expand(spec_to_dict(spec) if isinstance(spec, Spec) else spec, Path(), sets)
        return self.submit_all([cell.spec for cell in cells], base, key, machines)

    def submit_all(
        self, specs: Sequence[Spec], base: Path = Path(), key: str | None = None, machines: int | None = None
    ) -> list[str]:
        """Queue several specs, whose files lie relative to `base`, as one submission."""
        path = f"/api/submissions/{quote(secrets.token_hex(16) if key in (None, '') else str(key), safe='')}"
        package, trials, seen = pack(specs, base, machines), list[Trial](), None
        if any(map(may_differ, specs)):
            # It may crash, as for want of memory that the nodes have. Their check decides.
            with suppress(Crashed, PluginError), CleanProcess() as process:
                trials = process.call(try_tasks, specs, base)
                seen = process.call(seen_in_checks, specs, base) if trials else None
            try:
                package = pack(specs, base, machines, seen, trials)
            except SpecError:  # too much to carry, but the nodes may have what `load` reads
                package, seen = pack(specs, base, machines, None, trials), None
        try:
            return self._put(path, package)
        except BadRequest as error:  # a node refuses whatever only a check here can answer
            if seen or ADVICE not in str(error):
                raise
        seen = run_apart(seen_in_checks, specs, base)
        return self._put(path, pack(specs, base, machines, seen, trials))

    def _put(self, path: str, package: bytes) -> list[str]:
        receipt = self._connection.ask("PUT", path, Receipt, package, CHECK_S)
        self.note = receipt.note
        return receipt.jobs

    def queue(
        self, owner: str | None = None, submission: str | None = None, ended: int | None = None
    ) -> list[JobView]:
        """Every job, oldest first. `ended` keeps only that many of the ended ones."""
        filters = {"owner": owner, "submission": submission, "ended": ended}
        query = urlencode({name: value for name, value in filters.items() if value is not None})
        return self._connection.ask("GET", f"/api/jobs?{query}", _Jobs, work_s=LISTING_S).jobs

    def job(self, job_id: str) -> JobView:
        return self._connection.ask("GET", _path_of(job_id), JobView)

    def siblings(self, job_id: str) -> list[JobView]:
        """The jobs of the same submission. Its first id stands for them even when that job is deleted."""
        return self.queue(submission=str(job_id)) or self.queue(submission=self.job(job_id).submission)

    def write_planned(self, job_id: str, out: str | Path) -> None:
        """List the submission's jobs that are not in out/ID, beside other submissions', for a report."""
        from turncoat.bundle.planned import (
            PLANNED_FILE,
            Planned,
            PlannedRuns,
            read_planned,
            write_planned,
        )  # slow

        def as_it_is_now(run: Planned) -> Planned:
            if run.state in OUTCOMES or not run.folder.isdecimal() or run.folder in own:
                return run
            with suppress(NotFound):
                job = self.job(run.folder)
                return replace(run, state=job.state, reason=job.reason if job.over else "")
            return replace(run, state="deleted")

        own = {job.id: job.submission for job in self.siblings(job_id)}
        path = f"/api/submissions/{min(own.values())}/planned"
        planned = self._connection.ask("GET", path, PlannedRuns, work_s=ARCHIVE_SILENCE_S).runs
        earlier = read_planned(file) if (file := Path(out, PLANNED_FILE)).exists() else []
        by_folder = {run.folder: run for run in [*map(as_it_is_now, earlier), *planned]}
        if lacking := [run for run in by_folder.values() if not Path(out, run.folder, BUNDLE).exists()]:
            Path(out).mkdir(parents=True, exist_ok=True)
            write_planned(Path(out), lacking)
        else:
            file.unlink(missing_ok=True)

    def follow(self, job_id: str, after: int = 0) -> Iterator[Update]:
        """Each committed step after `after`, once and in order, and each change of state, to the end."""
        shown = None
        while True:
            path = f"{_path_of(job_id)}/steps?after={after}&wait={FOLLOW_WAIT_S if shown else 0}"
            update = self._connection.ask("GET", path, Update, work_s=FOLLOW_WAIT_S)
            if update.steps or shown != (update.job.state, update.job.reason):
                yield update
            shown = (update.job.state, update.job.reason)
            after += len(update.steps)
            if update.job.over and after >= update.job.step:
                return

    def curves(self, job_id: str, after: int = 0) -> "Stretch":
        """The figures of up to 1,000 measured steps after `after`."""
        from turncoat.report.live import Stretch

        return self._connection.ask("GET", f"{_path_of(job_id)}/curves?after={after}", Stretch)

    def wait(self, job_id: str) -> JobView:
        """Return once the job has ended."""
        while not (job := self.job(job_id)).over:
            time.sleep(FOLLOW_WAIT_S / 2)
        return job

    def cancel(self, job_id: str) -> JobView:
        return self._connection.ask("POST", f"{_path_of(job_id)}/cancel", JobView)

    def cancel_all(self, job_id: str) -> list[JobView]:
        """Cancel the submission's jobs that have not ended, and return them, the last first."""
        before = self.siblings(job_id)
        if not (live := {job.id for job in before if not job.over}):
            return []
        path = f"/api/submissions/{before[0].submission}/cancel"
        after = self._connection.ask("POST", path, _Jobs, work_s=LISTING_S).jobs
        return [job for job in reversed(after) if job.id in live and job.state == "cancelled"]

    def delete(self, job_id: str) -> None:
        """Delete an ended job and all that it stored. One that was just cancelled is waited for."""
        is_cancelled, deadline = self.job(job_id).state == "cancelled", time.monotonic() + STORING_S
        with suppress(NotFound):  # an earlier try went through, and its answer was lost
            while True:
                try:
                    self._connection.ask("DELETE", _path_of(job_id), dict)
                    return
                except WrongState:
                    if not is_cancelled or time.monotonic() > deadline:
                        raise
                time.sleep(FOLLOW_WAIT_S / 2)

    def delete_all(self, job_id: str) -> Iterator[str]:
        """Delete the submission's jobs, if all have ended. This one goes last, for a repeat to find."""
        jobs = self.siblings(job_id)
        for job in jobs:
            if not job.over:
                raise WrongState(f"job {job.id} has not ended, so none was deleted. Cancel it first.")
        for job in sorted(jobs, key=lambda job: job.id == str(job_id)):
            with suppress(NotFound):  # by somebody else, meanwhile
                self.delete(job.id)
            yield job.id

    def fetch(self, job_id: str, out: str | Path, watch: Callable[[int], None] = lambda _: None) -> Path:
        """Write the job's run, up to its latest committed step, to a new or empty folder.

        After each file, `watch` is told how many bytes have come.
        """
        out = Path(out).absolute()
        if out.exists() and not (out.is_dir() and set(names_in(out)) <= {SCRATCH_SUFFIX}):
            raise BadRequest(f"{out} exists already. Name a new or empty folder.")
        self.job(job_id)
        self._connection.prefer_any_keeper()
        with _scratch_for(out) as scratch:
            draft = scratch / "run"
            self._receive(job_id, draft, watch)
            sync_tree(draft)  # the job may be deleted as soon as this returns
            if out.exists():  # it may be a mount point, or somebody's current folder
                for entry in draft.iterdir():
                    entry.rename(out / entry.name)
            else:
                draft.rename(out)
            sync(scratch.parent)
        return out

    def is_fetched(self, job: JobView, folder: Path) -> bool:
        """Whether the folder holds all of this ended job's run."""
        if not (is_run_of(job, folder) and is_whole(job, folder)):
            return False
        if not (lines := read_steps(folder)):
            return True
        theirs = self._connection.ask(
            "GET", f"{_path_of(job.id)}/steps?after={lines[-1].step - 1}", Update
        ).steps
        return [line.record_hash for line in theirs] == [lines[-1].record_hash]

    def _receive(self, job_id: str, folder: Path, watch: Callable[[int], None]) -> None:
        """A job that was just cancelled has its last steps scored first."""
        path, deadline = f"{_path_of(job_id)}/archive", time.monotonic() + STORING_S
        while True:
            try:
                read = partial(_extract, folder=folder, watch=watch)
                return self._connection.send("GET", path, read, None, ARCHIVE_SILENCE_S)
            except NotNow as error:
                if BEING_STORED not in str(error) or time.monotonic() > deadline:
                    raise

    def machines(self) -> list[MachineView]:
        return self._connection.machines()

    def remove_machine(self, machine: int, watch: Callable[[list[str]], None] = lambda _: None) -> None:
        """Returns once no job needs it. Until then `watch` is told each change of those that do."""
        path, shown = f"/api/machines/{machine:d}/removal", None
        jobs = self._connection.ask("PUT", path, dict[str, list[str]])["jobs"]
        while jobs:
            if jobs != shown:
                watch(shown := jobs)
            time.sleep(FOLLOW_WAIT_S)
            jobs = self._connection.ask("GET", path, dict[str, list[str]])["jobs"]

    def restore_machine(self, machine: int) -> None:
        self._connection.ask("DELETE", f"/api/machines/{machine:d}/removal", dict)

    def tokens(self) -> list[Researcher]:
        return self._tokens().tokens

    def add_token(self, name: str, admin: bool = False) -> str:
        """A researcher's token, which replaces any that they had."""
        deadline, work_s = time.monotonic() + self._connection.patience_s, 0.0
        while True:
            body, began = (
                msgspec.json.encode(TokenChange(name, admin, self._tokens().revision)),
                time.monotonic(),
            )
            with suppress(WrongState):  # another change came first, or an earlier try whose answer was lost
                return self._connection.ask("POST", "/api/tokens", dict[str, str], body, work_s)["token"]
            if began > deadline:
                raise NotNow(
                    f"the tokens keep changing, or the answers are lost. Make {name!r} a token again"
                )
            work_s = max(work_s, time.monotonic() - began)  # that answer may only have been slow

    def revoke_token(self, name: str) -> None:
        if not (seen := self._tokens()).has(name):
            raise NotFound(f"{name!r} has no token")
        while seen.has(name):
            body = msgspec.json.encode(TokenChange(name, revision=seen.revision))
            with suppress(WrongState):
                self._connection.ask("POST", "/api/tokens/revoke", dict, body)
                return
            seen = self._tokens()

    def _tokens(self) -> _Tokens:
        return self._connection.ask("GET", "/api/tokens", _Tokens)


def _path_of(job_id: str) -> str:
    return f"/api/jobs/{quote(str(job_id), safe='')}"


@contextmanager
def _scratch_for(out: Path) -> Iterator[Path]:
    """Within a folder that exists, or else beside it. What a killed fetch left there, the next one takes."""
    scratch = out / SCRATCH_SUFFIX if out.exists() else out.with_name(f".{out.name}{SCRATCH_SUFFIX}")
    make_folder(scratch)
    with lock_folder(scratch):
        try:
            yield scratch
        finally:
            shutil.rmtree(scratch, ignore_errors=True)


def _extract(answer: http.client.HTTPResponse, folder: Path, watch: Callable[[int], None]) -> None:
    """A stream that breaks off is the node's failure and is tried again. A local disk's failure is not."""
    shutil.rmtree(folder, ignore_errors=True)
    try:
        with tarfile.open(fileobj=answer, mode="r|", bufsize=READ_BYTES) as archive:
            for member in archive:
                name = PurePosixPath(member.name)
                contents = archive.extractfile(member) if member.isfile() else None
                if contents is None or name.is_absolute() or ".." in name.parts:
                    raise RequestError(f"the archive holds {member.name!r}, which is not a file of a run")
                (folder / name).parent.mkdir(parents=True, exist_ok=True)
                with (folder / name).open("wb") as file:
                    shutil.copyfileobj(contents, file, READ_BYTES)
                watch(member.offset_data + member.size)
        answer.read()  # raises unless the node ended the stream itself
    except tarfile.TarError as error:
        raise ConnectionError(f"the archive broke off: {error}") from error
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EACCES):
            raise RequestError(f"cannot write {folder}: {error.strerror}") from error
        raise
