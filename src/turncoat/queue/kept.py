"""The jobs and tokens that etcd keeps, and reading them a page at a time.

    queue/kept/jobs/ID, queue/kept/grants/HASH
    queue/pages/P       written with every change of a job on page P, or under `grants` of a token
    queue/now/change    written with every change
    queue/now/last      the newest job's id

No read is larger than a few pages, and after the first only the pages that changed are read. A copy is
handed out once a read finds no page newer than it was taken, so it is what etcd held at that revision.
"""

import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import TypeVar

import msgspec
from msgspec import Struct

from turncoat.ledger import etcd
from turncoat.ledger.etcd import Condition, Entry, Etcd, Found, Operation
from turncoat.protocol.manifest import FormatError
from turncoat.queue.access import Grant, hash_of_text
from turncoat.queue.job import FORMAT, Job, place_in_line

T = TypeVar("T")

JOBS, GRANTS, PAGES = "queue/kept/jobs/", "queue/kept/grants/", "queue/pages/"
LAST, CHANGE = "queue/now/last", "queue/now/change"
HEALTH = "queue/now/health/"
GRANTS_PAGE = f"{PAGES}grants"
PAGE_JOBS = 64
PAGES_AT_ONCE = 4


@dataclass(frozen=True)
class Kept:
    """Never changed, so what was decided on it can be written under the conditions that it gives."""

    revision: int = 0
    last_id: int = 0
    jobs: dict[str, Job] = field(default_factory=dict)
    grants: dict[str, Grant] = field(default_factory=dict)  # by researcher
    revisions: dict[str, int] = field(default_factory=dict)  # of each key

    @cached_property
    def live(self) -> list[Job]:
        """In the order in which each researcher's own jobs run."""
        return sorted((job for job in self.jobs.values() if job.live), key=place_in_line)

    @cached_property
    def waiting(self) -> list[Job]:
        return [job for job in self.live if job.waiting]

    @cached_property
    def started(self) -> list[Job]:
        return [job for job in self.jobs.values() if job.started and job.live]

    @cached_property
    def with_outputs_due(self) -> list[Job]:
        return [job for job in self.jobs.values() if job.outputs_due]

    def unchanged(self, key: str) -> Condition:
        return etcd.revision_is(key, self.revisions.get(key, 0))

    @property
    def grants_revision(self) -> int:
        """It rises whenever a token is made or revoked."""
        return self.revisions.get(GRANTS_PAGE, 0)


class KeptReader:
    """Any thread may use it. A read that fails goes on where it was."""

    def __init__(self, store: Etcd) -> None:
        self._etcd = store
        self._lock = threading.Lock()
        self.kept = Kept()
        self._seen = 0  # the revision up to which `_stale` is complete
        self._stale: set[str] = set()
        self._pages: dict[str, list[Entry]] = {}  # read since the last copy
        self._marks: dict[str, int] = {}

    def catch_up(self, revision: int) -> None:
        """Raises `Unavailable`."""
        with self._lock:
            while self.kept.revision < revision:
                self._read_some()

    def _read_some(self) -> None:
        reads = {page: _reads_of(page) for page in sorted(self._stale)[:PAGES_AT_ONCE]}
        each_read = (read for page in reads.values() for read in page)
        result = self._etcd.read(etcd.get(LAST), etcd.get_prefix(PAGES, self._seen + 1), *each_read)
        if result.revision < self._seen:  # from a member that was paused
            return
        lasts, marks, *founds = result.found
        last_id = int(lasts.entries[0].value) if lasts.entries else 0
        if not self._seen:
            self._stale = {GRANTS_PAGE, *(_page_of(JOBS + str(k)) for k in range(0, last_id + 1, PAGE_JOBS))}
        self._stale.update(entry.key for entry in marks.entries)
        self._marks.update((entry.key, entry.mod_revision) for entry in (*marks.entries, *lasts.entries))
        self._seen = result.revision
        for page, its_reads in reads.items():
            self._pages[page], founds = _entries(founds[: len(its_reads)]), founds[len(its_reads) :]
            self._stale.remove(page)
        if not self._stale:
            self.kept = self._with_pages(last_id)
            self._pages, self._marks = {}, {}

    def _with_pages(self, last_id: int) -> Kept:
        old = self.kept
        jobs, grants, revisions = dict(old.jobs), old.grants, old.revisions | self._marks
        for page, entries in self._pages.items():
            if page == GRANTS_PAGE:
                keys = [grant_key(name) for name in grants]
                grants = {grant.researcher.name: grant for grant in (decode(each, Grant) for each in entries)}
            else:
                keys = _keys_of(page)
                for entry in entries:
                    if revisions.get(entry.key) != entry.mod_revision:
                        jobs[entry.key.removeprefix(JOBS)] = decode(entry, Job)
            found = {entry.key: entry.mod_revision for entry in entries}
            for key in keys:
                if key not in found:
                    revisions.pop(key, None)
                    jobs.pop(key.removeprefix(JOBS), None)
            revisions.update(found)
        return Kept(self._seen, last_id, jobs, grants, revisions)


def grant_key(name: str) -> str:
    return GRANTS + hash_of_text(name)


def writes_of(values: dict[str, Job | Grant | None]) -> list[Operation]:
    """The only way to write jobs and tokens, by key. None deletes one."""
    writes = [etcd.put(key, encode(value)) if value else etcd.delete(key) for key, value in values.items()]
    return writes + [etcd.put(mark, b"") for mark in (*sorted(set(map(_page_of, values))), CHANGE)]


def _page_of(key: str) -> str:
    return GRANTS_PAGE if key.startswith(GRANTS) else f"{PAGES}{int(key.removeprefix(JOBS)) // PAGE_JOBS}"


def _keys_of(page: str) -> list[str]:
    first = int(page.removeprefix(PAGES)) * PAGE_JOBS
    return [f"{JOBS}{job_id}" for job_id in range(first, first + PAGE_JOBS)]


def _reads_of(page: str) -> list[Operation]:
    """Ids sort as text, so a page's jobs are no range of keys."""
    return [etcd.get_prefix(GRANTS)] if page == GRANTS_PAGE else [etcd.get(key) for key in _keys_of(page)]


def _entries(founds: Iterable[Found]) -> list[Entry]:
    return [entry for found in founds for entry in found.entries]


class _Versioned(Struct):
    format: int


def encode(value: Struct) -> bytes:
    return msgspec.msgpack.encode(value)


def decode(entry: Entry, kind: type[T], newest: int = FORMAT) -> T:
    stored = msgspec.msgpack.decode(entry.value, type=_Versioned).format
    if not FORMAT <= stored <= newest:
        raise FormatError(f"{entry.key} has format {stored}, and this release reads format {newest}")
    return msgspec.msgpack.decode(entry.value, type=kind)
