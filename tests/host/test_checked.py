"""A fault in one host's sums or distances is found by all hosts, in the exchange in which it happens."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from tests.defenses.made import all_of
from tests.host.test_stripes import MEMBERS, WORKERS, Hosts, new_input
from turncoat.defenses import Pieces, combine
from turncoat.defenses.defense import defense_for
from turncoat.defenses.rounding import Rounding
from turncoat.defenses.rules.centered_clip import CenteredClip
from turncoat.exchange.balance import Miscomputed
from turncoat.exchange.group import Group
from turncoat.exchange.sums import SpreadPieces, Sums
from turncoat.kernels.combine import Block
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.kernels.sums import Adding, Rows
from turncoat.protocol.messages import Attempt, Ticket
from turncoat.spec.layout import Layout
from turncoat.spec.schema import DefenseSpec
from turncoat.worker.arena import Arena

LAYOUT = Layout(WORKERS, 3000, group=3)
CLIP = DefenseSpec(name="centered_clip", scope="whole")
BY_SLICE = DefenseSpec(name="centered_clip", scope="slice")
LONG = DefenseSpec(name="centered_clip", scope="whole", settings={"iterations": 20})
KRUM = DefenseSpec(name="multi_krum", scope="whole")
here = threading.local()


INPUTS = np.stack([new_input(LAYOUT, np.random.default_rng(worker)) for worker in range(WORKERS)])
START = np.ones((WORKERS, LAYOUT.width), np.float32)


def step_on(pieces, defense, start):
    moments = pieces.select(np.arange(4, WORKERS)).moments(defense.lab_rounding)
    return np.stack((*moments, combine(defense, pieces, start).aggregate), axis=1)


def outcomes(path, defense, last=START):
    """The results and complaints of three hosts, the last of which has no inputs."""
    hosts, ticket = Hosts(LAYOUT), Ticket(Attempt(1, 1), 1)

    def on(rank):
        here.rank, arena = rank, Arena(LAYOUT)
        os.close(arena.read_only_descriptor)
        inputs = {w: arena.take_input(w) for w in range(WORKERS) if w // LAYOUT.group % 2 == rank}
        for worker, data in inputs.items():
            data[:] = INPUTS[worker]
        start = arena.share(last)
        hosts.mailboxes[rank].open(ticket)
        begin = SimpleNamespace(members=MEMBERS)
        group = Group(hosts.mesh(rank), hosts.mailboxes[rank], LAYOUT, rank, begin, ticket)
        notebook = Notebook(Pages(LAYOUT, arena.slots), start, has_squares=False)
        exchange = Sums(arena, start, notebook) if path == "sums" else hosts.stripes[rank]
        result = step_on(exchange.gather(group, inputs), defense, start[group.cuts[rank]])
        try:
            return result, group.begin_settling(7)()
        except Miscomputed as error:
            return result, str(error)

    with ThreadPoolExecutor(len(MEMBERS)) as pool:
        return zip(*pool.map(on, range(len(MEMBERS)), timeout=60), strict=True)


def plant(monkeypatch, owner, name, calls):
    """On the second host, these calls get one value wrong by a little. The first of the calls is 0."""
    sound, count = getattr(owner, name), iter(range(1000))

    def faulty(*arguments, **named):
        result = sound(*arguments, **named)
        if here.rank == 1 and next(count) in calls:
            array = result[0] if isinstance(result, tuple) else result
            array = arguments[3] if name == "add_up" else arguments[2] if array is None else array
            array.flat[1] += 2 if array.dtype.kind == "i" else 1e-6 * array.flat[1]
        return result

    monkeypatch.setattr(owner, name, faulty)


OTHERS = [DefenseSpec(name="mean"), *(DefenseSpec(name="norm_clip", scope=s) for s in ("whole", "slice"))]


@pytest.mark.parametrize(("precision", "length"), [("exact", 1), ("short", 1), ("grid", 1), ("grid", 1e4)])
@pytest.mark.parametrize(
    ("path", "table"),
    [*(("sums", table) for table in (CLIP, BY_SLICE, LONG, *OTHERS)), ("stripes", CLIP), ("stripes", KRUM)],
)
def test_sound_hosts_balance_and_get_the_bits_of_one_who_has_all(path, table, precision, length, tmp_path):
    """After a long aggregate the grid is too coarse, and they combine again."""
    defense, last = replace(defense_for(table, WORKERS, tmp_path), precision=precision), length * START
    results, complaints = outcomes(path, defense, last)
    assert complaints == (None,) * 3
    assert np.concatenate(results).tobytes() == step_on(all_of(LAYOUT, INPUTS), defense, last).tobytes()


ALWAYS = range(1000)
FAULTS = {
    "a kernel's sums": ("sums", CLIP, Adding, "add_up", ALWAYS),
    "the lab's sums": ("sums", CLIP, SpreadPieces, "_exchange_sums", [0]),
    "a part that arrives": ("sums", CLIP, SpreadPieces, "_exchange_sums", [2]),
    "weights that arrive": ("sums", BY_SLICE, SpreadPieces, "_weights_here", [1]),
    "the largest weight": ("sums", CLIP, Adding, "largest", [2]),
    "a weight's rounding": ("sums", CLIP, Rounding, "coarsest", [2]),
    "the last aggregate's length": ("sums", CLIP, Pieces, "squared_lengths", [0]),
    "a distance": ("sums", CLIP, Rows, "distances", ALWAYS),
    "a noted distance": ("sums", CLIP, Notebook, "distances", ALWAYS),
    "a total distance": ("sums", CLIP, Sums, "totals", [2]),
    "a slice's distance": ("sums", BY_SLICE, SpreadPieces, "_by_worker", [1]),
    "a point that arrives": ("sums", CLIP, Group, "join", [0]),
    "one decision": ("sums", BY_SLICE, CenteredClip, "_weigh", [0]),
    "every decision": ("sums", CLIP, CenteredClip, "_weigh", ALWAYS),
    "an early iteration": ("sums", LONG, Pieces, "finish_sum", [4]),
    "a distance on stripes": ("stripes", CLIP, Rows, "distances", ALWAYS),
    "a decision on stripes": ("stripes", CLIP, CenteredClip, "_weigh", ALWAYS),
    "a pair's distance": ("stripes", KRUM, Block, "pair_distances", [0]),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_every_host_finds_a_fault_in(fault, monkeypatch, tmp_path):
    path, table, *where = FAULTS[fault]
    plant(monkeypatch, *where)
    _, complaints = outcomes(path, replace(defense_for(table, WORKERS, tmp_path), precision="grid"))
    [complaint] = set(complaints)
    assert "at step 7" in complaint


def spoil_an_input(notebook, slots):
    LAYOUT.pieces(notebook.pages.inputs)[slots[0], 2, 5] ^= 1


def spoil_the_rounded_point(notebook, slots):
    notebook.struct.rounded[2 * LAYOUT.width] -= 1


@pytest.mark.parametrize("spoil", [spoil_an_input, spoil_the_rounded_point])
def test_every_host_finds_memory_that_changes_after_the_notes(spoil, monkeypatch, tmp_path):
    sound, calls = Notebook.complete, iter(range(1000))

    def complete(notebook, slots):
        sound(notebook, slots)
        if here.rank == 1 and next(calls) == 1:
            spoil(notebook, slots)

    monkeypatch.setattr(Notebook, "complete", complete)
    [complaint] = set([*outcomes("sums", defense_for(CLIP, WORKERS, tmp_path))][1])
    assert "slice 2 at step 7" in complaint


def test_every_host_finds_one_that_adds_soundly_in_other_units(monkeypatch, tmp_path):
    plant(monkeypatch, SpreadPieces, "_limits", [1])
    [complaint] = set([*outcomes("sums", defense_for(CLIP, WORKERS, tmp_path))][1])
    assert "slice 1 at step 7" in complaint
