"""Under local epochs, a host's reports leave the largest shard the time that it needs."""

from unittest.mock import MagicMock

from msgspec.structs import replace

from tests.protocol.made import make_spec
from tests.simulation.arithmetic import initial_version
from turncoat.protocol.host import Host
from turncoat.protocol.messages import Arrived, Attempt, Begin, Member
from turncoat.protocol.ports import Setting
from turncoat.spec.schema import WorkerSpec


def test_the_time_that_a_host_takes_to_ask_counts_as_its_workers():
    spec = replace(make_spec(4), worker=WorkerSpec(local_epochs=1))
    ports, version = MagicMock(), initial_version(spec)
    ports.now.return_value, ports.held.return_value = 10.0, 0
    ports.is_at_work_on_inputs.return_value = False

    def ask_slowly(*_):
        ports.now.return_value += 0.5
        return 0.0

    ports.ask_inputs.side_effect = ask_slowly
    host = Host(Setting(spec, 1, [1.0], [0]), ports, 0, 1)
    host._adopt(version)
    host.on_begin(0, Begin(Attempt(1, 1), 0, version.record_hash, [Member(0, 1, 0, 1)], [0] * 4))
    ports.now.return_value += 0.25
    host.on_tick()
    first = next(call.args[1] for call in ports.send.call_args_list if isinstance(call.args[1], Arrived))
    assert first.open_s >= 0.5
