"""A run's last step waits for a mark's inputs whose loss came before the mark."""

from types import SimpleNamespace

from turncoat.host.catching_up import lost_momentum_checkpoints
from turncoat.host.catching_up.recovery import Recovery
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import NOTHING
from turncoat.spec.schema import Spec, StorageSpec


def test_a_momentum_that_is_still_lost_at_the_end_is_got_back_for_the_mark(monkeypatch):
    def at(step):
        return ChainState(step=step, basis=b"", momenta=[b"here", b"lost", NOTHING, b"far"], convicted=[])

    mended, spec = [], Spec(workers=4, steps=104, storage=StorageSpec(inputs_every=100))
    monkeypatch.setattr(
        lost_momentum_checkpoints, "start_thread", lambda name, work, *wanted: mended.append(wanted)
    )
    inputs = SimpleNamespace(find=lambda _, digest: digest if digest == b"here" else None)
    recovery = Recovery(spec, 1, 0, [0, 0, 0, 1], inputs, None, None, None)
    marks = lost_momentum_checkpoints.LostMomentumCheckpoints(spec, None, recovery, None, None)
    marks.place([0, 1, 2])
    marks.on_committed(at(97))
    assert marks.wind_up(at(103), []) and marks.wind_up(at(103), [])
    assert mended == [(100, {1})]
