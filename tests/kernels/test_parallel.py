"""`parallel` covers its range once and in order, on any number of threads, and outlasts none of its work."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import PATIENCE_S
from turncoat.kernels.parallel import VALUES_PER_THREAD, parallel, set_threads


@pytest.fixture(autouse=True)
def four_threads():
    set_threads(4)
    yield
    set_threads(1)


def covered(count):
    return [index for run in parallel(range, count) for index in run]


@pytest.mark.parametrize("threads", [0, 1, 2, 3, 7])
def test_the_runs_cover_the_range_in_order(threads):
    set_threads(threads)
    for count in (0, 1, 2, 6, 7, 100):
        assert covered(count) == list(range(count))
        assert len(parallel(range, count)) == max(1, min(threads, count))


def test_the_runs_do_go_on_at_once():
    together = threading.Barrier(4, timeout=PATIENCE_S)
    assert sorted(parallel(lambda start, stop: together.wait(), 4)) == [0, 1, 2, 3]


def test_light_and_nested_work_stays_on_its_thread():
    assert len(parallel(range, 100, 2 * VALUES_PER_THREAD - 1)) == 1
    assert len(parallel(range, 100, 2 * VALUES_PER_THREAD)) == 2
    assert parallel(lambda start, stop: parallel(range, 9), 4) == [[range(9)]] * 4


def test_the_first_error_is_raised_only_after_every_run_has_ended():
    together, ended = threading.Barrier(4, timeout=PATIENCE_S), []

    def work(start, stop):
        together.wait()
        if start in (1, 2):
            raise KeyboardInterrupt(start)
        threading.Event().wait(0.05)
        ended.append(start)

    with pytest.raises(KeyboardInterrupt, match="1"):
        parallel(work, 4)
    assert sorted(ended) == [0, 3]
    assert len(parallel(range, 4)) == 4


def test_callers_on_many_threads_each_get_their_own_results():
    counts = list(range(50)) * 20
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(covered, counts)) == [list(range(count)) for count in counts]


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_starts_with_one_thread():
    if (child := os.fork()) == 0:
        os._exit(parallel(range, 8) != [range(8)])
    assert os.waitpid(child, 0)[1] == 0


def test_long_work_is_cut_into_more_runs_than_there_are_threads():
    set_threads(2)
    runs = parallel(range, 100, long=True)
    assert len(runs) > 2 and [index for run in runs for index in run] == list(range(100))
