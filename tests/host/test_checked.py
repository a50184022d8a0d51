"""A fault in one host's sums or distances is found by all hosts, in the exchange in which it happens."""

import os
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import nullcontext
from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from tests.defenses.made import all_of
from tests.host.test_stripes import MEMBERS, WORKERS, Hosts, new_input
from tests.support import PATIENCE_S
from turncoat.defenses import Context, Pieces, combine
from turncoat.defenses.defense import defense_for, grid_of
from turncoat.defenses.rounding import Rounding
from turncoat.defenses.rules.centered_clip import CenteredClip
from turncoat.exchange import summing, sums
from turncoat.exchange.balance import Miscomputed
from turncoat.exchange.cargo import Join
from turncoat.exchange.foresight import FAR, NEAR, UNKNOWN, Foresight
from turncoat.exchange.group import Group
from turncoat.exchange.sums import SpreadPieces, Sums
from turncoat.kernels import measures
from turncoat.kernels.combine import Block
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.kernels.sums import Adding, Rows, ffi
from turncoat.protocol.messages import Attempt, Ticket
from turncoat.spec.layout import Layout
from turncoat.spec.schema import DefenseSpec
from turncoat.worker.arena import Arena

LAYOUT = Layout(WORKERS, 3000, group=3)
CLIP = DefenseSpec(name="centered_clip", scope="whole")
BY_SLICE = DefenseSpec(name="centered_clip", scope="slice")
LONG = DefenseSpec(name="centered_clip", scope="whole", settings={"iterations": 20})
KRUM = DefenseSpec(name="multi_krum", scope="whole")
FOOLSGOLD = DefenseSpec(name="foolsgold")
here = threading.local()


TWINS = (0, 1, 2, 3)  # who lie on two hosts
INPUTS = np.stack([new_input(LAYOUT, np.random.default_rng(worker)) for worker in range(WORKERS)])
START = np.ones((WORKERS, LAYOUT.width), np.float32)


def step_on(pieces, defense, start, then=lambda pieces: pieces, twins=()):
    moments = pieces.select(np.flatnonzero(pieces.workers >= 4)).moments(defense.lab_rounding)
    return np.stack((*moments, combine(defense, then(pieces), start, Context(twins=twins)).aggregate), axis=1)


def step_on_a_guess(exchange, group, inputs, defense, start):
    pieces = exchange.gather(group, {w: data for w, data in inputs.items() if w not in TWINS})
    if (grid := grid_of(defense, pieces, start)) and not defense.by_slices:
        pieces.foresee(len(TWINS), defense.rule.first_weights, grid)
    inputs["crafted"] = crafted = exchange.arena.take_input("crafted")
    crafted[:] = inputs_on("guess")[0]
    copies = {worker: (worker // LAYOUT.group % 2, crafted) for worker in TWINS}
    return step_on(pieces, defense, start, lambda pieces: pieces.with_copies(copies), (TWINS,))


def outcomes(path, defense, last=START, packs=False, defers=False):
    """The results and complaints of three hosts, the last of which has no inputs.

    The paths "twins" and "guess" are those of sums, for hosts who know which inputs are equal.
    """
    hosts, ticket = Hosts(LAYOUT, packs), Ticket(Attempt(1, 1), 1)

    def on(rank):
        here.rank, arena, result = rank, Arena(LAYOUT), None
        os.close(arena.read_only_descriptor)
        inputs = {w: arena.take_input(w) for w in range(WORKERS) if w // LAYOUT.group % 2 == rank}
        for worker, data in inputs.items():
            data[:] = inputs_on(path)[worker]
        start = arena.share(last)
        hosts.mailboxes[rank].open(ticket, step=7)
        group = Group(hosts.mesh(rank), hosts.mailboxes[rank], LAYOUT, rank, hosts.begin, ticket)
        exchange, part = hosts.stripes[rank], start[group.cuts[rank]]
        if path != "stripes":
            exchange = Sums(arena, start, Notebook(Pages(LAYOUT, arena.slots), start, has_squares=False))
        try:
            with group.balance.deferring() if defers else nullcontext():
                if path == "guess":
                    result = step_on_a_guess(exchange, group, inputs, defense, part)
                else:
                    result = step_on(exchange.gather(group, inputs), defense, part, twins=twins_on(path))
            return result, group.settle(7)
        except Miscomputed as error:
            return result, str(error)

    with ThreadPoolExecutor(len(MEMBERS)) as pool:
        try:
            runs = [pool.submit(on, rank) for rank in range(len(MEMBERS))]
            for run in as_completed(runs, PATIENCE_S):
                run.result()  # the others would wait for a host that has raised an error
            return zip(*(run.result() for run in runs), strict=True)
        finally:
            for mailbox in hosts.mailboxes:
                mailbox.close(ticket)


def inputs_on(path):
    inputs = INPUTS.copy()
    for twins in map(list, twins_on(path)):
        inputs[twins] = INPUTS[0]
        LAYOUT.scales(inputs)[twins] /= 4
    return inputs


def twins_on(path):
    return (TWINS,) if path in ("twins", "guess") else ()


WRITTEN = {  # what a call makes, from its arguments and its result
    "add_up": lambda addings, *_: np.frombuffer(ffi.buffer(addings[-1]._job.sums, 8), np.int32),
    "trade": lambda group, summings, *_: summings[-1].parts[-1],  # the first is its own
    "fill": lambda join, wholes, _: wholes[0],
    "limits": lambda *given: given[-1][1],
    "terms_of": lambda *given: given[-1].factors,
}


def plant(monkeypatch, owner, name, calls):
    """On the second host, these calls get one value wrong by a little. The first of the calls is 0."""
    sound, count = getattr(owner, name), iter(range(1000))

    def faulty(*arguments, **named):
        result = sound(*arguments, **named)
        if here.rank == 1 and next(count) in calls:
            array = result[0] if isinstance(result, tuple) else result
            array = WRITTEN[name](*arguments, result) if name in WRITTEN else array
            array.flat[1] += 2 if array.dtype.kind == "i" else 1e-6 * array.flat[1]
        return result

    monkeypatch.setattr(owner, name, faulty)


OTHERS = [DefenseSpec(name="mean"), *(DefenseSpec(name="norm_clip", scope=s) for s in ("whole", "slice"))]


@pytest.mark.parametrize(("precision", "length"), [("exact", 1), ("short", 1), ("grid", 1), ("grid", 1e4)])
@pytest.mark.parametrize(
    ("path", "table"),
    [
        *product(("sums", "twins", "guess"), (CLIP, BY_SLICE, LONG, *OTHERS)),
        ("stripes", CLIP),
        ("stripes", KRUM),
    ],
)
@pytest.mark.parametrize("packs", [False, True])
def test_sound_hosts_balance_and_get_the_bits_of_one_who_has_all(
    packs, path, table, precision, length, tmp_path
):
    """After a long aggregate the grid is too coarse, and they combine again."""
    defense, last = replace(defense_for(table, WORKERS, tmp_path), precision=precision), length * START
    results, complaints = outcomes(path, defense, last, packs)
    assert complaints == (None,) * 3
    alone = step_on(all_of(LAYOUT, inputs_on(path)), defense, last, twins=twins_on(path))
    assert np.concatenate(results).tobytes() == alone.tobytes()


@pytest.mark.parametrize("path", ["sums", "guess", "stripes"])
def test_they_do_so_too_where_huge_inputs_cancel(path, monkeypatch, tmp_path):
    monkeypatch.setitem(globals(), "INPUTS", inputs := INPUTS.copy())
    LAYOUT.scales(inputs)[[6, 9]], LAYOUT.pieces(inputs)[6] = 1e9, -LAYOUT.pieces(inputs)[9]
    defense = replace(defense_for(OTHERS[0], WORKERS, tmp_path), precision="grid")
    results, complaints = outcomes(path, defense, packs=True)
    inputs = inputs_on(path)
    assert complaints == (None,) * 3
    assert np.concatenate(results).tobytes() == step_on(all_of(LAYOUT, inputs), defense, START).tobytes()
    rest = np.delete(LAYOUT.pieces(inputs) * LAYOUT.scales(inputs)[..., None], [6, 9], axis=0)
    np.testing.assert_allclose(np.concatenate(results)[:, 2], rest.sum(axis=0) / WORKERS, atol=1e-3)


@pytest.mark.parametrize("packs", [False, True])
@pytest.mark.parametrize("precision", ["exact", "short", "grid"])
@pytest.mark.parametrize("scope", ["whole", "slice"])
@pytest.mark.parametrize(("name", "settings"), [("centered_clip", {"iterations": 1}), ("norm_clip", {})])
def test_checks_that_wait_until_after_a_finer_sum_find_no_fault(
    name, settings, scope, precision, packs, monkeypatch, tmp_path
):
    """Two pairs cancel, and only one is clipped. So the weights are uneven."""
    monkeypatch.setitem(globals(), "INPUTS", inputs := INPUTS.copy())
    LAYOUT.scales(inputs)[[6, 9]], LAYOUT.scales(inputs)[[7, 10]] = 1e7, 1e13
    LAYOUT.pieces(inputs)[[6, 7]] = -LAYOUT.pieces(inputs)[[9, 10]]
    table = DefenseSpec(name=name, scope=scope, settings={**settings, "radius": 1e12})
    defense = replace(defense_for(table, WORKERS, tmp_path), precision=precision)
    results, complaints = outcomes("sums", defense, packs=packs, defers=True)
    assert complaints == (None,) * 3
    assert np.concatenate(results).tobytes() == step_on(all_of(LAYOUT, inputs), defense, START).tobytes()


def test_a_finer_sum_copies_only_its_own_scales_from_the_arena():
    arena = Arena(layout := Layout(512, 1 << 18))
    os.close(arena.read_only_descriptor)
    exchange = Sums(arena, None, Notebook(Pages(layout, arena.slots), None, has_squares=False))
    rows = exchange.rows(arena.slots_of([arena.take_input(0)]))
    tracemalloc.start()
    shape, (_, peak) = rows.scales().shape, tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert shape == (512, 1) and peak < 1 << 16


def on_guesses_of_the_radius(sides, monkeypatch, tmp_path):
    """Whether hosts who guess these sides get the bits of one who has all."""

    def gather(self, group, inputs, sound=Sums.gather):
        self.side = sides[group.rank]
        return sound(self, group, inputs)

    defense = replace(defense_for(CLIP, WORKERS, tmp_path), precision="grid")
    with monkeypatch.context() as patch:
        patch.setattr(Sums, "gather", gather)
        results, complaints = outcomes("guess", defense)
    alone = step_on(all_of(LAYOUT, inputs_on("guess")), defense, START, twins=(TWINS,))
    return complaints == (None,) * 3 and np.concatenate(results).tobytes() == alone.tobytes()


@pytest.mark.parametrize(("most", "one"), [*product((NEAR, FAR, UNKNOWN), repeat=2)])
def test_hosts_may_guess_the_radius_wrongly_or_differently(most, one, monkeypatch, tmp_path):
    assert on_guesses_of_the_radius((most, one, most), monkeypatch, tmp_path)


def test_hosts_that_trusted_every_guess_of_the_radius_would_get_other_bits(monkeypatch, tmp_path):
    monkeypatch.setattr(Foresight, "serves", lambda self, *_: self.made[1])
    assert not all(on_guesses_of_the_radius([side] * 3, monkeypatch, tmp_path) for side in (NEAR, FAR))


ALWAYS = range(1000)
FAULTS = {
    "a kernel's sums": ("sums", CLIP, summing, "add_up", ALWAYS),
    "the lab's sums": ("sums", CLIP, sums, "trade", [0]),
    "a part that arrives": ("sums", CLIP, sums, "trade", [2]),
    "weights that arrive": ("sums", BY_SLICE, SpreadPieces, "_weights_here", [1]),
    "the largest weight": ("sums", BY_SLICE, Adding, "largest", [2]),
    "the largest scale": ("sums", CLIP, Rows, "summarise_scales", [0]),
    "a foreseen sum": ("guess", CLIP, summing, "add_up", [0]),
    "a foreseen part that arrives": ("guess", CLIP, sums, "trade", [0]),
    "every decision on a guess": ("guess", CLIP, CenteredClip, "_weigh", ALWAYS),
    "whether a foreseen sum serves": ("guess", CLIP, Foresight, "to_make", [0]),
    "the twins' piece": ("twins", CLIP, SpreadPieces, "pieces_of", [0]),
    "the twins' piece on a guess": ("guess", CLIP, SpreadPieces, "pieces_of", [0]),
    "the twins' weight": ("guess", CLIP, Pieces, "terms_of", [0]),
    "the twins' distance": ("guess", CLIP, Sums, "totals", [1]),
    "a weight's rounding": ("sums", CLIP, Rounding, "limits", [2]),
    "the last aggregate's length": ("sums", CLIP, Pieces, "squared_lengths", [0]),
    "a distance": ("sums", CLIP, Rows, "distances", ALWAYS),
    "a noted distance": ("sums", CLIP, Notebook, "distances", ALWAYS),
    "a total distance": ("sums", CLIP, Sums, "totals", [2]),
    "a slice's distance": ("sums", BY_SLICE, SpreadPieces, "_by_worker", [1]),
    "a point that arrives": ("sums", CLIP, Join, "fill", [0]),
    "one decision": ("sums", BY_SLICE, CenteredClip, "_weigh", [0]),
    "every decision": ("sums", CLIP, CenteredClip, "_weigh", ALWAYS),
    "an early iteration": ("sums", LONG, Pieces, "finish_sum", [4]),
    "a distance on stripes": ("stripes", CLIP, Rows, "distances", ALWAYS),
    "a decision on stripes": ("stripes", CLIP, CenteredClip, "_weigh", ALWAYS),
    "a pair's distance": ("stripes", KRUM, Block, "pair_distances", [0]),
    "a pair's distance, each time alike": ("stripes", KRUM, Block, "pair_distances", ALWAYS),
    "what one host decides on for all": ("stripes", FOOLSGOLD, measures, "pick_columns", [0]),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_every_host_finds_a_fault_in(fault, monkeypatch, tmp_path):
    path, table, *where = FAULTS[fault]
    plant(monkeypatch, *where)
    _, complaints = outcomes(path, replace(defense_for(table, WORKERS, tmp_path), precision="grid"))
    [complaint] = set(complaints)
    assert "at step 7" in complaint


@pytest.fixture
def in_floats(monkeypatch):
    monkeypatch.setitem(globals(), "LAYOUT", layout := replace(LAYOUT, encoding="float32"))
    monkeypatch.setitem(globals(), "INPUTS", inputs := np.zeros((WORKERS, layout.input_bytes), np.uint8))
    layout.scales(inputs)[:] = 1
    layout.pieces(inputs)[:] = np.random.default_rng(0).normal(size=layout.pieces(inputs).shape)
    return layout.pieces(inputs)


@pytest.mark.parametrize(("table", "name"), [(KRUM, "pair_distances"), (CLIP, "distances")])
def test_every_host_finds_a_float32_distance_that_is_wrong_each_time_alike(
    table, name, in_floats, monkeypatch, tmp_path
):
    monkeypatch.setitem(FAULTS, "that", ("stripes", table, Block, name, ALWAYS))
    test_every_host_finds_a_fault_in("that", monkeypatch, tmp_path)


@pytest.mark.parametrize(("table", "name"), [(KRUM, "pair_distances"), (CLIP, "distances")])
def test_and_a_kernel_that_gets_all_of_them_wrong(table, name, in_floats, monkeypatch, tmp_path):
    sound = getattr(Block, name)
    monkeypatch.setattr(
        Block, name, lambda *given, **named: sound(*given, **named) * (1, 1.001, 1)[here.rank]
    )
    [complaint] = set([*outcomes("stripes", defense_for(table, WORKERS, tmp_path))][1])
    assert "machine 1" in complaint


def test_and_an_error_that_follows_certain_values_wherever_they_lie(monkeypatch, tmp_path):
    def faulty(*given, sound=Block.pair_distances):
        pairs = sound(*given)
        return np.where(pairs == pairs.max(), pairs * (1, 1.001, 1)[here.rank], pairs)

    monkeypatch.setattr(Block, "pair_distances", faulty)
    assert all([*outcomes("stripes", defense_for(KRUM, WORKERS, tmp_path))][1])


@pytest.mark.xfail(strict=True, reason="only another machine can tell, and none has the pieces")
def test_and_such_an_error_between_float32_inputs(in_floats, monkeypatch, tmp_path):
    test_and_an_error_that_follows_certain_values_wherever_they_lie(monkeypatch, tmp_path)


@pytest.mark.parametrize("size", [1e-42, 1e-20, 1, 1e19, 3e37])
@pytest.mark.parametrize("table", [KRUM, CLIP])
def test_but_none_among_sound_ones_of_any_size_or_beside_an_input_that_passes_for_a_twin(
    table, size, in_floats, tmp_path
):
    in_floats[1:3] = in_floats[0]
    in_floats[0, :, 5] += 2
    in_floats *= np.float32(size)
    assert [*outcomes("stripes", defense_for(table, WORKERS, tmp_path))][1] == (None,) * 3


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


@pytest.mark.parametrize(("path", "call"), [("sums", 0), ("sums", 2), ("guess", 0)])
def test_every_host_finds_a_fault_in_the_part_that_a_host_keeps(path, call, monkeypatch, tmp_path):
    monkeypatch.setitem(WRITTEN, "trade", lambda group, summings, *_: summings[-1].parts[0])
    monkeypatch.setitem(FAULTS, "that", (path, CLIP, sums, "trade", [call]))
    test_every_host_finds_a_fault_in("that", monkeypatch, tmp_path)


def test_every_host_finds_a_fault_in_the_largest_of_uneven_weights(monkeypatch, tmp_path):
    monkeypatch.setitem(globals(), "INPUTS", inputs := INPUTS.copy())
    LAYOUT.scales(inputs)[6] *= 1e4
    monkeypatch.setitem(FAULTS, "that", ("sums", CLIP, Adding, "largest", [0]))
    test_every_host_finds_a_fault_in("that", monkeypatch, tmp_path)


def test_every_host_finds_one_that_adds_soundly_in_other_units(monkeypatch, tmp_path):
    plant(monkeypatch, SpreadPieces, "_limits", [1])
    [complaint] = set([*outcomes("sums", defense_for(CLIP, WORKERS, tmp_path))][1])
    assert "slice 1 at step 7" in complaint


@pytest.mark.parametrize(("rank", "index"), [(0, 1), (0, 20), (1, 5), (2, 20)])
def test_every_host_finds_a_crafted_vector_that_changes_after_the_notes(rank, index, monkeypatch, tmp_path):
    def with_copies(pieces, copies, sound=SpreadPieces.with_copies):
        joined = sound(pieces, copies)
        LAYOUT.pieces(copies[0][1])[index, 5] ^= here.rank == rank
        return joined

    monkeypatch.setattr(SpreadPieces, "with_copies", with_copies)
    [complaint] = set(
        [*outcomes("guess", replace(defense_for(CLIP, WORKERS, tmp_path), precision="grid"))][1]
    )
    assert f"slice {index} at step 7" in complaint


ON_INPUTS = """
def defend(inputs, start, workers, fetches):
    mean = inputs.select(workers > 1).mean()
    weights = 1 / (inputs.distances(start) + inputs.distances(mean) + abs(inputs.products(mean)))
    if fetches:
        weights *= inputs.pair_distances().sum(axis=1) / 1e6
    return start / 2 + inputs.mean(weights)
"""


def on_inputs(folder, fetches, precision="exact"):
    (folder / "mine.py").write_text(ON_INPUTS)
    table = DefenseSpec(file="mine.py", settings={"fetches": fetches})
    return replace(defense_for(table, WORKERS, folder), precision=precision)


@pytest.mark.parametrize("fetches", [False, True])
@pytest.mark.parametrize("path", ["sums", "twins", "guess", "stripes"])
def test_hosts_who_run_a_function_of_inputs_get_the_bits_of_one_who_has_all(path, fetches, tmp_path):
    defense = on_inputs(tmp_path, fetches, "grid")
    results, complaints = outcomes(path, defense, packs=True, defers=True)
    assert complaints == (None,) * 3
    alone = step_on(all_of(LAYOUT, inputs_on(path)), defense, START, twins=twins_on(path))
    assert np.concatenate(results).tobytes() == alone.tobytes()


@pytest.mark.parametrize(
    ("path", "owner", "name", "call"),
    [
        ("sums", summing, "add_up", 1),
        ("sums", Rows, "distances", 0),
        ("sums", measures, "products", 0),
        ("sums", Block, "pair_distances", 0),
        ("stripes", Rows, "distances", 1),
        ("stripes", measures, "products", 0),
    ],
)
def test_all_hosts_find_one_hosts_fault_in_an_operation_on_inputs(
    path, owner, name, call, monkeypatch, tmp_path
):
    plant(monkeypatch, owner, name, [call])
    _, complaints = outcomes(path, on_inputs(tmp_path, True), defers=True)
    assert all(complaints)
