"""Faults of disks and links, and an operator's acts. They need machines with disks of their own."""

import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from checks.promises.dealer import Blow, Kind, Ongoing
from checks.promises.machines import Machines, address
from checks.promises.pool.desk import Desk
from checks.promises.pool.faults import CALM_S, READY_TRIES, PoolDealer, View, keepers_are_ready
from checks.promises.pool.record import ADMIN, ORDERLY
from turncoat.ledger.client import Ledger

LOST_PERCENT = (5, 15, 30, 50)
REFILL_S, FLAP_S = 0.3, (0.3, 2.0)
LEAVING_S, RESTORED_S = 10.0, 3.0  # for a removed node to exit, and to hear that it is restored

Choice = Callable[[], Sequence[int]]


@contextmanager
def _repeatedly(work: Callable[[], None], every_s: Callable[[], float]) -> Iterator[None]:
    def repeat() -> None:
        while not stop.wait(every_s()):
            work()

    stop, thread = threading.Event(), threading.Thread(target=repeat)
    work()
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


class RoughDealer(PoolDealer):
    def __init__(self, machines: Machines, ledger: Ledger, desk: Desk, seed: int, view: View) -> None:
        super().__init__(machines, ledger, desk.record, seed, view)
        self._desk = desk

    def join(self) -> None:
        self._deal(self._join, 0.0)
        time.sleep(CALM_S[0])

    def rough_deck(self) -> list[Kind]:
        def one() -> list[int]:
            return [self._own()]

        def minority() -> list[int]:
            return self._victims.sample(range(self._machines.keepers), self._machines.keepers // 2)

        def everyone() -> range:
            return range(self._machines.count)

        of_all: list[Kind] = [
            partial(self._cut_power, everyone),
            partial(self._fill, everyone),
            self._restore_backup,
        ]
        self._total += of_all
        return [
            *of_all,
            partial(self._cut_power, minority),
            partial(self._fill, one),
            self._hang,
            self._fail_disk,
            self._corrupt,
            self._lose_packets,
            self._lose_large_packets,
            self._flap,
            self._remove,
        ]

    def _blow(self, victims: Sequence[int], text: str) -> Blow:
        keepers = self._machines.keepers
        return (
            f"machines {sorted(victims)} {text}",
            2 * sum(k < keepers for k in victims) > keepers,
            [*victims],
        )

    def _switch_off(self, victims: Sequence[int]) -> None:
        """The workers' logs are not synced, so they are copied first."""
        self._machines.halt(victims)
        self._desk.mirror_all()
        for index in victims:
            self._machines.images[index].shut()
        self._reboot(victims)

    def _reboot(self, victims: Sequence[int]) -> None:
        self._machines.kill(victims)
        with self._desk.mirroring:  # or an open log keeps a disk busy
            for image in (self._machines.images[index] for index in victims):
                if not image.close():
                    raise RuntimeError(f"{image.mnt} is busy")
                image.mount()

    @contextmanager
    def _cut_power(self, choose: Choice) -> Ongoing:
        self._switch_off(victims := choose())
        yield self._blow(victims, "lose power")
        for index in victims:
            self._machines.start(index)

    @contextmanager
    def _fill(self, choose: Choice) -> Ongoing:
        victims = choose()

        def fill() -> None:
            for index in victims:
                self._machines.images[index].fill()

        with _repeatedly(fill, lambda: REFILL_S):
            yield self._blow(victims, "have a full disk")
        for index in victims:
            self._machines.images[index].unfill()

    @contextmanager
    def _hang(self) -> Ongoing:
        self._machines.images[index := self._own()].freeze()
        yield self._blow([index], "have a hung disk")
        self._machines.images[index].thaw()

    @contextmanager
    def _fail_disk(self) -> Ongoing:
        """The node runs on over it."""
        self._desk.mirror_all()
        self._machines.images[index := self._own()].shut()
        yield self._blow([index], "have a dead disk")
        self._reboot([index])
        self._machines.start(index)

    def _corrupt(self) -> AbstractContextManager[Blow]:
        """A keeper's only if all are ready."""
        return self._damage(
            self._keeper() if keepers_are_ready(self._machines, READY_TRIES) else self._other()
        )

    @contextmanager
    def _damage(self, index: int) -> Ongoing:
        self._switch_off([index])
        self._machines.images[index].damage(random.Random(self._victims.random()))
        yield self._blow([index], "restart on a corrupt disk")
        self._machines.start(index)

    @contextmanager
    def _drop(self, condition: str, text: str) -> Ongoing:
        """The router is asked how many it dropped, since a rule that matches none tests nothing."""
        index = self._own()
        rules = [f"ip {end} {address(index)} {condition} counter drop;" for end in ("saddr", "daddr")]
        table = f"table ip lossy {{ chain c {{ type filter hook forward priority 0; {' '.join(rules)} }}; }}"
        subprocess.run(["nft", table], check=True)
        yield self._blow([index], text)
        counters = subprocess.check_output(["nft", "list table ip lossy"], text=True)
        subprocess.run(["nft", "delete table ip lossy"], check=True)
        if counters.count("packets 0 ") == len(rules):
            raise RuntimeError(f"no packet was dropped: {counters}")

    def _lose_packets(self) -> AbstractContextManager[Blow]:
        percent = self._victims.choice(LOST_PERCENT)
        return self._drop(f"numgen random mod 100 < {percent}", f"lose {percent}% of their packets")

    def _lose_large_packets(self) -> AbstractContextManager[Blow]:
        return self._drop("meta length > 1400", "lose their large packets")

    @contextmanager
    def _flap(self) -> Ongoing:
        index, draw, is_cut = self._own(), random.Random(self._victims.random()), False
        pairs = [pair for k in range(self._machines.count) if k != index for pair in ((index, k), (k, index))]

        def toggle() -> None:
            nonlocal is_cut
            self._machines.route(pairs, dropped=(is_cut := not is_cut))

        with _repeatedly(toggle, lambda: draw.uniform(*FLAP_S)):
            yield self._blow([index], "have a flapping link")
        if is_cut:
            toggle()

    @contextmanager
    def _join(self) -> Ongoing:
        self._machines.start(index := self._machines.count - 1)
        yield self._blow([index], "join")
        self._desk.attend(index)

    @contextmanager
    def _remove(self) -> Ongoing:
        plain = [index for index in self._view()["machines"] if index >= self._machines.keepers]
        path = f"/api/machines/{(index := plain[0] if plain else self._other())}/removal"
        self._operate("PUT", path)
        yield self._blow([index], "are removed, and restored")
        self._desk.wait(lambda: self._machines.has_exited(index), LEAVING_S)
        self._operate("DELETE", path)
        time.sleep(RESTORED_S)
        if self._machines.has_exited(index):
            self._machines.unplug(index)
            self._machines.start(index)

    def _operate(self, method: str, path: str) -> None:
        if (request := self._desk.insist(ADMIN, method, path)).status != 200:
            raise RuntimeError(f"{request}: {request.status} {request.body}")

    @contextmanager
    def _restore_backup(self) -> Ongoing:
        """As docs/operating/keepers.md has it."""
        machines, backup = self._machines, self._machines.folder / "backup.tar"
        machines.stop()
        self._desk.mirror_all()
        with self._desk.mirroring:
            for index in range(machines.count):
                disk = machines.disk(index)
                if is_keeper := index < machines.keepers:
                    subprocess.run(["tar", "-cSf", backup, "-C", disk, "."], check=True)
                shutil.rmtree(disk)
                disk.mkdir()
                if is_keeper:
                    subprocess.run(["tar", "-xf", backup, "-C", disk], check=True)
                subprocess.run(["sync", "-f", disk], check=True)
        backup.unlink()
        yield f"{ORDERLY}, and restored from a backup", True, list(range(machines.count))
        for index in range(machines.count):
            machines.start(index)
