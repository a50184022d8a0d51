"""One step's inputs, and labs that share its slices as hosts would."""

import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tests.decoding import decode_input
from turncoat.defenses import LocalPieces
from turncoat.defenses.pieces import add_in_order
from turncoat.kernels.codec import encode_input
from turncoat.lab.adversary import make_lab
from turncoat.spec import PluginError, spec_from_dict
from turncoat.spec.layout import Layout

WORKERS = 20
SIZE = 2500  # the last slice is partly padding
FORK = multiprocessing.get_context("fork")


def make_spec(*attacks, folder=Path(), **tables):
    return spec_from_dict({"workers": WORKERS, "steps": 50, "attack": list(attacks), **tables}, folder)


class ThreadLink:
    def __init__(self, host, barrier, partials):
        self.host, self.barrier, self.partials = host, barrier, partials

    def agree(self, measure, choose):
        self.partials[self.host] = list(measure())
        self.barrier.wait()
        total = add_in_order(part for parts in self.partials for part in parts)
        self.barrier.wait()
        return choose(total)


class QueueLink:
    def __init__(self, rank, queues):
        self.rank, self.queues = rank, queues

    def all_gather(self, array):
        for queue in self.queues[self.rank]:
            queue.put(array)
        return [row[self.rank].get(timeout=60) for row in self.queues]

    def agree(self, measure, choose):
        return choose(add_in_order(each for part in self.all_gather(list(measure())) for each in part))


class Scene:
    """The last five workers attack, unless the table says otherwise."""

    def __init__(self, attack, encoding="float32", folder=Path(), **tables):
        self.spec = make_spec(
            {"ids": list(range(15, 20)), **attack}, folder=folder, exchange={"encoding": encoding}, **tables
        )
        self.folder = folder
        self.lab = make_lab(self.spec, folder)
        self.layout = layout = Layout(WORKERS, SIZE, encoding)
        random = np.random.default_rng(1)
        centre = random.normal(size=SIZE)
        vectors = centre + random.normal(size=(WORKERS, SIZE)) * random.uniform(0.7, 1.5, (WORKERS, 1))
        self.inputs = np.empty((WORKERS, layout.input_bytes), np.uint8)
        for vector, out in zip(vectors, self.inputs, strict=True):
            encode_input(layout, vector, out, bytes(32))
        self.rows = np.array([decode_input(layout, one)[:SIZE] for one in self.inputs], np.float64)
        self.honest = self.rows[sorted(self.lab.roster.honest)]
        self.mean = self.honest.mean(0)
        self.start = np.zeros((WORKERS, layout.width), np.float32)
        self.start.reshape(-1)[:SIZE] = 0.8 * centre

    def pieces(self, slices=range(WORKERS), link=None):
        part, everyone = slice(slices.start, slices.stop), np.arange(WORKERS)
        values = self.layout.pieces(self.inputs).swapaxes(0, 1)[part]
        scales = self.layout.scales(self.inputs).T[part]
        return LocalPieces(self.layout, slices, values, scales, everyone, everyone, link)

    def on_hosts(self, borders, work):
        """`work(lab, pieces, start)` on hosts that hold the slices between `borders`, all at once."""
        hosts = len(borders) - 1
        barrier, partials = threading.Barrier(hosts, timeout=60), [None] * hosts

        def run(host):
            first, end = borders[host : host + 2]
            pieces = self.pieces(range(first, end), ThreadLink(host, barrier, partials))
            return work(make_lab(self.spec, self.folder), pieces, self.start[first:end])

        with ThreadPoolExecutor(hosts) as pool:
            return list(pool.map(run, range(hosts)))

    def on_forked_hosts(self, borders, work):
        """As `on_hosts`, for plug-ins, of which a process runs one at a time. An error comes as its text."""
        ranks = range(len(borders) - 1)
        queues, results = [[FORK.Queue() for _ in ranks] for _ in ranks], [FORK.Queue() for _ in ranks]

        def host(rank):
            first, end = borders[rank : rank + 2]
            pieces = self.pieces(range(first, end), QueueLink(rank, queues))
            try:
                results[rank].put(work(self.lab, pieces, self.start[first:end]))
            except PluginError as error:
                results[rank].put(str(error))

        processes = [FORK.Process(target=host, args=[rank], daemon=True) for rank in ranks]
        for process in processes:
            process.start()
        try:
            return [result.get(timeout=90) for result in results]
        finally:
            for process in processes:
                process.kill()
                process.join()

    def craft(self, step=1, index=0):
        return self.lab.craft(step, self.pieces(), self.start)[index].reshape(-1)[:SIZE].astype(np.float64)
