"""Every kernel takes any values, gives the same bits everywhere, and refuses each short buffer."""

import importlib
import itertools
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.kernels.cases import CASES
from turncoat.kernels import buffers, isa
from turncoat.kernels.parallel import set_threads

SEEDS = 30


def bits_of(case, seed):
    """No promise covers the bits of a NaN."""
    with np.errstate(all="ignore"):
        results = list(case(np.random.default_rng(seed)))
        return [np.where(each == each, each, np.nan).tobytes() for each in results]


def replace_everywhere(monkeypatch, function, stand_in):
    for name, module in list(sys.modules.items()):
        if name.startswith("turncoat.") and vars(module).get(function.__name__) is function:
            monkeypatch.setattr(module, function.__name__, stand_in)


@pytest.mark.parametrize("case", CASES)
def test_any_values_give_the_same_bits_on_each_instruction_set_and_any_threads(case, request):
    request.addfinalizer(lambda: set_threads(1))
    for seed in range(SEEDS):
        print("seed", seed)
        results = set()
        for threads, name in enumerate(isa.available(), 1):
            set_threads(threads)
            with isa.forced(name):
                results.add(tuple(bits_of(case, seed)))
        assert len(results) == 1


@pytest.mark.parametrize("case", CASES)
def test_each_buffer_is_refused_if_it_lacks_its_last_item(case, monkeypatch):
    def shortening(make):
        def shortened(array):
            start, end, *rest = make(array)
            return start, end - (next(made) == short), *rest

        return shortened

    for make in buffers.with_end, buffers.strided_span:
        replace_everywhere(monkeypatch, make, shortening(make))
    for seed in range(2):
        made, short = itertools.count(), None
        bits_of(case, seed)
        count = next(made)
        assert count > 2
        for short in range(count):
            print("seed", seed, "buffer", short)
            made = itertools.count()
            with pytest.raises(ValueError, match=r"beyond its arrays|not a packed array"):
                bits_of(case, seed)


def test_the_cases_call_every_kernel(monkeypatch):
    called, call = set(), buffers.call
    replace_everywhere(monkeypatch, call, lambda kernel, *given: (called.add(kernel), call(kernel, *given)))
    for case in CASES:
        bits_of(case, 0)
    missed = set()
    for source in Path(buffers.__file__).with_name("c").glob("*.c"):
        if source.with_suffix(".h").exists():
            lib = importlib.import_module(f"turncoat.kernels._{source.stem}").lib
            missed |= {
                name for name in dir(lib) if callable(each := getattr(lib, name)) and each not in called
            }
    assert missed == {
        "best_isa",
        "set_threads",
        "set_own_runs",
        "spread",
        "free_bytes",
    }  # they take no buffer
