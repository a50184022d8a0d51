"""Faults that load.py lacks. Each is recorded as its nearest kind, with its name as text."""

import errno
import itertools
import os
import resource
import shutil
import signal
import subprocess
import time
from contextlib import suppress

import net
import psutil

PORTS = {"store": "7400", "etcd": "7401", "raft": "7402", "http": "7403", "hosts": "7404-7435"}
KINDS = {}


def fault(like):
    def note(function):
        KINDS[function.__name__] = (like, function)
        return function

    return note


def flip(rng, path, count=1):
    with suppress(OSError, ValueError, IndexError), path.open("r+b") as f:
        for _ in range(count):
            at = rng.randrange(path.stat().st_size)
            f.seek(at)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 1 << rng.randrange(8)]))


def keep_full(disks, seconds):
    end = time.time() + seconds
    while time.time() < end:
        [d.fill() for d in disks]
        time.sleep(0.2)


def no_inodes(disks, seconds):
    end, names = None, itertools.count()
    for d in disks:
        assert os.path.ismount(d.mnt)
        (d.mnt / "many").mkdir()
    while end is None or time.time() < end:
        for d in disks:
            try:
                while True:
                    os.mknod(d.mnt / "many" / str(next(names)))
            except OSError as e:
                assert e.errno == errno.ENOSPC
        end = end or time.time() + seconds
        time.sleep(0.2)
    for d in disks:
        shutil.rmtree(d.mnt / "many")


@fault("full")
def inodes(C, disks, ms, d, rng, name):
    no_inodes([disks[m] for m in ms], d + 4)


@fault("fullall")
def inodesall(C, disks, ms, d, rng, name):
    no_inodes([disks[m] for m in ms], d + 4)


def restart_on_full(C, disks, ms, d, stop):
    keep_full([disks[m] for m in ms], 1.5)
    for m in ms:
        C.nodes[m].send_signal(stop)
    end = time.time() + 40
    while any(C.nodes[m].poll() is None for m in ms) and time.time() < end:
        keep_full([disks[m] for m in ms], 0.1)
    late = [m for m in ms if C.nodes[m].poll() is None]
    for m in ms:
        C.kill(m)
        disks[m].fill()
        C.start(m)
    keep_full([disks[m] for m in ms], d + 2)
    exits = {m: C.nodes[m].poll() for m in ms}
    for m in ms:
        disks[m].unfill()
        if exits[m] is not None:  # as systemd would
            C.kill(m)
            C.start(m)
    return f"late {late} exits {exits}"


@fault("full")
def fullterm(C, disks, ms, d, rng, name):
    return restart_on_full(C, disks, ms, d, signal.SIGTERM)


@fault("full")
def fullkill(C, disks, ms, d, rng, name):
    return restart_on_full(C, disks, ms, d, signal.SIGKILL)


@fault("fullall")
def fullkillall(C, disks, ms, d, rng, name):
    return restart_on_full(C, disks, ms, d, signal.SIGKILL)


@fault("power")
def fullpower(C, disks, ms, d, rng, name):
    (k,) = ms
    keep_full([disks[k]], d / 2 + 1)
    C.signal(k, signal.SIGSTOP)
    disks[k].shut()
    C.kill(k)
    assert disks[k].close()
    disks[k].mount()
    C.start(k)
    time.sleep(3)
    with suppress(FileNotFoundError):
        disks[k].unfill()


@fault("slow")
def stutter(C, disks, ms, d, rng, name):
    """A disk that answers only now and then."""
    (k,), end, hold = ms, time.time() + d + 12, rng.choice([0.3, 1, 2, 3.5, 5])
    while time.time() < end:
        disks[k].freeze()
        try:
            time.sleep(hold)
        finally:
            disks[k].thaw()
        time.sleep(0.1)
    return f"{hold} s"


@fault("pauseall")
def hangall(C, disks, ms, d, rng, name):
    try:
        [disks[m].freeze() for m in ms]
        time.sleep(d)
    finally:
        [disks[m].thaw() for m in ms]


@fault("term")
def hangterm(C, disks, ms, d, rng, name):
    """Stopped while its disk hangs."""
    (k,) = ms
    disks[k].freeze()
    try:
        time.sleep(rng.choice([0.5, 5]))
        C.nodes[k].terminate()
        time.sleep(d)
    finally:
        disks[k].thaw()
    with suppress(subprocess.TimeoutExpired):
        C.nodes[k].wait(40)
    code = C.nodes[k].poll()
    C.kill(k)
    C.start(k)
    return f"exit {code}"


@fault("loss")
def cap(C, disks, ms, d, rng, name):
    (k,), mbit = ms, rng.choice([1, 5, 20])
    C.cap(k, mbit)
    try:
        time.sleep(d + 12)
    finally:
        net.sh(f"tc qdisc del dev to{k} root")
    return f"{mbit} Mbit/s"


@fault("loss")
def port(C, disks, ms, d, rng, name):
    """A firewall's rule for one service of one machine."""
    (k,), which = ms, rng.choice(list(PORTS))
    way = rng.choice(["daddr", "saddr"])
    C.net(name, [f"ip {way} {net.addr(k)} tcp dport {PORTS[which]} drop"])
    time.sleep(d + 12)
    return f"{which} {way}"


@fault("rot")
def rotblobs(C, disks, ms, d, rng, name):
    files = list(C.disk(ms[0]).glob("node/blobs/*"))
    for p in rng.sample(files, len(files) // 2):
        flip(rng, p)


@fault("rot")
def rotlogs(C, disks, ms, d, rng, name):
    """In the half of a live log that was saved long ago."""
    for p in C.disk(ms[0]).glob("node/live/*/*.jsonl"):
        with suppress(OSError), p.open("r+b") as f:
            if f.read(1) == b"{" and time.time() - p.parent.joinpath("bundle").stat().st_mtime > 20:
                f.seek(0)
                f.write(b"z")


@fault("kill")
def rotcopies(C, disks, ms, d, rng, name):
    """A host is lost while the copies on one other machine are corrupt."""
    (k,) = ms
    other = rng.choice([m for m in range(C.count) if m != k])
    files = [p for p in C.disk(other).glob("runs/*/copies-1/**/*") if p.is_file()]
    for p in files:
        flip(rng, p)
    C.kill(k)
    time.sleep(d / 2)
    C.start(k)
    return f"{len(files)} on {other}"


@fault("term")
def rotparents(C, disks, ms, d, rng, name):
    (k,) = ms
    C.term(k)
    C.kill(k)
    files = [p for p in C.disk(k).glob("runs/*/parents-1/**/*") if p.is_file()]
    for p in files:
        flip(rng, p)
    C.start(k)
    return f"{len(files)} files"


@fault("kill")
def rotetcd(C, disks, ms, d, rng, name):
    (k,) = ms
    if not C.keepers_ready():
        return "none"
    live = rng.random() < 0.5
    if not live:
        C.kill(k)
    for p in C.disk(k).glob("etcd/member/snap/db"):
        flip(rng, p, 200)
    time.sleep(d / 2)
    C.kill(k)
    C.start(k)
    return f"live={live}"


@fault("loss")
def files(C, disks, ms, d, rng, name):
    """Its processes can open no further file or socket."""
    before, end = {}, time.time() + d + 2
    usual = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    for p in C.procs(ms[0]):
        with suppress(psutil.Error):
            before[p] = p.rlimit(resource.RLIMIT_NOFILE)
            p.rlimit(resource.RLIMIT_NOFILE, (3, before[p][1]))
    time.sleep(end - time.time())
    for p in C.procs(ms[0]):
        with suppress(psutil.Error):
            hard = p.rlimit(resource.RLIMIT_NOFILE)[1]
            p.rlimit(resource.RLIMIT_NOFILE, before.get(p, (min(hard, usual), hard)))


@fault("slow")
def crawl(C, disks, ms, d, rng, name):
    """A processor that runs a fifth of the time, for long enough to be named."""
    end = time.time() + d + 15
    while time.time() < end:
        ps = C.procs(ms[0])
        for sig, rest in [(signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02)] * 10:
            for p in ps:
                with suppress(psutil.Error):
                    p.send_signal(sig)
            time.sleep(rest)


@fault("full")
def flicker(C, disks, ms, d, rng, name):
    """Another program fills the disk, fails, deletes its file and tries again."""
    end = time.time() + d
    while time.time() < end:
        disks[ms[0]].fill()
        time.sleep(rng.choice([0.02, 0.1, 0.5]))
        disks[ms[0]].unfill()
        time.sleep(rng.choice([0.1, 0.5]))


@fault("loss")
def tmpfull(C, disks, ms, d, rng, name):
    """Its temporary folder is full, and its node's disk is not."""
    folder, end = C.folder / f"tmp{ms[0]}", time.time() + d + 6
    assert os.path.ismount(folder)
    while time.time() < end:
        with suppress(OSError), (folder / "filler").open("ab", buffering=0) as f:
            while True:
                f.write(bytes(1 << 20))
        time.sleep(0.2)
    (folder / "filler").unlink()
