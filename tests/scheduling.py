"""A pytest plug-in that decides which tests run, in what order and how many at once (journal/quick-tests.md).

Each of xdist's workers stands for one core. A test books one, or two if it is marked `cluster`, and waits
until they are free. Long tests begin first, so that short ones fill the end.
"""

import compileall
import contextlib
import fcntl
import os
import shlex
import tempfile
import time
from pathlib import Path

import pytest

import turncoat
from turncoat.ledger.quorum.member import find_etcd
from turncoat.spec import SpecError

CLUSTER_CORES = 2
LONGEST_FIRST = ("releases", "service", "plugins", "lab")  # folders
NO_SPINNING = {"OPENBLAS_THREAD_TIMEOUT": "4", "OMP_WAIT_POLICY": "passive"}  # of threads that have no work
UNMARKED = "This test starts etcd. Mark it with @pytest.mark.cluster, so that it books the cores for that."


class Cores:
    """Byte n of a file is locked by whoever has core n, and byte 0 by whoever is next in line."""

    def __init__(self, path, count):
        self._file, self._count = path.open("a"), count
        self.held = set()

    def book(self, wanted):
        fcntl.lockf(self._file, fcntl.LOCK_EX, 1, 0)
        while True:
            for core in range(1, self._count + 1):
                with contextlib.suppress(BlockingIOError):
                    fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, core)
                    self.held.add(core)
                if len(self.held) == min(wanted, self._count):
                    return fcntl.lockf(self._file, fcntl.LOCK_UN, 1, 0)
            time.sleep(0.01)

    def release(self):
        fcntl.lockf(self._file, fcntl.LOCK_UN)
        self.held.clear()


CORES, TELLTALE = pytest.StashKey[Cores](), pytest.StashKey[Path]()


def make_telltale(folder):
    """An `etcd` that runs the real one, and leaves the file `started` beside itself if that is to serve."""
    with contextlib.suppress(SpecError):  # there is no etcd to start
        tell = 'case "$*" in *--data-dir*) : >"${0%/*}/started";; esac'
        (folder / "etcd").write_text(f'#!/bin/sh\n{tell}\nexec {shlex.quote(str(find_etcd()))} "$@"\n')
        (folder / "etcd").chmod(0o755)
    return folder


def starts_cluster(item):
    return item.get_closest_marker("cluster") is not None


def group_of(item):
    """Tests that share a module's fixtures run in one worker, which then makes them once."""
    if item and any(each[-1].scope == "module" for each in item._fixtureinfo.name2fixturedefs.values()):
        return item.nodeid.partition("::")[0] + "+cluster" * starts_cluster(item)
    return None


def urgency(item):
    folders = [item.path.parent.name == name for name in LONGEST_FIRST]
    return starts_cluster(item), group_of(item) is not None, folders


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="of the cluster tests, run only those marked quick")


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers():
    return len(os.sched_getaffinity(0)) - 1


def pytest_configure(config):
    folder = tempfile.TemporaryDirectory(prefix="turncoat-telltale-")
    config.add_cleanup(folder.cleanup)
    config.stash[TELLTALE] = make_telltale(Path(folder.name))
    if hasattr(config, "workerinput"):
        shared = Path(config.option.basetemp).parent
        config.stash[CORES] = Cores(shared / "cores.lock", config.workerinput["workercount"])
    else:
        os.environ.update(NO_SPINNING)
        # Under PYTHONDONTWRITEBYTECODE, each of thousands of processes would compile the package anew.
        compileall.compile_dir(Path(turncoat.__file__).parent, quiet=2)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if config.option.quick:
        slow = {item for item in items if starts_cluster(item) and not item.get_closest_marker("quick")}
        config.hook.pytest_deselected(items=list(slow))
        items[:] = [item for item in items if item not in slow]
    if CORES in config.stash:
        items.sort(key=urgency, reverse=True)
        for item in filter(group_of, items):
            item.add_marker(pytest.mark.xdist_group(group_of(item)))


@pytest.hookimpl(wrapper=True, tryfirst=True)  # so that the wait is no part of a test's time limit
def pytest_runtest_protocol(item, nextitem):
    cores = item.config.stash.get(CORES, None)
    if cores and not cores.held:
        cores.book(CLUSTER_CORES if starts_cluster(item) else 1)
    try:
        return (yield)
    finally:
        goes_on = (
            group_of(item) and group_of(item) == group_of(nextitem) and not item.session.shouldfail
        )  # -x
        if cores and not goes_on:
            cores.release()


@pytest.hookimpl(wrapper=True, specname="pytest_runtest_protocol")
def pytest_watch_for_etcd(item):
    with pytest.MonkeyPatch.context() as patch:
        if not starts_cluster(item):
            patch.setenv("PATH", str(item.config.stash[TELLTALE]), prepend=os.pathsep)
        return (yield)


@pytest.hookimpl(wrapper=True, tryfirst=True)  # so that no expected failure excuses it
def pytest_runtest_makereport(item, call):
    report = yield
    if call.when == "teardown" and (started := item.config.stash[TELLTALE] / "started").exists():
        started.unlink()
        report.outcome, report.longrepr = "failed", f"{UNMARKED}\n{report.longreprtext}"
    return report
