"""The files of jobs on one node, and how they get there.

Before etcd names a blob, a majority of keepers has synced it. Any node then gets it from others by
its hash, so one with an empty disk needs nothing but the cluster file. Keepers hold every job's blobs,
and restore what they lack. Other nodes hold only what they use. A large job's files spread down a
tree of its machines, or its start would take as long as the keepers need to send them to every one.

`live/RUN` is the folder of a job that has not closed. The scheduler's scorer appends to the logs there,
and on other nodes they are made from the saved segments (see `job_logs`). `ended/RUN` holds links to a
closed job's blobs. Whoever is about to use a folder has its files hashed first.
"""

import http
import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from turncoat.ledger.cluster import Cluster
from turncoat.protocol import manifest
from turncoat.queue.errors import NotNow
from turncoat.queue.files import job_logs
from turncoat.queue.files.blobs import Blobs, WrongBlob, has_name
from turncoat.queue.files.download import Download
from turncoat.queue.files.peers import Peers, Silent, Stuck, size_of
from turncoat.queue.job import Job
from turncoat.results.files import BUNDLE
from turncoat.system.disk import FULL
from turncoat.system.scratch import remove_tree

PACKAGE_FILE = "submission.json"
MANIFEST_FILE = f"{BUNDLE}/{manifest.FILE_NAME}"
SENDERS = 48  # a keeper that is away ties one up for each call, until that times out
FILES_AT_ONCE = 4  # to each keeper
SLOWEST_HASH_BYTES_PER_S = 20e6
SHOWN_BYTES = 4 << 20  # a larger file of a bundle is data or a model, which no page reads
PLAIN_SOURCES = 4  # nodes that are no keepers, and are asked too for a live job's files
UPSTREAM_S = 10.0  # to wait for each machine above this one, before the keepers are asked after all
UPSTREAM_POLL_S = 0.2

log = logging.getLogger(__name__)


def keeps_package(job: Job) -> bool:
    """Of a job without a bundle, whose spec is nowhere else. Up to 0.3.3 it went when the job ended."""
    return job.live or job.defaults_of_0_4


class JobFiles:
    def __init__(self, cluster: Cluster, index: int, folder: Path) -> None:
        self.blobs = Blobs(folder)
        self.folder = folder
        self._cluster, self._index = cluster, index
        self._peers = Peers(cluster, index)
        self._senders = ThreadPoolExecutor(SENDERS, thread_name_prefix="share")
        self._locks: dict[str, threading.RLock] = {}  # by run
        self._bundles: dict[str, dict[str, str]] = {}  # by run: the blob of each path, the manifest last
        self._copied_at: dict[str, float] = {}
        self._being_read: list[Path] = []
        self.scoring: set[str] = set()  # runs whose logs are written here
        self.misled: set[str] = set()  # runs whose last scorer here may have read damaged files
        self.stuck_at = -math.inf  # when files last failed to reach a majority of keepers that answered
        for path in (path for name in job_logs.LOGS for path in folder.glob(f"live/*/{name}")):
            with suppress(OSError):
                job_logs.cut_zeros(path)

    @property
    def _keeper(self) -> bool:
        return self._index in self._cluster.all_keepers

    def share(self, blobs: Collection[str | bytes]) -> None:
        """Return once a majority of keepers has these blobs. The others go on receiving them.

        That holds only until a keeper next collects, so call it through the `QueueTable` that names them.
        One that is given by its contents needs no room on this disk.
        """
        files: dict[str, Path | bytes] = {it: self.blobs.path(it) for it in blobs if isinstance(it, str)}
        if not all(map(self.blobs.keep, files)):
            raise NotNow("a file of the job was lost before it could be stored")
        is_counted = True
        for data in (each for each in blobs if isinstance(each, bytes)):
            name = blake3(data).hexdigest()
            is_counted &= (is_here := self._adopt_if_room(data))
            files[name] = self.blobs.path(name) if is_here else data
        keepers = self._cluster.keeper_set.keepers
        sends = [self._senders.submit(self._send, keeper, files) for keeper in self._peers.ordered(keepers)]
        lacking, problems = len(keepers) // 2 + 1 - (is_counted and self._index in keepers), []
        if not is_counted:
            problems.append(Silent(f"machine {self._index} has a full disk"))
        for send in as_completed(sends) if lacking else ():
            try:
                send.result()
                lacking -= 1
            except Silent as error:
                problems.append(error)
            if not lacking:
                return
        if lacking:
            if sum(isinstance(problem, Stuck) for problem in problems) >= lacking:
                self.stuck_at = time.monotonic()
            raise NotNow(f"too few keepers can store the job's files ({'; '.join(map(str, problems))})")

    def need(self, name: str, plain: Sequence[int] = ()) -> Path:
        """A blob's path, after getting it from other nodes if it is not here or is damaged."""
        self._get([name], plain)
        return self.blobs.path(name)

    def read(self, name: str) -> bytes:
        """A blob's contents, from here or from a keeper. It needs no room on this disk."""
        if self.blobs.keep(name) and blake3(data := self.blobs.path(name).read_bytes()).hexdigest() == name:
            return data
        for keeper in self._peers.holders():
            with suppress(Silent), self._peers.ask(keeper, "GET", f"blobs/{name}") as answer:
                if blake3(data := answer.read()).hexdigest() == name:
                    return data
        raise NotNow(f"no keeper has a file of the job just now ({name})")

    def live_folder(self, run: str) -> Path:
        return self.folder / "live" / run

    def folder_of(self, job: Job) -> Path:
        return self.live_folder(job.run) if job.live else self.folder / "ended" / job.run

    def names_of(self, job: Job) -> set[str] | None:
        """Every blob that a job needs. None while its manifest has not been read here."""
        if job.bundle is None:
            return {*job.results.values(), *([job.package] if keeps_package(job) else [])}
        if (bundle := self._bundles.get(job.run)) is None:
            return None
        return {*bundle.values(), *job.results.values(), *(segment.name for segment in job.logs)}

    def bundle_of(self, job: Job) -> dict[str, str]:
        """The blob of each path of a job's bundle, the manifest last."""
        assert job.bundle is not None
        if (bundle := self._bundles.get(job.run)) is None:
            self._salvage({MANIFEST_FILE: job.bundle}, self.folder_of(job))
            data = self.need(job.bundle, self._plain(job)).read_bytes()
            listed = msgspec.json.decode(data, type=manifest.Manifest).files
            bundle = {f"{BUNDLE}/{path}": digest.hex() for path, digest in listed.items()}
            bundle = self._bundles[job.run] = bundle | {MANIFEST_FILE: job.bundle}
        return bundle

    def holds(self, job: Job) -> bool:
        """Whether the folder of a job that has a bundle was completed. A wiped disk makes it false again."""
        return job.bundle is not None and self.blobs.is_linked(
            job.bundle, self.folder_of(job) / MANIFEST_FILE
        )

    def complete(self, job: Job) -> Path:
        """A job's folder, of which every linked file has just been found sound or been replaced."""
        return self._complete(job, lambda path: True)

    def complete_for_pages(self, job: Job) -> Path:
        """The same, without hashing the bundle's large files."""
        bundle = self.folder_of(job) / BUNDLE
        return self._complete(
            job, lambda path: bundle not in path.parents or path.stat().st_size < SHOWN_BYTES
        )

    def restore(self, job: Job) -> None:
        """Get what is missing or known to be damaged. A keeper's saved logs and outputs count too."""
        self._complete(job, lambda path: False)
        if self._keeper:
            saved = [*(each.name for each in job.logs), *job.results.values()]
            self._get([name for name in saved if not self.blobs.has(name)], ())

    def copy_logs(self, job: Job, sources: Iterable[int] = (), fresh_s: float = 0.0) -> None:
        """Give a live job's logs their saved lines, and the furthest tails that the sources have."""
        with self.lock_of(job.run):
            if (
                job.run not in self.scoring
                and time.monotonic() - self._copied_at.get(job.run, -fresh_s) >= fresh_s
            ):
                self._copy_logs(job, sources)

    def begin_scoring(self, job: Job) -> Path:
        """Before each start of a scorer, because the disk may have been wiped under the last one."""
        with self.lock_of(job.run):
            folder = self.complete(job)
            if job.run in self.misled:
                self._copy_logs(job, ())
                job_logs.write_tails(folder, job_logs.last_of(job.logs), [b""] * len(job_logs.LOGS))
                self.misled.discard(job.run)
            else:
                self._copy_logs(job, self._cluster.keepers)
        return folder

    @contextmanager
    def reading(self, job: Job) -> Iterator[None]:
        """Its folder stays meanwhile, unless the job is deleted."""
        self._being_read.append(folder := self.folder_of(job))
        try:
            yield
        finally:
            self._being_read.remove(folder)

    def drop(self, folder: Path, is_deleted: bool) -> None:
        """Remove one of a run's folders, unless a scorer or a reader works there."""
        with self.lock_of(run := folder.name):
            if run not in self.scoring and (is_deleted or folder not in [*self._being_read]):
                remove_tree(folder)
                self._copied_at.pop(run, None)
                if is_deleted:
                    self._bundles.pop(run, None)

    def lock_of(self, run: str) -> threading.RLock:
        return self._locks.setdefault(run, threading.RLock())

    def _plain(self, job: Job) -> list[int]:
        return self._peers.plain(PLAIN_SOURCES) if job.live else []

    def _complete(self, job: Job, is_hashed: Callable[[Path], bool]) -> Path:
        """Link all of a job's blobs into its folder, the manifest last."""
        folder, blobs, began = self.folder_of(job), self.blobs, time.monotonic()
        soft = job.live and job.plugins  # its scorer may write whatever lies in the folder itself
        with self.lock_of(job.run):
            if job.bundle is None:
                files = {PACKAGE_FILE: job.package} if keeps_package(job) else {}
            else:
                files = ({} if job.live else job.results) | self.bundle_of(job)
            wrong = {
                path: name
                for path, name in files.items()
                if not blobs.is_linked(name, folder / path, soft)
                or (is_hashed(folder / path) and not blobs.has_sound(name))
            }
            if not wrong:
                return folder
            self._salvage(wrong, folder)
            if job.live and (upstream := self._peers.upstream(job.machines)):
                self._get_from_above(wrong.values(), upstream)
            self._get(wrong.values(), self._plain(job))
            for path, name in wrong.items():
                blobs.link(name, folder / path, soft)
            if job.bundle and job.live:
                (folder / PACKAGE_FILE).unlink(missing_ok=True)
                log.info("run %s: getting its files took %.1f s", job.run, time.monotonic() - began)
        return folder

    def _salvage(self, files: Mapping[str, str], folder: Path) -> None:
        """A folder may hold what the blobs lack, as after a restore that kept no hard links."""
        for path, name in files.items():
            if has_name(folder / path, name):
                self.blobs.adopt(folder / path, name)

    def _get(self, names: Collection[str], plain: Sequence[int]) -> None:
        """From all at once, and then from one keeper at a time, since a damaged copy spoils the whole."""
        lacking, keepers, problems = self._lacking(names), self._peers.holders(), []
        for sources in [self._peers.ordered([*plain, *keepers]), *([keeper] for keeper in keepers)]:
            if not lacking:
                return
            problems += self._download(lacking, sources)
            lacking = self._lacking(lacking)
        if lacking:
            why = "; ".join(dict.fromkeys(problems)) or lacking[0]
            raise NotNow(f"no keeper has a file of the job just now ({why})")

    def _get_from_above(self, names: Collection[str], upstream: Sequence[int]) -> None:
        """If the machine above is still getting them itself. Otherwise the job is past its start."""
        lacking, has_waited = self._lacking(names), False
        deadline = time.monotonic() + UPSTREAM_S * len(upstream)
        with suppress(Silent):
            for name in lacking:
                while not self._is_held_by(upstream[0], name):
                    if time.monotonic() > deadline:
                        return
                    has_waited = True
                    time.sleep(UPSTREAM_POLL_S)
            if has_waited:
                self._download(lacking, upstream[:1])

    def _lacking(self, names: Iterable[str]) -> list[str]:
        return [name for name in dict.fromkeys(names) if not self.blobs.keep(name)]

    def _is_held_by(self, machine: int, name: str) -> bool:
        with self._peers.ask(machine, "HEAD", f"blobs/{name}") as answer:
            return answer.status == http.HTTPStatus.OK

    def _download(self, names: Collection[str], sources: Sequence[int]) -> list[str]:
        """Adopt what arrives sound, and return the problems."""
        with self.blobs.scratch() as scratch:
            download = Download(self._peers, sources, names, scratch)
            for file in download.run():
                try:
                    self.blobs.adopt(file, file.name)
                except WrongBlob as error:
                    download.problems.append(str(error))
        return download.problems

    def _adopt_if_room(self, data: bytes) -> bool:
        try:
            with self.blobs.scratch() as scratch:
                (scratch / "blob").write_bytes(data)
                self.blobs.adopt(scratch / "blob")
        except OSError as error:
            if error.errno not in FULL:
                raise
            return False
        return True

    def _send(self, keeper: int, files: Mapping[str, Path | bytes]) -> None:
        def send(name: str) -> None:
            hash_s = size_of(file := files[name]) / SLOWEST_HASH_BYTES_PER_S
            with self._peers.ask(keeper, "POST", f"blobs/{name}/keep", work_s=hash_s) as answer:
                if answer.status == http.HTTPStatus.OK:
                    return
            with self._peers.ask(keeper, "PUT", f"blobs/{name}", file, work_s=hash_s) as answer:
                if answer.status != http.HTTPStatus.OK:
                    raise Silent(f"machine {keeper} answered {answer.status}")

        with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
            list(pool.map(send, files))

    def _copy_logs(self, job: Job, sources: Iterable[int]) -> None:
        """Tails go together, by their steps: those of a scorer that was cut off from the run are behind."""
        folder, last = self.live_folder(job.run), job_logs.last_of(job.logs)
        job_logs.restore(folder, job.logs, self.need)
        query = f"ends={','.join(map(str, last.ends))}&seam={job_logs.seam_of(folder, last.ends)}"
        found = [own := job_logs.read_tails(folder, last.ends)]
        for source in self._peers.ordered(sources):
            if not self._peers.shunned(source):
                with suppress(Silent), self._peers.ask(source, "GET", f"logs/{job.run}?{query}") as answer:
                    if answer.status == http.HTTPStatus.OK:
                        found.append(msgspec.msgpack.decode(answer.read(), type=list[bytes]))
                self._copied_at[job.run] = time.monotonic()
        if (best := max(found, key=lambda tails: [*map(len, tails)])) is not own:
            job_logs.write_tails(folder, last, best)
