"""The tracker's own process. It follows runs until its socket is shut, and then sends the rest.

It reads an `Order` from that socket, and writes a byte there whenever the tracker has taken some steps.
"""

import os
import select
import socket
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from blake3 import blake3

from turncoat.queue.errors import NotFound, NotNow, WrongState
from turncoat.report.live import LiveRun, Stretch
from turncoat.report.runs import UNFINISHED, WITH_RESULT
from turncoat.results.files import METRICS_FILE, SUMMARY_FILE
from turncoat.tracking.order import Order
from turncoat.tracking.trackers import TRACKERS, Tracker

PAUSE_S = 1.0
DELETED = "deleted"

Source = Callable[[int], Stretch | None]  # what follows a step, or None if there is no news


class Feed:
    """One run's way to its tracker, which is open only while the run may go on."""

    def __init__(self, source: Source, order: Order) -> None:
        self._source, self._order = source, order
        self._tracker: Tracker | None = None
        self._sent, self.state = 0, UNFINISHED

    @property
    def awaits_steps(self) -> bool:
        return self._tracker is not None and self.state == UNFINISHED

    def go_on(self) -> bool:
        """Whether there was anything to send."""
        try:
            stretch = self._source(self._sent)
        except NotFound:  # the other jobs go on
            stretch, self.state = None, DELETED
            self.close()
        if stretch is None:
            return False
        if stretch.points and self._tracker is None:
            identity = blake3(msgspec.json.encode([stretch.name, stretch.began])).hexdigest(12)
            self._tracker = TRACKERS[self._order.tracker](identity, stretch, Path(self._order.root))
            self._sent = self._tracker.has_steps
            return True
        if stretch.points and self._tracker:
            self._tracker.send(stretch)
            self._sent = stretch.points[-1].step
        self.state = stretch.state
        if self.state in WITH_RESULT:
            self.close()
        return bool(stretch.points)

    def close(self) -> None:
        if self._tracker:
            self._tracker.close(has_finished=self.state == "finished")
        self._tracker = None


class InFolder:
    """Reads a run only if its files have changed, since a sweep has up to a thousand."""

    def __init__(self, folder: Path) -> None:
        self._run, self._files = LiveRun(folder), [folder / METRICS_FILE, folder / SUMMARY_FILE]
        self._exhausted: list[tuple[int, int]] = []

    def __call__(self, after: int) -> Stretch | None:
        try:
            stamps = [(it.st_size, it.st_mtime_ns) for it in map(Path.stat, filter(Path.exists, self._files))]
        except FileNotFoundError:  # a summary goes when its run is resumed
            return None
        if stamps == self._exhausted:
            return None
        if not (stretch := self._run.after(after)).points:
            self._exhausted = stamps
        return stretch


def _of_jobs(order: Order) -> list[Source]:
    from turncoat.client.client import Client

    def read(client: Client, job_id: str, after: int) -> Stretch | None:
        with suppress(WrongState, NotNow):  # it has not started, or the cluster is away
            return client.curves(job_id, after)
        return None

    client = Client(order.cluster, order.token)
    return [partial(read, client, job_id) for job_id in order.jobs]


def serve(line: socket.socket) -> None:
    order = msgspec.json.decode(line.makefile("rb").readline(), type=Order)
    sources = _of_jobs(order) if order.jobs else [InFolder(Path(folder)) for folder in order.folders]
    feeds, is_shut = [Feed(source, order) for source in sources], False
    while True:
        has_sent = False
        for feed in feeds:
            if not (order.jobs and feed.state != UNFINISHED) and feed.go_on():
                has_sent = True
                with suppress(BlockingIOError):
                    line.send(b".", socket.MSG_DONTWAIT)
        # A job's last steps are measured a little after it has ended.
        if is_shut and not has_sent and not (order.jobs and any(feed.awaits_steps for feed in feeds)):
            break
        if not is_shut:
            is_shut = bool(select.select([line], [], [], PAUSE_S)[0])
        elif not has_sent:
            time.sleep(PAUSE_S)
    for feed in feeds:
        feed.close()


if __name__ == "__main__":
    given = socket.socket(fileno=os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)  # which a tracker's own processes inherit
    try:
        serve(given)
    except Exception as error:  # whatever a tracker's library raises
        sys.exit(f"The tracker has failed, and gets no more steps: {type(error).__name__}: {error}")
