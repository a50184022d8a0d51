"""An error in an input that was asked for early counts only if the step under it is recorded."""

import asyncio
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from tests.host.rig import WORKER, Rig, until
from turncoat.host.requests.candidate_watch import CandidateWatch
from turncoat.host.requests.roll_call import RollCall
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import NOTHING
from turncoat.system.failures import Failure
from turncoat.worker.frames import encode_failure

CANDIDATE, OTHER = b"candidate".ljust(32), b"other".ljust(32)


def play(folder, scene):
    """The worker has a plug-in attack, and is asked on a candidate for step 4."""

    async def main():
        with closing(Rig(folder, b"attacks")) as rig:
            workers, rig.failures = rig.host_workers, []
            member, workers._fail = workers._members[WORKER], rig.failures.append
            member.roll_call, member.on_candidate = RollCall(WORKER), CandidateWatch(member.watch.slate)
            first = ChainState.initial(rig.manifest, NOTHING)

            def record(step, basis, expelled=(), is_committed=False):
                workers.on_recorded(replace(first, step=step, basis=basis), expelled, is_committed)

            record(3, NOTHING, is_committed=True)
            state = rig.arena.share(np.zeros((2, rig.layout.padded), np.float32))
            rig.intake.ask(Version(replace(first, step=4, basis=CANDIDATE), state), {WORKER: NOTHING}, 1.0)
            await scene(rig, await rig.request(), record)

    asyncio.run(main())


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(
    ("basis", "expelled", "counts"), [(CANDIDATE, (), True), (OTHER, (), False), (CANDIDATE, {WORKER}, False)]
)
def test_an_error_awaits_the_record(tmp_path, is_late, basis, expelled, counts):
    async def scene(rig, request, record):
        if is_late:
            rig.intake.cancel([WORKER])
            await rig.request()  # the roll call
        await rig.say(encode_failure(request.number, Failure("too large")))
        if not is_late:
            await rig.run_check()
        await until(lambda: rig.host_workers._footing._failures)
        assert not rig.failures
        record(4, basis, expelled)
        record(4, basis, expelled, is_committed=True)
        record(5, OTHER, expelled, is_committed=True)
        assert len(rig.failures) == counts and not rig.host_workers._footing._failures

    play(tmp_path, scene)


def test_a_request_that_kills_its_worker_is_put_off_until_the_record(tmp_path):
    async def scene(rig, request, record):
        await rig.die(9)
        member = rig.host_workers._members[WORKER]
        await until(lambda: member.child.pid)
        assert member.on_candidate.put_off == [request.number]
        record(4, CANDIDATE)
        assert await rig.request() == request and not member.on_candidate.put_off

    play(tmp_path, scene)
