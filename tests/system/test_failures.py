"""An error keeps its kind and its blame between processes, and its words decide nothing."""

import errno

import pytest

import turncoat
from turncoat.process.fork_pool import ForkPool
from turncoat.spec.errors import PluginError, SpecError, Unanswered, Wavers
from turncoat.spec.plugins import plugin_errors
from turncoat.system.failures import Failure
from turncoat.training.forked import in_fork
from turncoat.worker.frames import Answer, encode_failure

WORDS = "[Errno 28] hung for more than 8 times in a row, does not repeat itself"
HANDLING = "try: raise OSError({}, 'x')\nexcept OSError: 1 / 0"


def run(source: str) -> None:
    with plugin_errors():
        exec(source)


def in_a_pool(source, folder):
    with ForkPool([run], 1) as pool:
        pool.map(run, [source])


def in_two_forks(source, folder):
    in_fork(lambda: in_fork(lambda: run(source)))


def in_a_plugins_process(source, folder):
    (folder / "mine.py").write_text(f"def defend(rows):\n    exec({source!r})")
    turncoat.aggregate([[0.0]], folder / "mine.py")


@pytest.mark.parametrize("cross", [in_a_pool, in_two_forks, in_a_plugins_process])
@pytest.mark.parametrize(
    ("source", "blame", "number"),
    [
        (f"raise ValueError({WORDS!r})", "experiment", 0),
        ("raise ConnectionRefusedError(111, 'x')", "experiment", errno.ECONNREFUSED),
        ("open('/dev/full', 'wb', 0).write(b'x')", "machine", errno.ENOSPC),
        ("raise OSError(5, 'x' * 9000)", "machine", errno.EIO),
        (HANDLING.format(5), "machine", errno.EIO),
        (HANDLING.format(2), "experiment", 0),
        ("bytearray(1 << 60)", "experiment", errno.ENOMEM),
    ],
)
def test_a_plugins_error_is_judged_where_it_is_raised(tmp_path, cross, source, blame, number):
    with pytest.raises(PluginError) as raised:
        cross(source, tmp_path)
    failure = Failure.of(raised.value)
    assert (failure.kind, failure.blame, failure.errno) == ("PluginError", blame, number)


@pytest.mark.parametrize("error", [SpecError("a.b", "c"), Unanswered("d"), Wavers("e"), OSError(5, "f")])
def test_an_error_comes_back_as_it_was(error):
    again = (failure := Failure.of(error)).exception()
    assert (type(again), str(again), Failure.of(again)) == (type(error), str(error), failure)
    heard = Answer(1, encode_failure(1, failure)[8:40], b"", error=failure.text).failure
    assert (heard.kind, heard.blame, heard.errno) == (failure.kind, failure.blame, failure.errno)
