"""The faults of a pool. Kinds, lengths and calms come from the seed, and victims from a job's machines."""

import itertools
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from checks.promises.dealer import HARSH_LENGTH_S, Blow, Dealer, Kind, Ongoing
from checks.promises.machines import TURNCOAT, Machines
from checks.promises.pool.record import ORDERLY
from turncoat.ledger.client import Ledger

CALM_S, CALM_AFTER_ALL_S = (11.0, 14.0), 31.0  # longer than a return may take, so that each is judged
LONG_S = 25.0  # for spares, and for a machine that falls far behind
READY_TRIES = 4

View = Callable[[], dict[str, Any]]


class PoolDealer(Dealer):
    def __init__(self, machines: Machines, ledger: Ledger, record: Path, seed: int, view: View) -> None:
        """`ledger` and `view` are of the job that it aims at."""
        super().__init__(machines, ledger, record, seed)
        self._view, self._draw = view, random.Random(f"pool {seed}")
        self._swapped: dict[bool, int] = {}
        self._total: list[Kind] = [self._lose_everything, self._stop_everything]  # which need a longer calm

    def short_deck(self) -> list[Kind]:
        return [
            self._stop_everything,
            partial(self._power_loss, self._last),
            partial(self._pause, self._own),
            partial(self._partition, [self._own], one_way=False),
            partial(self._partition, [self._last], one_way=True),
            partial(self._power_loss, self._leading),
        ]

    def full_deck(self) -> list[Kind]:
        """Each disk is replaced twice: by an empty one, and then by the old one."""
        return [
            *self.short_deck()[2:],
            partial(self._pause, self._leading),
            partial(self._partition, [self._leading], one_way=True),
            partial(self._partition, [lambda: 0, lambda: 1], one_way=False),
            self._kill_leading_host,
            self._lose_for_long,
            *[partial(self._swap, True), partial(self._swap, False)] * 2,
            self._lose_everything,
        ]

    def deal(self, deck: list[Kind], goes_on: Callable[[], bool] = lambda: False) -> Iterator[int]:
        """The whole deck, and then more of it while that holds. Yields the count as each calm begins."""
        cards = (card for _ in itertools.count() for card in self._draw.sample(deck, len(deck)))
        for count, card in enumerate(cards, start=1):
            length_s, calm_s = self._draw.uniform(*HARSH_LENGTH_S), self._draw.uniform(*CALM_S)
            self._deal(card, LONG_S if card == self._lose_for_long else length_s)
            due = time.time() + (CALM_AFTER_ALL_S if card in self._total else calm_s)
            yield count
            time.sleep(max(0.0, due - time.time()))
            if count >= len(deck) and not goes_on():
                return

    def _own(self) -> int:
        machines: list[int] = self._view()["machines"]
        return machines[int(self._victims.random() * len(machines))]

    def _last(self) -> int:
        """A borrowed one, if it has any."""
        return int(self._view()["machines"][-1])

    @contextmanager
    def _stop_everything(self) -> Ongoing:
        self._machines.stop()
        yield ORDERLY, True, list(range(self._machines.count))
        for index in range(self._machines.count):
            self._machines.start(index)

    def _lose_for_long(self) -> AbstractContextManager[Blow]:
        return self._power_loss(self._other)

    def _swap(self, is_keeper: bool) -> AbstractContextManager[Blow]:
        """A keeper is only killed, unless all are ready."""
        keepers = self._machines.keepers
        pool = range(keepers) if is_keeper else range(keepers, self._machines.count)
        own = [machine for machine in self._view()["machines"] if machine in pool]
        index = self._swapped.setdefault(is_keeper, self._victims.choice(own or pool))
        is_safe = not is_keeper or keepers_are_ready(self._machines, READY_TRIES)
        return (self._replace_disk if is_safe else self._power_loss)(lambda: index)


def keepers_are_ready(machines: Machines, tries: int) -> bool:
    command = [*TURNCOAT, "keepers", str(machines.cluster_file)]
    return any(not subprocess.run(command, capture_output=True, check=False).returncode for _ in range(tries))
