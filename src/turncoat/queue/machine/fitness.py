"""Whether this machine can do its work. That it still writes to etcd does not show it.

etcd takes a write through any one member and needs no local disk. A host and a scheduler need their disk,
and direct links to a majority of keepers. So the node tries both, and reports what it finds. A link may
drop only large packets, so each try sends some of those both ways. Work that fails counts too.
"""

import errno
import math
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import GetReport
from turncoat.queue.files.peers import ANSWER_S, TRANSFER_S, Peers, Silent
from turncoat.system.disk import FULL, UNREADABLE, add_block, sync_block
from turncoat.system.failures import errno_of
from turncoat.system.stopwatch import Stopwatch

PROBE_FILE = "probe"
TRIES = 3  # in a row that must fail
HUNG_S = 4.0  # for one small write
FILLING = bytes(12_000)  # more than a jumbo frame holds
SELDOM_S = 5.0  # between the tries of a machine that is no keeper and has no cause, as there may be many
STUCK_S = 60.0  # for so long a keeper whose files did not get through leaves the office to others
OWN_LIMITS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # which say nothing of the disk


class Fitness:
    def __init__(self, cluster: Cluster, index: int, folder: Path) -> None:
        self._cluster, self._index, self._folder = cluster, index, folder
        self._peers = Peers(cluster, index)
        self._writing: Stopwatch | None = None
        self._is_hung = self._lacks_files = False
        self._disk_error = self._temporary_problem = ""
        self._disk_failures = self._keeper_failures = self._node_failures = 0
        self._tried_at = self._stuck_at = self._healed_at = -math.inf
        self.is_full = False

    @property
    def _keeper(self) -> bool:
        return self._cluster.machines[self._index].keeper

    @property
    def disk_problem(self) -> str:
        """A full disk is none: it answers at once, and jobs must be deleted from it."""
        if self._is_hung:
            return f"the disk of machine {self._index} does not answer"
        if self._disk_failures >= TRIES:
            return f"machine {self._index} cannot write to its disk ({self._disk_error})"
        return ""

    @property
    def lacks_keepers(self) -> bool:
        return self._keeper_failures >= TRIES

    @property
    def host_problem(self) -> str:
        if problem := self.disk_problem:
            return problem
        if self.lacks_keepers:
            return f"machine {self._index} reaches too few keepers"
        if self._lacks_files and self._node_failures >= TRIES:
            return f"machine {self._index} reaches too few keepers' nodes to get a job's files"
        return ""

    @property
    def problem(self) -> str:
        """What would keep it from being the scheduler. A transfer may time out after its link has healed."""
        is_stuck = self._stuck_at > max(time.monotonic() - STUCK_S, self._healed_at + TRANSFER_S)
        is_alone = self._node_failures >= TRIES or is_stuck
        return self.host_problem or (
            f"machine {self._index} reaches too few keepers' nodes" if is_alone else self._temporary_problem
        )

    def try_disk(self) -> None:
        self._writing = Stopwatch()
        try:
            sync_block(self._folder / PROBE_FILE)
            add_block(self._folder)
            self._disk_failures, self.is_full = 0, False
        except OSError as error:
            if error.errno not in OWN_LIMITS:
                self.is_full, self._disk_error = error.errno in FULL, str(error.strerror)
                self._disk_failures = 0 if self.is_full else self._disk_failures + 1
        finally:
            self._writing = None

    def try_temporary_folder(self) -> None:
        """Jobs with plug-ins are prepared and scored there, and it may lie on a disk of its own."""
        problem = ""
        try:
            add_block(Path(tempfile.gettempdir()))
        except OSError as error:
            if (number := errno_of(error)) in (*FULL, *UNREADABLE):
                problem = f"machine {self._index} cannot write temporary files ({os.strerror(number)})"
        self._temporary_problem = "" if self.is_full else problem  # a full disk is told and ranked as such

    def time_disk(self) -> None:
        """Call it every `TICK_S`, on a thread that never touches the disk."""
        self._is_hung = (writing := self._writing) is not None and writing.read() > HUNG_S

    def try_links(
        self, has_stalled_job: bool, stuck_at: float = -math.inf, lacks_files: bool = False
    ) -> None:
        """`stuck_at` is as in `JobFiles`. Once it `lacks_files` of a job, a host needs keepers' nodes too."""
        majority, now, self._stuck_at = self._cluster.majority, time.monotonic(), stuck_at
        if self._keeper or has_stalled_job or self._keeper_failures or now - self._tried_at >= SELDOM_S:
            self._tried_at = now
            self._keeper_failures = 0 if self._count_keepers() >= majority else self._keeper_failures + 1
        if self._keeper or lacks_files or self._lacks_files:
            with ThreadPoolExecutor(len(self._cluster.keepers)) as pool:
                reached = self._keeper + sum(pool.map(self._answers, self._peers.keepers()))
            if reached >= majority and self._node_failures >= TRIES:
                self._healed_at = time.monotonic()
            self._node_failures = 0 if reached >= majority else self._node_failures + 1
            self._lacks_files = (lacks_files or self._lacks_files) and reached < majority

    def _count_keepers(self) -> int:
        keepers = self._cluster.keepers
        with ThreadPoolExecutor(len(keepers)) as pool:
            return sum(pool.map(self._reaches, keepers))

    def _reaches(self, keeper: int) -> bool:
        with suppress(Unavailable), closing(Keepers(self._cluster)) as keepers:
            keepers.call(keeper, GetReport(), FILLING, patience_s=ANSWER_S)
            return True
        return False

    def _answers(self, keeper: int) -> bool:
        with suppress(Silent, OSError), self._peers.ask(keeper, "POST", "echo", data=FILLING) as answer:
            answer.read()
            return True
        return False
