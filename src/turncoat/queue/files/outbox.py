"""Takes what jobs' plug-ins write on this machine to a majority of keepers.

A *stay* is one stretch of a host's or a scorer's work here. It has a folder, `ROLE/RUN/STAY`, and its job
names it as due before any plug-in runs. Once its processes have gone, their `scratch/` moves in, and the
folder's name gets `.over`. One change of the job then names the new pack, and that the stay is no longer due.

So nothing goes missing unnoticed. A stay that is due and has no folder was on a disk that is lost. Plug-ins
sync nothing, so one that an earlier node neither handed over nor synced may lack its last writes.
A machine that returns after the job has closed still hands over what it has.

Release 0.8.0 named no stays. So a job that it started has an *earlier* one due from every machine, which has
no folder, and is settled once the machine has nothing of that job outside a stay.
"""

import os
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.queue.errors import NotNow
from turncoat.queue.failures import Failures
from turncoat.queue.files import outputs
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import Job, Loss, id_of
from turncoat.queue.table import QueueTable
from turncoat.results.files import BUNDLE
from turncoat.spec.frozen.index import FOLDER, Frozen
from turncoat.system.files import make_folder, names_in, sync, sync_tree
from turncoat.system.scratch import FORKS, remove_tree, written_in

HOST, SCORER = "host", "scorer"
OVER = ".over"
NAMED_FILE, SYNCED_FILE = "named", "synced"  # in a stay: once its job has named it, and once it is durable
CUT_FILE = "cut"  # likewise, before what is beyond the limit goes
JOBS_AT_ONCE = 4
RETRY_S = 1.0
POLL_S = 0.05


def with_earlier_stays(cluster: Cluster, job: Job) -> Job | None:
    """None unless release 0.8.0 has started it, and it lacks them."""
    if job.counts_stays or not (job.has_outputs and job.started and job.live):
        return None
    due = {_earlier(HOST, machine): machine for machine in (*cluster.members, *job.machines, *job.leaving)}
    due |= {_earlier(SCORER, keeper): keeper for keeper in cluster.keepers}
    return replace(job, outputs_due=job.outputs_due | due, counts_stays=True)


def _earlier(role: str, machine: int) -> str:
    return f"{role}-earlier-{machine}"


class Outbox:
    """For the hosts or the scorers of one machine. `scratches` gives the places where a run's may write."""

    def __init__(
        self,
        table: QueueTable,
        job_files: JobFiles,
        machine: int,
        role: str,
        scratches: Callable[[str], list[Path]],
        is_at_work: Callable[[str], bool],
    ) -> None:
        self._table, self._job_files, self._machine, self._role = table, job_files, machine, role
        self._scratches, self._is_at_work, self._earlier = scratches, is_at_work, _earlier(role, machine)
        self._pool = ThreadPoolExecutor(JOBS_AT_ONCE, thread_name_prefix="outputs")
        self._chores: dict[str, Future[None]] = {}  # by run
        self._locks: dict[str, threading.RLock] = {}  # likewise, for beginning and ending its stays
        self._begun: dict[str, int] = {}  # by stay of this node: its folder, held open to know it again
        self._failures = Failures()

    def begin(self, job: Job) -> None:
        """Before each start of a process, because the disk may have been wiped. Raises OSError."""
        if not job.has_outputs:
            return
        with self._lock_of(job.run):
            if (stay := self._current(job.run)) and not self._is_whole(stay):
                self._end(job, stay)
            if not (stay := self._current(job.run)):
                make_folder(stay := self._folder / job.run / f"{self._role}-{secrets.token_hex(4)}")
                self._begun[stay.name] = os.open(stay, os.O_RDONLY)
            if not self._make_due(job, stay):
                self._end(job, stay)
                raise OSError("its job takes no more outputs")

    def needs_scratch(self, job: Job) -> bool:
        """Whether the run's own folder must stay for now."""
        if not job.has_outputs or job.phase == "deleting":
            return False
        return bool(self._current(job.run) or (self._takes_stays(job) and self._written(job.run)))

    def tick(self) -> None:
        self._chores = {run: chore for run, chore in self._chores.items() if not chore.done()}
        kept = self._table.kept
        runs = {job.run for job in kept.with_outputs_due if self._due(job)}.union(names_in(self._folder))
        runs |= {job.run for job in kept.started if job.has_outputs and self._written(job.run)}
        for run in runs - self._chores.keys():
            self._chores[run] = self._pool.submit(self._try, run)

    def close(self, deadline: float) -> None:
        """As the node stops and its processes end. It syncs what it cannot hand over by then."""
        if not self._begun:
            return
        while any(map(self._is_at_work, names_in(self._folder))) and time.monotonic() < deadline:
            time.sleep(POLL_S)
        wait(self._chores.values(), deadline - time.monotonic())
        self.tick()
        wait(self._chores.values(), deadline - time.monotonic())
        for stay in self._folder.glob("*/*"):
            with suppress(OSError):
                if self._is_whole(stay) and not self._is_at_work(stay.parent.name):
                    for folder in (*self._written(stay.parent.name), stay):
                        sync_tree(folder)
                    (stay / SYNCED_FILE).touch()
                    sync(stay)

    @property
    def _folder(self) -> Path:
        return self._job_files.folder / outputs.OUTPUTS / self._role

    def _lock_of(self, run: str) -> threading.RLock:
        return self._locks.setdefault(run, threading.RLock())

    def _current(self, run: str) -> Path | None:
        names = (name for name in names_in(self._folder / run) if not name.endswith(OVER))
        return next((self._folder / run / name for name in names), None)

    def _due(self, job: Job) -> list[str]:
        due = job.outputs_due.items()
        return [stay for stay, machine in due if machine == self._machine and stay.startswith(self._role)]

    def _takes_stays(self, job: Job) -> bool:
        return job.live or self._earlier in job.outputs_due

    def _written(self, run: str) -> list[Path]:
        return list(filter(_is_folder, self._scratches(run)))

    def _is_whole(self, stay: Path) -> bool:
        """A synced one counts only once it is over, since no process may write for it again."""
        with suppress(KeyError, OSError):
            return os.path.samestat(os.fstat(self._begun[stay.stem]), stay.stat())
        return stay.suffix == OVER and (stay / SYNCED_FILE).exists()

    def _make_due(self, job: Job, stay: Path) -> bool:
        """Only once, since an old disk may bring back a stay that has been handed over."""

        def change(now: Job) -> Job | None:
            if stay.name in now.outputs_due or not self._takes_stays(now) or (stay / NAMED_FILE).exists():
                return None
            return replace(now, outputs_due=now.outputs_due | {stay.name: self._machine})

        try:
            self._table.amend(job.id, change)
        except Unavailable as error:
            raise OSError(str(error)) from error
        (stay / NAMED_FILE).touch()
        return (now := self._table.jobs.get(job.id)) is not None and stay.name in now.outputs_due

    def _end(self, job: Job, stay: Path) -> None:
        self._make_due(job, stay)
        for scratch in self._written(job.run):
            scratch.rename(stay / secrets.token_hex(4))
        stay.rename(stay.with_suffix(OVER))

    def _try(self, run: str) -> None:
        with self._failures.noted(f"handing over the outputs of job {id_of(run)}"):
            return self._settle(run)
        time.sleep(RETRY_S)

    def _settle(self, run: str) -> None:
        folder = self._folder / run
        with self._lock_of(run):
            jobs, last_id = self._table.jobs_and_last_id()
            if (job := jobs.get(id_of(run))) is None or job.phase == "deleting" or job.run != run:
                if int(id_of(run)) <= last_id:
                    self._remove([*folder.glob("*"), folder])
                return
            if self.needs_scratch(job) and not self._is_at_work(run):
                if not self._current(run):  # as after an upgrade from 0.8.0
                    self.begin(job)
                for stay in filter(None, [self._current(run)]):
                    self._end(job, stay)
            job, stays = self._table.jobs.get(job.id, job), {each.stem: each for each in folder.glob("*")}
            due, current = self._due(job), self._current(run)
            if self._written(run) and not (current and current.name in due):
                due = [name for name in due if name != self._earlier]
        over = [stay for stay in stays.values() if stay.suffix == OVER]
        if names := [name for name in due if name not in stays or stays[name] in over]:
            self._hand_over(job, {name: stays.get(name) for name in names})
        self._remove(over)
        with self._lock_of(run), suppress(OSError):
            folder.rmdir()

    def _hand_over(self, job: Job, stays: dict[str, Path | None]) -> None:
        here = sorted(filter(None, stays.values()), key=lambda stay: stay.stat().st_mtime_ns)
        for forks in [each for stay in here for each in stay.glob(f"*/*/{FORKS}")]:  # which only take room
            remove_tree(forks)
        files = list(self._files_of(job, here))
        if beyond := outputs.beyond_limit(job, self._machine, files):  # they may have filled the disk
            (here[0] / CUT_FILE).touch()
            sync(here[0])
            for file in beyond:
                with suppress(PermissionError):
                    Path(file).unlink()
        pack = outputs.pack(self._job_files, job, self._machine, [it for it in files if it[1] not in beyond])
        losses: dict[Loss, bool] = {
            "wiped": not all(it and it.exists() for name, it in stays.items() if name != self._earlier),
            "cut": any((stay / CUT_FILE).exists() for stay in here),
            "crashed": any(stay.exists() and not self._is_whole(stay) for stay in here),
        }
        pack.losses.update(loss for loss, has_happened in losses.items() if has_happened)

        def change(now: Job) -> Job | None:
            if now.phase == "deleting" or stays.keys().isdisjoint(now.outputs_due):
                return None
            if not (pack.follows(now) and stays.keys() <= now.outputs_due.keys()):
                raise NotNow("others of this machine were stored meanwhile")
            due = {name: machine for name, machine in now.outputs_due.items() if name not in stays}
            new = pack.added_to(replace(now, outputs_due=due))
            reason = now.reason.removesuffix(outputs.lack_of(now)).removesuffix("; ")
            return new if now.live else replace(new, reason=outputs.with_lack(reason, new))

        self._table.amend(job.id, change, partial(self._job_files.share, pack.blobs) if pack.blobs else None)
        self._forget(*stays.keys() - {stay.stem for stay in here})

    def _files_of(self, job: Job, stays: list[Path]) -> Iterator[tuple[str, str]]:
        processes = [each for stay in stays for each in sorted(stay.glob("*/*")) if _is_folder(each)]
        if processes and (frozen := self._index_of(job)):
            for process in processes:
                for name, file in frozen.outputs_among(written_in(process)):
                    yield f"/{process.name}/{name}", file

    def _index_of(self, job: Job) -> Frozen | None:
        """Not from the job's folder, for which a full disk may have no room."""
        for path, blob in self._job_files.bundle_of(job).items() if job.bundle else ():
            if path == f"{BUNDLE}/{FOLDER}/{blob}.json":
                return msgspec.json.decode(self._job_files.read(blob), type=Frozen)
        return None

    def _remove(self, folders: list[Path]) -> None:
        for folder in folders:
            remove_tree(folder)
            self._forget(folder.stem)

    def _forget(self, *stays: str) -> None:
        for stay in self._begun.keys() & stays:
            os.close(self._begun.pop(stay))


def _is_folder(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()
