"""Adds this host's phases to its machine's totals in etcd, on a thread that no step waits for."""

import contextlib
import threading

from turncoat.exchange.threads import start_thread
from turncoat.host.health.phases import Phases
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.phase_totals import EVERY_S, StoredTotals, Totals

LAST_WRITE_S = 1.0


class PhaseSharing:
    def __init__(self, phases: Phases, stored: StoredTotals, machine: int) -> None:
        self._phases, self._stored, self._machine = phases, stored, machine
        self._ending, self._ended = threading.Event(), threading.Event()
        start_thread("phases", self._share)

    def end(self, waits: bool) -> None:
        self._ending.set()
        self._ended.wait(LAST_WRITE_S * waits)

    def _share(self) -> None:
        earlier, written, is_last = None, Totals(), False
        while not is_last:
            is_last = self._ending.wait(EVERY_S)
            with contextlib.suppress(Unavailable):
                if (own := self._phases.totals) != written:
                    earlier = earlier or self._stored.read(self._machine)  # of the hosts before this one
                    self._stored.write(self._machine, earlier + own)
                    written = own
        self._ended.set()
