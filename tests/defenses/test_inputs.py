"""A researcher's defense on `inputs`, against plain NumPy."""

import os
import signal
from dataclasses import replace

import numpy as np
import pytest

import turncoat
from tests.defenses import plain
from tests.defenses.hosts import assert_same_bits_everywhere
from tests.defenses.made import all_of, defense_of, encoded, gaussian_rows, holding, padded, pieces_of
from turncoat.defenses import Context, combine, make_defense
from turncoat.defenses.plans import Planning, redo_slice
from turncoat.plugins import process
from turncoat.spec import PluginError, SpecError, spec_from_dict
from turncoat.spec.flaws import FLAWS, as_of
from turncoat.spec.memory import unpack_state

SIZES = [700, 1, 0, 299, 500]
ROWS = gaussian_rows(12, sum(SIZES))
EVERYTHING = """
import numpy as np

def spread(rows):
    return rows.max(axis=0) - rows.min(axis=0)

def defend(inputs, f, step, workers, start, state, report, model, sizes, examples, root, root_loss):
    state.update({name: value for name, value in locals().items() if name in GIVEN})
    weights, some = np.arange(len(inputs)) - 2.5, inputs.select(workers % 3 > 0)
    state.update(
        mean=inputs.mean(),
        weighted=inputs.mean(examples),
        sum=inputs.sum(weights),
        norms=inputs.distances(),
        from_start=inputs.distances(start),
        distances=some.distances(model),
        products=some.products(model),
        layer_norms=inputs.distances(by_layer=True),
        layer_distances=some.distances(model, by_layer=True),
        layer_products=inputs.products(model, by_layer=True),
        loss=root_loss(model - inputs.mean()),
        pairs=some.pair_distances(),
        cosines=inputs.cosines(),
        sample=some.sample([1499, 3, 3]),
        median=some.median(),
        trimmed=inputs.trimmed_mean(f),
        spread=some.by_coordinate(spread),
        nested=some.select(np.arange(len(some)) == 1).mean(),
    )
    report(scores=state["norms"], flagged=workers == 3)
    return RESULT

GIVEN = "f step workers start model sizes examples root".split()
"""
RESULTS = ("state['sum']", "state['median']", "state['spread']", "start + state['mean'] / 2")


def context_for(layout):
    model, root = (padded(layout, each).ravel() for each in gaussian_rows(2, layout.size, seed=1))
    examples, loss = np.arange(5, 25), lambda vector: float(vector[7])
    return Context(
        9, {}, root.copy, model=model.copy, sizes=SIZES.copy, examples=examples.copy, root_loss=loss
    )


def own(folder, source, **table):
    (folder / "mine.py").write_text(source)
    return defense_of(12, folder, file="mine.py", **table)


def run(folder, source, **table):
    pieces, _ = pieces_of(ROWS, "int8")
    return combine(own(folder, source, **table), pieces, padded(pieces.layout, 2))


@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_each_operation_gives_what_numpy_does(tmp_path, encoding):
    pieces, values = pieces_of(ROWS, encoding)
    workers, context = np.array([0, 1, 3, 4, 7, 8, 11]), context_for(pieces.layout)
    defense = own(tmp_path, EVERYTHING.replace("RESULT", RESULTS[0]), f=2)
    combined = combine(defense, pieces.select(workers), padded(pieces.layout, 2), context)

    rows, model = values[workers, :1500], context.model()[:1500].astype(float)
    some, weights, norms = rows[workers % 3 > 0], np.arange(7) - 2.5, np.linalg.norm(rows, axis=1)

    def by_layer(terms):
        return np.stack([each.sum(axis=1) for each in np.split(terms, np.cumsum(SIZES)[:-1], axis=1)], axis=1)

    expected = {
        **{"f": 2, "step": 9, "workers": workers, "start": np.full(1500, 2), "sizes": SIZES},
        **{"model": model, "examples": workers + 5, "root": context.root()[:1500]},
        "mean": rows.mean(axis=0),
        "weighted": np.average(rows, axis=0, weights=workers + 5),
        "sum": weights @ rows,
        "norms": norms**2,
        "from_start": ((rows - 2) ** 2).sum(axis=1),
        "distances": ((some - model) ** 2).sum(axis=1),
        "products": some @ model,
        "layer_norms": by_layer(rows**2),
        "layer_distances": by_layer((some - model) ** 2),
        "layer_products": by_layer(rows * model),
        "loss": model[7] - rows[:, 7].mean(),
        "pairs": plain.pair_distances(some),
        "cosines": rows @ rows.T / np.outer(norms, norms),
        "sample": some[:, [1499, 3, 3]],
        "median": np.median(some, axis=0),
        "trimmed": plain.trimmed_mean(rows, 2),
        "spread": np.ptp(some, axis=0),
        "nested": some[1],
    }
    seen = unpack_state(combined.memory["defense"])
    assert seen.keys() == expected.keys()
    for name, value in expected.items():
        np.testing.assert_allclose(seen[name], value, rtol=2e-5, atol=1e-4, err_msg=name)
    assert combined.aggregate.ravel()[:1500].tolist() == seen["sum"].tolist()
    assert combined.weights.tolist() == [weights.tolist()]
    told = workers, seen["norms"], workers == 3
    assert [each.tolist() for each in combined.suspicion] == [each.tolist() for each in told]


@pytest.mark.parametrize(
    ("result", "encoding", "before"),
    [
        *((each, "int8", []) for each in RESULTS),
        (RESULTS[0], "float32", []),
        (RESULTS[3], "int8", ["arc", "nnm"]),
    ],
)
def test_hosts_and_owners_get_the_same_bits(tmp_path, result, encoding, before):
    defense = own(tmp_path, EVERYTHING.replace("RESULT", result), before=before)
    layout, inputs = encoded(ROWS, encoding, slices=20)
    start, context = padded(layout, 0.5), context_for(layout)
    expected = combine(defense, all_of(layout, inputs), start, context)
    assert_same_bits_everywhere(defense, layout, inputs, start, context, expected)


@pytest.mark.parametrize("operation", ["mean()", "median()"])
def test_an_owner_disputes_a_vector_that_only_led_to_the_aggregate(tmp_path, operation):
    defense = own(tmp_path, f"def defend(inputs):\n    return 1.0 * (inputs.{operation} > 0)")
    layout, inputs = encoded(ROWS, "int8")
    start, pieces = padded(layout, 0), all_of(layout, inputs)
    pieces.link = Planning()
    expected = combine(defense, pieces, start).aggregate

    def owners():
        mine = holding(layout, inputs, range(3, 4))
        return redo_slice(defense, mine, start[3:4], 1, pieces.link.plans).tobytes()

    assert owners() == expected[3].tobytes()
    layout.pieces(inputs)[:, 3, 5] //= 2  # so the host's was not made of these
    assert owners() != expected[3].tobytes()


def test_sums_on_the_grid_stay_close_beside_copies_and_cancelling_inputs(tmp_path):
    rows = gaussian_rows(128, 20_000)
    rows[:32] = rows[0]
    layout, inputs = encoded(rows, "int8", group=2)
    inputs[:32] = inputs[0]
    pieces, weights = all_of(layout, inputs), np.arange(128) % 3
    values = np.hstack([pieces.decode(at) for at in range(128)]).astype(float)
    source = "def defend(inputs, workers, factor):\n    return inputs.sum(workers % 3 * factor)"
    start, context = padded(layout, rows.mean(axis=0)), Context(twins=(tuple(range(32)),))
    for factor, least_error in (1 / 127, 1e-5), (1e-6, 0):
        defense = replace(own(tmp_path, source, factor=factor), precision="grid")
        combined, exact = combine(defense, pieces, start, context), factor * weights @ values
        assert least_error < np.linalg.norm(combined.aggregate.ravel() - exact) / np.linalg.norm(exact) < 1e-3
        assert_same_bits_everywhere(defense, layout, inputs, start, context, combined)


def test_a_selection_of_nobody_gives_zeros_and_no_figures(tmp_path):
    source = """
def defend(inputs, workers):
    nobody = inputs.select(workers < 0)
    assert nobody.distances().shape == (0,) and nobody.pair_distances().shape == (0, 0)
    return nobody.mean() + nobody.median() + nobody.by_coordinate(max) + inputs.mean(0 * workers)
"""
    assert not run(tmp_path, source).aggregate.any()


STRUCK = """
import os, signal

def strike(at):
    if at == TURN and not os.path.exists(FLAG):
        open(FLAG, "w").close()
        os.kill(os.getpid(), SIGNAL)

def defend(inputs, state):
    def spread(rows):
        strike("within")
        return rows.max(axis=0)

    total = 0
    for turn, ask in enumerate([
        inputs.mean, inputs.distances, lambda: inputs.products(total), inputs.pair_distances,
        inputs.median, lambda: inputs.by_coordinate(spread), lambda: inputs.sample([1]),
    ]):
        strike(turn)
        total = total + ask().sum() * inputs.mean()
    strike(7)
    state["total"] = total
    return total
"""


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_process_struck_at_any_operation_changes_no_bit_on_any_host(tmp_path, monkeypatch, how):
    monkeypatch.setattr(process, "PAUSED_LOOKS", 1)
    layout, inputs = encoded(ROWS, "int8", slices=20)
    start, expected = padded(layout, 0), None
    for turn in [None, *range(8), "within"]:
        (folder := tmp_path / str(turn)).mkdir()
        flag = f"/dev/shm/turncoat-struck-{os.getpid()}-{turn}"
        defense = own(folder, f"TURN, FLAG, SIGNAL = {turn!r}, {flag!r}, {int(how)}\n{STRUCK}")
        expected = expected or combine(defense, all_of(layout, inputs), start)
        assert_same_bits_everywhere(defense, layout, inputs, start, Context(), expected)
        if turn is not None:
            os.remove(flag)  # noqa: PTH107


@pytest.mark.parametrize(
    "use",
    [
        "inputs.mean(0)",
        "inputs.mean(axis=0)",
        "np.median(inputs, axis=0)",
        "inputs[0]",
        "sum(inputs)",
        "inputs.T @ np.ones(len(inputs))",
        "(2 * inputs)[0]",
    ],
)
def test_a_new_run_refuses_numpy_on_inputs_and_says_to_name_them_rows(tmp_path, use):
    defense = own(tmp_path, f"import numpy as np\ndef defend(inputs):\n    return {use}")
    with pytest.raises(PluginError, match="name the first parameter `rows`"):
        defense.vet(12, 1500)


def test_the_trial_refuses_nothing_that_only_the_true_size_allows(tmp_path):
    source = "def defend(inputs):\n    return inputs.mean().reshape(3, 500).ravel()"
    own(tmp_path, source).vet(12, 1500)
    assert run(tmp_path, source).weights.tolist() == [[1 / 12] * 12]


def test_a_stored_run_keeps_the_rows_under_that_name(tmp_path):
    (tmp_path / "mine.py").write_text("def defend(inputs):\n    return inputs[1]")
    spec = spec_from_dict({"workers": 12, "steps": 1, "defense": {"file": "mine.py"}}, tmp_path)
    edition = [flaw.name for flaw in FLAWS].index("rows_named_inputs")
    pieces, values = pieces_of(ROWS, "float32")
    combined = combine(make_defense(as_of(edition, spec), tmp_path), pieces, padded(pieces.layout, 0))
    assert combined.aggregate.ravel().tolist() == values[1].tolist()


REMEMBERS = """
import numpy as np

def defend(inputs):
    random = np.random.default_rng(0)
    return inputs.by_coordinate(lambda rows: random.normal(size=rows.shape[1]))
"""


@pytest.mark.parametrize(
    ("source", "error", "words"),
    [
        (
            "def defend(inputs): return inputs.distances()",
            PluginError,
            r"the aggregate.*\(1500,\), not \(12,\)",
        ),
        (
            "def defend(inputs): return inputs.mean() * 1e39",
            PluginError,
            "returned a value that is not finite",
        ),
        (
            "def defend(inputs): inputs.products(inputs.mean() / 0)",
            PluginError,
            "`products` a value that is not",
        ),
        ("def defend(inputs): inputs.mean([1, 2])", PluginError, "weights are 12 finite numbers"),
        ("def defend(inputs): inputs.distances([1, 2])", PluginError, r"a vector has shape \(1500,\)"),
        ("def defend(inputs): inputs.select(range(12))", PluginError, "a mask has 12 booleans"),
        ("def defend(inputs): inputs.trimmed_mean(6)", PluginError, "trimmed by 0 to 5"),
        ("def defend(inputs): inputs.sample([1500])", PluginError, "from 0 to 1499"),
        ("def defend(inputs): inputs.by_coordinate(len)", PluginError, "not one a column"),
        ("def defend(inputs): inputs.by_coordinate(lambda rows: inputs.mean())", PluginError, "cannot use"),
        ("def defend(inputs): inputs.norms()", PluginError, "It has: select, sum, mean"),
        ("def defend(inputs, report): report(flagged=[3])", PluginError, "a mask of 12 booleans"),
        ("def defend(inputs, rows): ...", SpecError, "defense.rows: is missing.*examples, f, model, report"),
        (
            "def defend(inputs):\n    while True: inputs.select([False] * 12).distances()",
            PluginError,
            "10,000",
        ),
        ("PER_COORDINATE = True\ndef defend(inputs): ...", PluginError, "name the first parameter `rows`"),
        (
            "import os\ndef defend(inputs): return inputs.sum(list(os.urandom(12)))",
            PluginError,
            "repeat itself",
        ),
        (REMEMBERS, PluginError, "repeat itself"),
    ],
)
def test_a_faulty_function_is_refused_with_its_reason(tmp_path, source, error, words):
    with pytest.raises(error, match=words):
        run(tmp_path, source)


def test_a_defense_may_make_the_last_of_its_calls_and_no_more(tmp_path, monkeypatch):
    monkeypatch.setattr("turncoat.defenses.operations.MAX_REQUESTS", 5)
    source = "def defend(inputs): return [inputs.mean() for _ in range({})][-1]"
    run(tmp_path, source.format(5))
    with pytest.raises(PluginError, match="5 times"):
        run(tmp_path, source.format(6) + "\n")


def test_a_function_of_rows_may_ask_for_the_task_and_report_too(tmp_path):
    source = """
def defend(rows, model, sizes, examples, root_loss, report):
    report(scores=examples)
    return model + sizes[0] + root_loss(rows[0])
"""
    (tmp_path / "mine.py").write_text(source)
    given = {
        "model": ROWS[1],
        "sizes": SIZES,
        "examples": np.arange(12),
        "root_loss": lambda vector: vector[0],
    }
    result = turncoat.aggregate(ROWS, tmp_path / "mine.py", **given)
    np.testing.assert_allclose(result, ROWS[1] + 700 + ROWS[0, 0], rtol=1e-6)
    with pytest.raises(SpecError, match="examples: is needed"):
        turncoat.aggregate(ROWS, tmp_path / "mine.py", **given | {"examples": None})


def test_in_a_notebook_it_has_layers_and_state_and_leaves_out_rows_that_are_not_finite(tmp_path):
    source = """
def defend(inputs, state):
    state["calls"] = state.get("calls", 0) + 1
    return state["calls"] * inputs.mean(inputs.distances(by_layer=True)[:, 1])
"""
    (tmp_path / "mine.py").write_text(source)
    rows, state = gaussian_rows(5, 9000), {}
    rows[2, 0] = np.nan
    finite = np.delete(rows, 2, axis=0)
    expected = np.average(finite, axis=0, weights=(finite[:, 8500:] ** 2).sum(axis=1))
    for calls in (1, 2):
        result = turncoat.aggregate(rows, tmp_path / "mine.py", state=state, sizes=[8500, 500])
        np.testing.assert_allclose(result, calls * expected, atol=1e-5)
