"""A researcher's own defense."""

import gc
from pathlib import Path

import numpy as np
import pytest

import turncoat
from tests.defenses import plain
from tests.defenses.hosts import assert_same_bits_everywhere
from tests.defenses.made import all_of, defense_of, encoded, gaussian_rows, padded, pieces_of
from turncoat.defenses import Context, combine, whole
from turncoat.kernels.parallel import set_threads
from turncoat.plugins.process import plugin_at
from turncoat.spec import PluginError, SpecError
from turncoat.spec.memory import unpack_state

EXAMPLES = Path(__file__).parents[2] / "examples"
ROWS = gaussian_rows(12, 200)


def run(folder, source, **table):
    (folder / "mine.py").write_text(source)
    pieces, values = pieces_of(ROWS, "int8")
    defense = defense_of(12, folder, file="mine.py", **table)
    return combine(defense, pieces, padded(pieces.layout, 2)).aggregate.ravel(), values


def test_a_function_of_rows_gets_f_the_start_and_its_settings_but_no_padding(tmp_path):
    source = "def defend(rows, f, start, factor):\n    return rows[f] + factor * start + 1"
    result, values = run(tmp_path, source, f=3, factor=10)
    np.testing.assert_allclose(result[:200], values[3, :200] + 21, rtol=1e-6)
    assert not result[200:].any()


def test_a_function_of_distances_works_on_whole_vectors(tmp_path):
    source = "def defend(distances):\n    sums = distances.sum(axis=1)\n    return sums == sums.min()"
    result, values = run(tmp_path, source, scope="whole")
    np.testing.assert_allclose(result, values[plain.pair_distances(values).sum(axis=1).argmin()], rtol=1e-6)


def test_the_example_follows_first_stages(tmp_path):
    source = (EXAMPLES / "winsorized_mean.py").read_text()
    result, values = run(tmp_path, source, f=2, before=["arc"], scope="slice", extra=1)
    rows = plain.arc(values[:, :64], 2)
    ordered = np.sort(rows, axis=0)
    np.testing.assert_allclose(result[:64], rows.clip(ordered[3], ordered[-4]).mean(axis=0), atol=1e-5)


EVERYTHING = """
def columns(size, step):
    return [size - 1, step, step, 0]

def defend(
    rows, distances, products, norms, root, root_products, root_norm, sample, start, workers, step, f, state
):
    seen = dict(locals())
    state.update(seen, state=None, rows=rows.copy())
    rows[:] = 1
    return rows[0]
"""


@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_a_function_gets_all_that_it_names_on_whole_vectors_even_beside_a_huge_input(tmp_path, encoding):
    (tmp_path / "mine.py").write_text(EVERYTHING)
    pieces, values = pieces_of(ROWS * np.where(np.arange(12) == 3, 1e30, 1)[:, None], encoding)
    workers, root = np.array([0, 3, 4, 7, 8, 11]), padded(pieces.layout, ROWS[0])
    defense, context = defense_of(12, tmp_path, file="mine.py", f=2), Context(9, root=root.ravel)
    combined = combine(defense, pieces.select(workers), padded(pieces.layout, 2), context)
    assert combined.aggregate.sum() == 200
    seen, rows = unpack_state(combined.memory["defense"]), values[workers, :200]
    norms = np.linalg.norm(rows, axis=1)
    np.testing.assert_allclose((seen["products"] - rows @ rows.T) / np.outer(norms, norms), 0, atol=1e-6)
    expected = {
        "rows": rows,
        "distances": plain.pair_distances(rows),
        "norms": norms,
        "root": ROWS[0],
        "root_products": rows @ ROWS[0],
        "root_norm": np.linalg.norm(ROWS[0]),
        "sample": rows[:, [199, 9, 9, 0]],
        "start": np.full(200, 2),
        "workers": workers,
        "step": 9,
        "f": 2,
    }
    for name, value in expected.items():
        np.testing.assert_allclose(seen[name], value, rtol=1e-5, err_msg=name)


STAGES = {
    "drops": (
        "def stage(norms):\n    return norms <= sorted(norms)[7]",
        lambda rows, norms: rows[norms.argsort()[:8]],
    ),
    "scales": ("def stage(norms):\n    return 1 / norms", lambda rows, norms: rows / norms[:, None]),
    "replaces": ("def stage(rows):\n    return rows[:, ::-1]", lambda rows, norms: rows[:, ::-1]),
}


@pytest.mark.parametrize("kind", STAGES)
def test_a_first_stage_drops_scales_or_replaces_the_inputs(tmp_path, kind):
    source, define = STAGES[kind]
    (tmp_path / "first.py").write_text(source)
    pieces, values = pieces_of(ROWS, "int8")
    defense = defense_of(12, tmp_path, name="trimmed_mean", f=5, scope="whole", before=[{"file": "first.py"}])
    rows = define(values[:, :200], np.linalg.norm(values, axis=1))
    result = combine(defense, pieces, padded(pieces.layout, 0)).aggregate.ravel()
    np.testing.assert_allclose(result[:200], plain.trimmed_mean(rows, (len(rows) - 1) // 2), atol=1e-6)


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("stage", STAGES)
def test_hosts_and_owners_get_the_same_bits_from_plugins_on_whole_vectors(tmp_path, stage, encoding):
    (tmp_path / "first.py").write_text(STAGES[stage][0])
    (tmp_path / "mine.py").write_text(EVERYTHING.replace("rows[:] = 1", "rows[0] += rows[1]"))
    layout, inputs = encoded(gaussian_rows(12, 1500), encoding, slices=20)
    defense = defense_of(12, tmp_path, file="mine.py", before=[{"file": "first.py"}])
    start = padded(layout, 0.5)
    context = Context(3, root=start.ravel)
    expected = combine(defense, all_of(layout, inputs), start, context)
    assert_same_bits_everywhere(defense, layout, inputs, start, context, expected)


def test_a_stored_runs_setting_keeps_a_name_that_is_now_offered(tmp_path):
    source = "def defend(rows, norms, step=0.5):\n    return rows[0] * 0 + norms + step"
    assert run(tmp_path, source, norms=3)[0][0] == 3.5


@pytest.mark.parametrize(
    ("source", "size", "words"),
    [
        ("def defend(rows, state=None): ...", 100, "defense.state: has a default"),
        (
            "PER_COORDINATE = True\ndef defend(rows): return rows[0] / rows.max()",
            100,
            "depends on the others",
        ),
        ("def defend(rows): ...", 10**8, "at most 1,073,741,824 values"),
    ],
)
def test_a_new_run_refuses_a_function_that_would_not_be_run_as_it_is_meant(tmp_path, source, size, words):
    (tmp_path / "mine.py").write_text(source)
    with pytest.raises((SpecError, PluginError), match=words):
        defense_of(12, tmp_path, file="mine.py", scope="whole").vet(12, size)


@pytest.mark.parametrize(
    ("source", "table", "error", "words"),
    [
        ("def defend(rows):\n    return 1 / 0", {}, PluginError, r'mine.py", line 2(.|\n)*ZeroDivisionError'),
        ("def defend(rows):\n    return rows", {}, PluginError, r"shape \(64,\)"),
        ("def defend(rows):\n    return rows[0] * float('nan')", {}, PluginError, "not finite"),
        ("def defense(rows): ...", {}, PluginError, "does not define"),
        ("defend = 3", {}, PluginError, "must be a function"),
        ("def defend(rows, level=1): ...", {"levle": 2}, SpecError, 'mean "level"'),
        ("def defend(rows, level): ...", {}, SpecError, "defense.level: is missing"),
        ("def defend(rows, state): ...", {"scope": "slice"}, SpecError, 'accepts only "whole"'),
        ("def defend(norms, nrms): ...", {}, SpecError, 'defense.nrms: is missing.*mean "norms"'),
        ("def defend(state, rows): ...", {}, PluginError, "first parameter"),
        ("def defend(sample): ...", {}, PluginError, 'does not define "columns"'),
        ("def columns(size): return [size]\ndef defend(sample): ...", {}, PluginError, "from 0 to 199"),
        ("PER_COORDINATE = True\ndef defend(rows, norms): ...", {}, PluginError, "more than its own"),
        (
            "def defend(norms, state):\n    state[0] = open\n    return norms",
            {},
            PluginError,
            "can hold only",
        ),
        (
            "calls = [0]\ndef defend(norms):\n    calls[0] += 1\n    return norms * calls",
            {},
            PluginError,
            "repeat",
        ),
        (
            "def stage(norms): return 0 * norms\ndefend = stage",
            {"before": {"file": "mine.py"}},
            PluginError,
            "every",
        ),
    ],
)
def test_a_faulty_plugin_is_refused_with_its_reason(tmp_path, source, table, error, words):
    with pytest.raises(error, match=words):
        run(tmp_path, source, **table)


def test_whole_rows_are_given_twice_in_a_step_and_a_run_says_what_they_cost(experiment, flag):
    source = (
        "def defend(rows, step, log):\n    open(log, 'a').write(f'{step} ')\n    return rows.mean(axis=0)"
    )
    (experiment.spec.parent / "mine.py").write_text(source)
    experiment.add(f'[defense]\nfile = "mine.py"\nlog = "{flag}"\n')
    experiment.plant("import turncoat.defenses.defense as it\nit.SLOW_ROWS_VALUES = 1")
    said = experiment.turncoat(
        "simulate", experiment.spec, "--out", experiment.out, "--cores=2", "--set=steps=5"
    )
    assert sorted(flag.read_text().split()) == sorted("12345" * 2)
    assert (
        said.count("mine.py takes whole `rows`") == 2 and "`defend(inputs)`" in said
    )  # first, and as a note


def test_the_rows_of_a_process_that_has_ended_are_not_left_to_a_collection_on_the_hosts_loop(tmp_path):
    def mapped():
        return Path("/proc/self/maps").read_text().count("turncoat-plugin")

    (tmp_path / "mine.py").write_text("def defend(rows): return rows[0]")
    gc.collect()
    gc.disable()
    try:
        before = mapped()
        with plugin_at(tmp_path / "mine.py").server(anew=True) as own:
            own.lend((100, 100), np.float32)
            assert mapped() == before + 1
        assert mapped() == before
    finally:
        gc.enable()


@pytest.mark.parametrize("size", [64, 4096, 9000])
def test_the_two_calls_on_many_rows_run_at_once_and_get_every_value(tmp_path, monkeypatch, flag, size):
    (tmp_path / "mine.py").write_text(f"""
import os, time

def defend(rows):
    open("{flag}", "a").write(f"{{os.getpid()}} ")
    while len(set(open("{flag}").read().split())) < 2:
        time.sleep(0.01)
    return rows[0] + 2 * rows[-1]
""")
    monkeypatch.setattr(whole, "VALUES_WORTH_A_THREAD", 0)
    set_threads(2)
    rows = gaussian_rows(3, size).astype(np.float32)
    assert turncoat.aggregate(rows, tmp_path / "mine.py").tolist() == (rows[0] + 2 * rows[-1]).tolist()
