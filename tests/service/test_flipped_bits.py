"""A job on machines of different addresses outlasts a flipped bit in each kind of frame."""

import inspect
import re

import pytest

from tests.host import mispacking
from tests.service.apart import nodes_apart

pytestmark = pytest.mark.cluster

# Machine 1's host spoils each kind once, and at most one between two commits.
FLIPS = """
import sys, threading
from turncoat.exchange.mesh import Mesh
from turncoat.host import real_ports
from turncoat.ledger.client import Ledger
from turncoat.ledger.network import parcels
from turncoat.protocol.record import decode_record

done, turn = set(), threading.Semaphore(0)

def is_due(kind):
    if kind in done or not turn.acquire(blocking=False):
        return False
    done.add(kind)
    sys.stderr.write(f"spoils <{kind}>\\n")
    return True

def flipped(kind, parts):
    data = bytearray(b"".join(bytes(memoryview(part)) for part in parts))
    if not (data and is_due(kind)):
        return parts
    data[len(data) // 2] ^= 1
    return [memoryview(data)]

def adopt(self, version, sound=real_ports.RealPorts.adopt):
    sound(self, version)
    if self._machine == 1:
        turn.acquire(blocking=False)
        turn.release()

def sending(sound):
    def send(self, machine, header, parts=()):
        kind = getattr(frame := real_ports._headers.decode(header), "purpose", "") or type(frame).__name__
        kind = "pieces" if len(getattr(frame, "shape", ())) == 3 else kind
        sound(self, machine, header, flipped(kind, parts))
    return send

def pack_rows(*given, sound=parcels.pack_rows):
    def is_victim(values, like):
        return is_due(f"packed {values.dtype}" + " like another" * bool(like))

    return pack_wrongly(sound, is_victim, *given)

def put(self, keeper, request, parts, *more, sound=Ledger._put):
    return sound(self, keeper, request, flipped(type(request).__name__, parts), *more)

def put_step(self, keeper, files, is_ahead=False, sound=Ledger.put_step):
    # By itself a host sends an aggregate ahead only if the keeper happens to be free. It has 45 steps.
    shape = 8, memoryview(files.aggregate).nbytes // 4 // 8
    if (step := decode_record(files.record).step) > 45:
        self.put_aggregate(keeper, step, files.aggregate, shape)
    return sound(self, keeper, files, is_ahead)

real_ports.RealPorts.adopt, parcels.pack_rows, Ledger._put, Ledger.put_step = adopt, pack_rows, put, put_step
Mesh.send_bulk, Mesh.send_background = sending(Mesh.send_bulk), sending(Mesh.send_background)
"""
ALWAYS = {"Part", "join", "Lent", "PutStep", "PutAggregate"}
PACKED = {"packed int8", "packed int8 like another", "packed float32 like another"}
KINDS = {"sums": {"table", "1 sums", "2 sums", "packed int32 like another"}, "stripes": {"pieces"}}


def test_no_spoilt_frame_commits_convicts_or_ends_the_job(tmp_path):
    sets = "steps=60", "workers=8", "audit.peers=8", "audit.expel=false", "exchange.encoding=int8"
    with nodes_apart(tmp_path, inspect.getsource(mispacking) + FLIPS) as cluster:
        for path, kinds in KINDS.items():
            logs = cluster.assert_as_simulated(
                *sets, "attack=[{name='alie', ids=[0, 7]}]", f"exchange.path={path}"
            )
            assert set(re.findall("spoils <(.*)>", logs)) >= ALWAYS | PACKED | kinds
            assert "values from machine 1 fail their checksum" in logs
