"""A resume is noted behind the gap, whichever hosts stayed up and however late the nodes are."""

import pytest

from tests.ledger.rig import Writer, eventually
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.stops import mark_stopped


@pytest.mark.cluster
def test_keepers_note_one_resume_after_most_were_told_to_stop_and_none_after_a_crash(rig):
    (writer := Writer(rig.cluster)).write(2)
    for told in ([0, 1, 2], [1]):
        for keeper in told:
            eventually(lambda k=keeper: mark_stopped(Etcd(rig.cluster), k, [writer.run, "deleted"]) or True)
        rig.stop()
        rig.start()
        rig.ready()
        writer.write(2)
        assert eventually(writer.ledger.resumes).after == {2}
