"""A seeded use of every kernel, with odd sizes and extreme values.

Each case checks what plain NumPy can tell, and yields its results. No array has room to spare.
"""

import numpy as np
from blake3 import blake3

from turncoat.defenses import old_sums
from turncoat.defenses.rounding import Rounding
from turncoat.kernels import codec, combine, linear, measures, sums
from turncoat.kernels.batches import WORD_BYTES, ExampleTable
from turncoat.kernels.buffers import span
from turncoat.kernels.combine import Block
from turncoat.kernels.examine import examine, hash_rows
from turncoat.kernels.notebook import Notebook, Pages
from turncoat.kernels.packing import Like, pack_rows, unpack_rows
from turncoat.spec.layout import ALIGN, LARGEST_GROUP, Layout

ROWS = 2, 3, 7, 16, 17, 33, 64, 65, 95, 96, 127, 128, 129, 253, 256, 257, 513  # around each change of method
LINES = 1, 1, 2, 3, 5, 9, 17, 33, 65
SIZES = 1, 2, 3, 7, 15, 16, 17, 31, 47, 65, 130
CASES = []


def case(function):
    CASES.append(function)
    return function


def one_of(random, choices):
    return choices[random.integers(len(choices))]


def floats(random, *shape, dtype=np.float32, finite=False):
    """Ordinary ones, those of any one size or of all sizes, or a few or all from the ends of the range."""
    limits, values = np.finfo(dtype), random.normal(size=shape)
    ends = [0, 1, limits.max, limits.tiny, limits.smallest_subnormal] + [np.inf, np.nan] * (not finite)
    kind = random.integers(6)
    if kind in (2, 3):
        exponents = random.integers(limits.minexp - 20, limits.maxexp - 3, shape if kind == 3 else ())
        values = np.ldexp(values, exponents)
    elif kind > 3:
        extremes = np.copysign(random.choice(ends, shape), values)
        values = np.where(random.random(shape) < (0.02 if kind == 4 else 1), extremes, values)
    return values.astype(dtype)


def integers(random, dtype, *shape):
    limits = np.iinfo(dtype)
    if random.integers(3):
        values = random.integers(limits.min, limits.max, shape, dtype, endpoint=True)
        return values >> one_of(random, (0, 0, 3, limits.bits - 2))
    return random.choice(np.array([limits.min, limits.max, 0, 1], dtype)[: random.integers(1, 5)], shape)


def block(random, dtype=None, finite=False):
    """It has twins, and perhaps a tail. With it come the (slices, rows, width) values that it stands for."""
    dtype = dtype or one_of(random, (np.int8, np.float32))
    slices, rows = int(random.integers(2, 4)), one_of(random, ROWS)
    shape = slices, rows, ALIGN * one_of(random, [count for count in LINES if count * rows < 1200])
    values = integers(random, dtype, *shape) if dtype == np.int8 else floats(random, *shape, finite=finite)
    scales = np.abs(floats(random, slices, rows, finite=finite)) / 256
    if dtype == np.float32:
        scales = np.minimum(scales, 1) if random.integers(2) else np.ones_like(scales)
    slots = np.where(random.random(rows) < one_of(random, (0, 0.3)), 0, random.permutation(rows))
    slots[-1], scales = rows - 1, scales[:, slots]
    head, tail = (values[:1].copy(), values[1:].copy()) if random.integers(2) else (values, None)
    return Block(head, slots, scales, tail), values[:, slots] * scales[..., None]


def layout_for(random, encoding=None):
    slices = one_of(random, (1, 4, 5, 17, 67, 300))
    size = one_of(random, (1, 63, 1025, 9001, 70_001))
    return Layout(slices, size, encoding or one_of(random, ("int8", "float32")), one_of(random, (3, 64, 300)))


def expect(actual, wanted):
    np.testing.assert_array_equal(actual, wanted)


@case
def packing(random):
    shape = one_of(random, SIZES[:5]), ALIGN * one_of(random, LINES)
    kind = one_of(random, [None, None, np.int8, np.int32])
    like = integers(random, kind, *shape) if kind else floats(random, *shape)
    for values in (
        integers(random, np.int8, *shape),
        integers(random, np.int32, *shape),
        floats(random, *shape),
        (integers(random, np.int16, *shape) * 2.0 ** random.integers(-149, 112)).astype(np.float32),
        np.where(like > 0, 127, -127).astype(np.int8),
        np.where(like > 0, 2**31 - 1, -(2**31)).astype(np.int32),
    ):
        for alike in None, Like(like, np.arange(len(like))):
            [packed], out = pack_rows([(values, alike)], [0, len(values)]), np.ones_like(values)
            unpack_rows([packed], [range(len(out))], [(out, alike)])
            assert out.tobytes() == values.tobytes()
            assert len(packed) <= 8 + values.nbytes + values.size // 64 + 12 * len(values)
            yield out


@case
def drawing(random):
    rows, width, size = (one_of(random, SIZES) for _ in range(3))
    y, words = integers(random, np.uint16, rows), integers(random, np.int64, size)
    words[:2] = rows - 1
    mean, gain = floats(random, width), floats(random, width)
    order = np.append(random.permutation(rows - 1), rows - 1)
    for x, given in (integers(random, np.uint8, rows, width), order), (floats(random, rows, width), None):
        table = ExampleTable(x, y, given, (mean, gain))
        table.draw(0, rows, words.astype(f"<i{WORD_BYTES}").tobytes(), room := table.room(size))
        picks = words % rows if given is None else given[words % rows]
        expect(room.x, (x[picks] - mean) * gain if x.dtype == np.uint8 else x[picks])
        expect(room.y, y[picks])
        yield room.x


@case
def encoding(random):
    rows, lines, columns, rest = one_of(random, (1, 3, 64)), *(one_of(random, SIZES) for _ in range(3))
    factors = codec.Factors(floats(random, rows, lines), floats(random, rows, columns))
    parts = codec.Parts([floats(random, rest), 0, factors, one_of(random, (0, 5, 40_000))])
    layout = Layout(one_of(random, SIZES), parts.size, one_of(random, ("int8", "float32")))
    momentum, out, varied = np.zeros((3, layout.input_bytes), np.uint8)
    codec.encode_input(layout, floats(random, layout.size), momentum := momentum.copy(), b"parent")
    need = "norm" if layout.encoding == "int8" else "input"
    digest, _ = codec.encode_and_hash(layout, parts, out := out.copy(), random.bytes(8), momentum, 0.9, need)
    assert digest == blake3(out.tobytes()).digest()
    starts = integers(random, np.uint16, layout.slices)
    noise = floats(random, int(starts.max()) + layout.width)
    codec.encode_varied(layout, out, noise, starts, varied, b"varied")
    yield from (momentum, out, varied)


@case
def encoding_pieces(random):
    values = floats(random, one_of(random, SIZES[:6]), ALIGN * one_of(random, LINES))
    scales, pieces = np.empty(len(values), np.float32), np.empty(values.shape, np.int8)
    codec.encode(values, scales, pieces, random.bytes(8))
    errors = np.abs(pieces * scales.astype(float)[:, None] - values).max(axis=1)
    assert (np.isnan(scales) | (errors <= 1.01 * scales + 2.0**-100)).all()
    assert np.isnan(scales[~np.isfinite(values).all(axis=1)]).all()
    yield from (scales, pieces)


@case
def examining(random):
    layout = layout_for(random)
    source = integers(random, np.uint8, layout.input_bytes)
    if random.integers(3):
        layout.scales(source)[:] = 1
    found = examine(layout, source, np.empty_like(source))
    assert found.data.tobytes() == source.tobytes() and found.digest == blake3(source.tobytes()).digest()
    rows = integers(random, np.uint8, 3, one_of(random, (1, 63, 1024, 1025, 33_000, 262_145)))
    assert hash_rows(rows) == [blake3(row.tobytes()).digest() for row in rows]
    yield np.array(found.norm)


@case
def linear_layer(random):
    shape = rows, inputs, outputs = tuple(one_of(random, SIZES) for _ in range(3))
    x, weight, bias = floats(random, rows, inputs), floats(random, outputs, inputs), floats(random, outputs)
    y, dx = np.empty((rows, outputs), np.float32), np.empty_like(x)
    linear.forward(span(x), span(weight), span(bias), span(y), shape, relu=True)
    linear.backward(span(floats(random, rows, outputs)), span(weight), span(dx), shape, span(x))
    assert not (y < 0).any() and not dx[x == 0].any()
    yield from (y, dx)


@case
def linear_stack(random):
    rows, *widths = (one_of(random, SIZES[:-1]) for _ in range(4))
    layers, size = [], 0
    for inputs, outputs in (widths[:2], widths[1:]):
        arrays = (np.empty((count, outputs), np.float32) for count in (rows, rows, 1))
        layers.append(linear.Layer(inputs, size, size + inputs * outputs, *arrays))
        size += (inputs + 1) * outputs
    stack = linear.Layers(layers, floats(random, rows, widths[0]), random.integers(widths[2], size=rows))
    loss = stack.differentiate(floats(random, size))
    assert not loss < -1e-9
    yield from (np.array(loss), layers[0].dy, layers[0].bias_gradient)


@case
def measuring(random):
    rows, values = block(random)
    point, last = floats(random, rows.slices, rows.width), rows.slices * rows.width - 1
    columns = np.append(random.integers(last, size=one_of(random, SIZES)), last)
    expect(rows.decode(-1), values[-1])
    expect(measures.pick_columns(rows, columns), np.hstack(values)[:, columns])
    expect(measures.count_signs(rows), np.stack([values > 0, values < 0], axis=2).sum(axis=3))
    yield from (rows.distances(None), rows.distances(point), measures.products(rows, point))
    depth = one_of(random, SIZES)
    yield measures.multiply(*(floats(random, count, depth, dtype=np.float64) for count in (3, 5)))


@case
def adding_floats(random):
    rows, _ = block(random, np.float32)
    weights, keep = floats(random, rows.slices, rows.rows).astype(float), random.random(rows.slices)
    yield rows.float_sum(weights, floats(random, rows.slices, rows.width), keep)
    yield from rows.float_moments()


@case
def ordering(random):
    rows, values = block(random, finite=True)
    expect(rows.extremes(), (values.min(axis=1), values.max(axis=1)))
    ordered = np.sort(values, axis=1).astype(float)
    for trim in (rows.rows - 1) // 2, int(random.integers((rows.rows + 1) // 2)):
        keep = rows.rows - 2 * trim
        total = ordered[:, trim : trim + keep].cumsum(axis=1)[:, -1]
        expect(rows.middle_mean(keep, by_value=False), (total / keep).astype(np.float32))
    yield rows.middle_mean(keep, by_value=True)


@case
def ordering_what_has_diverged(random):
    rows, _ = block(random)
    yield from rows.extremes()
    for keep in 1, int(random.integers(rows.rows)) + 1:
        yield rows.middle_mean(keep, by_value=bool(random.integers(2)))


@case
def mixing(random):
    (rows, _), count = block(random), one_of(random, SIZES)
    marks = random.random((one_of(random, (1, rows.slices)), count, rows.rows)) < random.random()
    subsets = np.stack([combine.pack_subsets(each) for each in marks])
    rows.subset_means(subsets, means := np.empty((rows.slices, count, rows.width), np.float32))
    stored, keep = Block(means, np.arange(count), np.ones(means.shape[:2])), int(random.integers(count)) + 1
    expect(rows.middle_mean(keep, False, subsets), stored.middle_mean(keep, False))
    yield means


@case
def pairing(random):
    rows, _ = block(random)
    again = None if rows.is_float else np.empty(rows.rows * (rows.rows - 1) // 2)
    pairs = rows.pair_distances(range(rows.slices), rows.rows < 100, again)
    if again is not None:
        expect(again, pairs)
    assert not (pairs < 0).any()
    expect(combine.unfold(pairs, rows.rows).T[np.tril_indices(rows.rows, -1)], pairs)
    yield pairs


@case
def choosing(random):
    rows = one_of(random, SIZES[1:])
    matrix = combine.unfold(floats(random, rows * (rows - 1) // 2, dtype=np.float64), rows)
    for distances in np.abs(matrix), np.where(matrix < 0, -np.nan, matrix):
        count = int(random.integers(rows)) + 1
        marks, totals = combine.nearest(distances, count)
        chosen = combine.select_in_turn(distances, int(random.integers(rows)), count)
        assert (marks.sum(axis=1) == count).all() and chosen.sum() == count
        yield from (marks, totals, chosen)
    whole = combine.unfold(random.integers(99, size=rows * (rows - 1) // 2).astype(float), rows)
    expect(within := combine.add_within(whole, marks), ((marks @ whole) * marks).sum(axis=1) / 2)
    yield within


@case
def passing_over_arrays(random):
    values, addends = floats(random, 2, one_of(random, (*SIZES, 140_001)))
    expect(combine.scale_and_add(0.3, values, addends), np.float32(0.3) * values + addends)
    combine.copy(addends, out := np.empty_like(values))
    assert out.tobytes() == addends.tobytes()
    table = floats(random, 7, one_of(random, SIZES), dtype=np.float64)
    totals = combine.add_runs(table, [range(1), range(1, 7)])
    expect(totals, [table[0], table[1:].cumsum(axis=0)[-1]])
    yield totals


@case
def finishing(random):
    count, slices, width = (
        int(random.integers(1, 4)),
        int(random.integers(1, 4)),
        ALIGN * one_of(random, LINES),
    )
    parts, point = integers(random, np.int32, count, slices, 1, width), floats(random, slices, width)
    units, keep = (floats(random, slices).astype(float) for _ in range(2))
    least = random.choice([0, 2.0**-140, 8, 2.0**120, -np.inf, -(2.0**-140), -8, -(2.0**120)], slices)
    terms = combine.Terms(
        integers(random, np.int8, 2, slices, width), floats(random, 2, slices).astype(float)
    )
    whole = combine.finish_sum(parts, units, point, keep, least, terms)
    arrays = parts, units, keep, point, least, *terms
    at = np.cumsum([0, *(each.nbytes for each in arrays)]).tolist()
    memory = np.concatenate([each.ravel().view(np.uint8) for each in arrays])
    addition = combine.Addition(0, count, slices, *at[1:5], 2, *at[5:7])
    expect(combine.SliceAdder(memory.data, width).add(slices - 1, [addition]), whole[-1])
    yield whole
    yield from combine.finish_moments(integers(random, np.int32, count, slices, 2, width), units, keep, 5)


@case
def adding_bytes(random):
    layout, count, sets = layout_for(random, "int8"), one_of(random, ROWS[:5]), int(random.integers(1, 3))
    inputs, slots = (
        integers(random, np.int8, count, layout.input_bytes).view(np.uint8),
        random.permutation(count),
    )
    layout.scales(inputs)[:] = np.abs(floats(random, count, layout.slices))
    point = floats(random, layout.slices, layout.width)
    notebook = Notebook(Pages(layout, inputs), point, has_squares=sets == 2)
    examine(layout, inputs[0].copy(), inputs[0], notebook)
    notebook.complete(slots)
    rows = sums.Rows(layout.pieces(inputs).swapaxes(0, 1), slots, layout.scales(inputs).T, slots)
    distances = rows.distances(point, layout.stripes_in(range(layout.slices)))
    expect(distances[0], distances[1])
    expect(notebook.distances(slots), distances.cumsum(axis=1)[:, -1])
    assert not notebook.spoilt_slices().any() and not notebook.changed_slices(0).any()

    weights = floats(random, one_of(random, (1, layout.slices)), count).astype(float)
    groups = np.arange(count) // random.integers(1, LARGEST_GROUP + 1)
    adding, out = (
        sums.Adding(rows, groups, weights, sets, count),
        np.empty((rows.slices, sets, rows.width), np.int32),
    )
    given, is_wrong = adding.check_with(notebook.struct)
    units = adding.aim(adding.largest(), np.abs(floats(random, sets, rows.slices, finite=True)), out, 3)
    sums.add_up([adding], range(rows.slices))
    expect(sums.checksums(out.reshape(rows.slices, -1)), np.roll(given, -3))
    assert not is_wrong.any()
    rows.copy_slice(-1, copied := np.empty((count, rows.width + sums.SCALE_ROOM), np.int8))
    expect(copied[:, : rows.width], layout.pieces(inputs)[slots, -1])
    yield from (distances, out, units, rows.summarise_scales())

    (given_again, _), made, out[:] = adding.check_with(notebook.struct), out.copy(), 0
    borders, sets_of = [0, 0, rows.slices // 3, rows.slices - 1], [(out[:, k], None) for k in range(sets)]
    parcels = pack_rows(sets_of, borders, sums.adding_up([adding]), more=1)
    expect(out, made)
    expect(given_again, given)
    out[:-1] = 0
    unpack_rows(parcels, list(map(range, borders, borders[1:])), [(each[:-1], None) for each, _ in sets_of])
    expect(out, made)


@case
def adding_bytes_as_at_first(random):
    rows, _ = block(random, np.int8)
    weights = rows.scales * floats(random, rows.rows)
    for precision in "exact", "grid":
        yield from old_sums._sums(rows, [weights, weights * rows.scales], Rounding(precision))
