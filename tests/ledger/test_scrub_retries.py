"""A keeper stops naming a cause, such as a full disk, soon after that has gone."""

from types import SimpleNamespace

from turncoat.ledger.replication import replicas as module
from turncoat.ledger.replication.scrubbing import ScrubPosition


def test_once_one_step_could_be_put_right_the_others_do_not_wait_their_turns(tmp_path, monkeypatch):
    def wait(seconds):
        clock.now += seconds

    def scrub_step(place):
        del unsound[place]
        return module.SCRUB_STEP_BYTES

    clock, unsound = SimpleNamespace(now=1.0), {ScrubPosition("a", k): "the disk is full" for k in range(25)}
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    replicas = SimpleNamespace(
        _folder=tmp_path, _heads={}, _unsound=unsound, _revision=0, _scrub_step=scrub_step
    )
    module.Replicas.scrub(replicas, SimpleNamespace(is_set=lambda: not unsound, wait=wait))
    assert clock.now < module.TROUBLE_S
