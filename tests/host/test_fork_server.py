"""The host learns of its fork server's end, however late it looks."""

import os
import sys
from pathlib import Path

import pytest
import uvloop

from tests.host.rig import until
from turncoat.host.requests.children import ForkServer
from turncoat.spec import spec_from_dict
from turncoat.worker.frames import ForkServerSetup

SAY_AND_END = "import os, sys; sys.argv[1] and os.write(int(sys.argv[2]), sys.argv[1].encode())"


@pytest.mark.parametrize("refusal", ["its arithmetic differs", None])
def test_a_fork_server_that_ends_with_frames_unread_is_still_heard(tmp_path, refusal):
    async def main(descriptor):
        spec = spec_from_dict({"workers": 4, "steps": 9}, tmp_path)
        plan, heard = ForkServerSetup(spec, 1, "", 1, b"", descriptor, descriptor, None), []
        fork_server = ForkServer([sys.executable, "-c", SAY_AND_END, refusal or ""], plan, heard.append)
        fork_server._process.wait()  # as a busy host, the loop looks only afterwards
        await until(lambda: heard)
        fork_server._socket.close()
        return heard

    with Path(os.devnull).open() as nothing:
        assert uvloop.run(main(nothing.fileno())) == [refusal]
