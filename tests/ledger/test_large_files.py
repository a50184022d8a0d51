"""A file can be fetched however long its keeper takes to read it."""

import contextlib

import pytest

from tests.ledger.rig import Rig, Writer
from tests.support import PATIENCE_S
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.network import calls
from turncoat.ledger.network.messages import GetItem
from turncoat.spec.schema import StorageSpec


@pytest.mark.cluster
def test_the_patience_for_a_snapshot_follows_its_size(tmp_path, monkeypatch):
    def call(keepers, keeper, request, *parts, patience_s, sound=calls.Keepers.call, **more):
        if isinstance(request, GetItem) and request.item.kind == "snapshot" and patience_s < 20:
            raise Unavailable(f"keeper {keeper} does not answer (timed out)")
        return sound(keepers, keeper, request, *parts, patience_s=PATIENCE_S, **more)

    with contextlib.closing(Rig(tmp_path)) as rig:
        rig.start()
        rig.ready()
        with contextlib.closing(Writer(rig.cluster, storage=StorageSpec(snapshot_every=1))) as writer:
            writer.write(1)
            snapshot = writer.files(1)[0].snapshot
            monkeypatch.setattr(calls.Keepers, "call", call)
            with pytest.raises(Unavailable, match="timed out"):  # a small one gets no more time
                writer.ledger.history().snapshot(1)
            monkeypatch.setattr(calls, "SLOW_READ_BYTES_PER_S", len(snapshot) / 20)
            assert writer.ledger.history().snapshot(1) == snapshot
