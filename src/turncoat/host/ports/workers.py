"""The host's child processes: its workers and referees, and the inputs that they have sent."""

from collections.abc import Callable

import msgspec
import numpy as np

from turncoat.defenses.defense import without_attacks
from turncoat.host.audits.referees import Referees
from turncoat.host.catching_up.untold_steps import UntoldSteps
from turncoat.host.health.gauges import Gauges
from turncoat.host.ports.base import BasePorts, Config
from turncoat.host.requests.children import ForkServer
from turncoat.host.requests.inputs import Inputs
from turncoat.host.requests.intake import Outboxes
from turncoat.host.requests.workers import Workers
from turncoat.host.services import Services
from turncoat.kernels.switchboard import Switchboard
from turncoat.protocol.draw import without_secrets
from turncoat.protocol.placement import working_machines
from turncoat.protocol.timing import Timing
from turncoat.system.scheduling import (
    confine_threads,
    own_threads,
    spared_for_host,
    starting_off,
    take_short_turns,
)
from turncoat.worker.adoptions import ADOPTED_FOLDER, BULLETIN_BYTES, Bulletin, begin_logs
from turncoat.worker.frames import FirstFrame, ForkServerSetup

AWAKE_PER_CORE, LEAST_AWAKE = 1.25, 8  # workers
SHARING_FACTOR = 2  # for hosts whose workers share all cores, so that the last takes those that others leave


class WorkerPorts(BasePorts):
    def __init__(
        self, config: Config, on_started: Callable[[], None], leave: Callable[[str | None], None]
    ) -> None:
        super().__init__(config, on_started, leave)
        manifest, spec = self._manifest, self._manifest.spec
        self._outboxes = outboxes = Outboxes(manifest.layout)
        public = msgspec.structs.replace(without_secrets(without_attacks(spec, config.bundle)), fault=[])
        self._workers = set[int]()
        descriptors = self._arena.read_only_descriptor, outboxes.descriptor
        bulletin = self._arena.share(np.zeros(BULLETIN_BYTES, np.uint8))
        is_alone = len(working_machines(self._setting)) == 1
        spared = spared_for_host(config.cores, spec.workers) if is_alone else []
        plan = ForkServerSetup(
            public,
            manifest.size,
            str(config.bundle),
            manifest.arithmetic,
            manifest.probe,
            *descriptors,
            self._arena.ref(bulletin),
            self._lab.plugins(),
            manifest.probes,
            config.cores,
            spared,
        )
        self.fork_server = fork_server = ForkServer(config.fork_server_command, plan, leave)
        begin_logs(config.folder / ADOPTED_FOLDER)
        if config.home:  # only now, or the workers would inherit it
            confine_threads(config.home)
        hurried = own_threads() if spared else []
        with starting_off(spared):
            switchboard = Switchboard(manifest.public_keys, config.cores)
        take_short_turns(hurried)
        within_reach = config.cores * (SHARING_FACTOR if config.home and not is_alone else 1)
        switchboard.pace(max(LEAST_AWAKE, int(AWAKE_PER_CORE * within_reach)))
        if spec.exchange.late == "drop":  # or else the step would wait for the answer behind the flood
            switchboard.slow_floods(Timing.flood_frame_s)
        posted = Bulletin(bulletin.data)
        self.host_workers = Workers(
            fork_server,
            switchboard,
            posted,
            self._start_of,
            on_started,
            lambda worker: self.agent.host.on_flood(worker),
            self._lab.has_plugin,
            self._fail,
            outboxes.slate,
            self.has_caught_up,
            spec.has_own_gradient,
        )
        self.untold = UntoldSteps(posted, self.host_workers.adopt, config.folder / ADOPTED_FOLDER)
        self.tell_workers = self.untold.tell
        referees = min(config.cores, max(2, spec.workers // 8))
        scale, spread = self.timing.scale, self.timing.spread
        self.referees = Referees(
            fork_server, spec, referees, scale, on_started, self._fail, outboxes.matched_calls, spread
        )
        gauges = Gauges(config.folder, self.timing.scale)
        self.gauges, self._recovery_work = gauges.read, gauges.recovery
        self.inputs = Inputs(self._arena, config.folder)
        self._services = Services(
            manifest, self._lab, self._arena, self.inputs, self.host_workers, self._inbox
        )

    def _start_of(self, worker: int) -> FirstFrame:
        key = self._config.worker_keys[worker]
        return FirstFrame(
            worker, key, self._lab.script(worker), str(self._config.folder / ADOPTED_FOLDER / f"{worker}.log")
        )

    def has_input(self, worker: int, digest: bytes) -> bool:
        return self.inputs.find(worker, digest) is not None

    def step_of_input(self, worker: int, digest: bytes) -> int | None:
        return self.inputs.step_of(worker, digest)
