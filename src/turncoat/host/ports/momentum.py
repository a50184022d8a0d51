"""The copies of the workers' momentum, and how what is lost of it comes back."""

from collections.abc import Callable, Collection
from dataclasses import replace
from functools import partial

from turncoat.exchange.mesh import Directory
from turncoat.host.catching_up.lost_momentum_checkpoints import LostMomentumCheckpoints
from turncoat.host.catching_up.quick_replay import QuickReplay
from turncoat.host.catching_up.recovery import Recovery
from turncoat.host.catching_up.trailing import Shares
from turncoat.host.catching_up.understudies import Understudies
from turncoat.host.copies.copy_server import CopyServer
from turncoat.host.copies.left_momenta import LeftMomenta
from turncoat.host.copies.lone_copy import LoneCopy
from turncoat.host.copies.momentum_copies import CopyFolder, Holders
from turncoat.host.copies.recent_models import RecentModels
from turncoat.host.copies.rolling_copy import RollingCopy
from turncoat.host.copies.window_copy import Confirmer, WindowCopy
from turncoat.host.ports.base import Config
from turncoat.host.ports.step import StepPorts
from turncoat.ledger.files.window import hosts_hold_window
from turncoat.ledger.network.wire import Channel
from turncoat.protocol.messages import (
    Begin,
    Preview,
)
from turncoat.protocol.model_turns import shifts_for
from turncoat.protocol.placement import (
    place_workers,
    working_machines,
)
from turncoat.protocol.ports import Setting, Version
from turncoat.protocol.record import ChainState
from turncoat.protocol.stalls import MENDING, REPEATING
from turncoat.worker.hooks import Sent
from turncoat.worker.understudy import BIRTH


class MomentumPorts(StepPorts):
    def __init__(
        self, config: Config, on_started: Callable[[], None], leave: Callable[[str | None], None]
    ) -> None:
        super().__init__(config, on_started, leave)
        spec, layout, cluster, setting = (
            self._manifest.spec,
            self._manifest.layout,
            config.cluster,
            self._setting,
        )
        scale = self.timing.scale
        self.copies = CopyFolder(config.folder, config.disks_beside)
        self._holders = holders = partial(Holders, cluster, self._directory, scale)
        rolling: Callable[..., RollingCopy] = LoneCopy if config.disks_beside else RollingCopy
        if self._holds_window(setting):
            confirmer = Confirmer(self._ledger, holders())
            rolling = partial(WindowCopy, keepers=cluster.keepers, confirmer=confirmer)
        self._rolling = rolling(
            spec,
            self._machine,
            self.inputs,
            self.copies,
            holders(),
            self._inbox,
            not self._has_distant_keepers,
        )
        self._quick: QuickReplay | None = None
        if spec.has_momentum and self._peers(setting):
            recent = RecentModels(self._arena, 0, 0)
            fork = partial(self._inbox.ask, self.fork_server.fork, BIRTH)
            understudies = Understudies(recent, self._arena, fork, config.cores, scale)
            self._quick = QuickReplay(understudies, self.inputs, holders)
        self._shares = Shares(layout, scale) if self._peers(setting) else None
        helpers = self._quick, self._recovery_work
        self._copy_server = CopyServer(
            self.inputs,
            self.copies,
            self._inbox,
            config.replay,
            self._directory,
            self._fail,
            scale,
            *helpers,
            self._shares,
        )
        self._recovery = Recovery(
            spec,
            layout.input_bytes,
            self._machine,
            place_workers(setting),
            self.inputs,
            self._inbox,
            holders,
            self._fail,
            scale,
            self._troubles,
            LeftMomenta(spec, config.shelf, self._arena, self.inputs, self._ledger.history()),
            *helpers,
            leave=leave,
            history=self._ledger.history(),
        )
        self._momentum_checkpoints = LostMomentumCheckpoints(
            spec, self._ledger.history(), self._recovery, self._inbox, self._on_owed, scale
        )
        self._take_turns()

    def _holds_window(self, setting: Setting) -> bool:
        holders = len({*working_machines(setting)} - {*setting.keepers})
        return hosts_hold_window(setting.spec, 4 * self._manifest.layout.padded, holders)

    def _take_turns(self) -> None:
        """At keeping the recent models, with the machines that the run has now."""
        machines = working_machines(setting := self._setting)
        if self._quick and self._machine in machines:
            shifts = shifts_for(setting.spec, self._manifest.layout, len(machines))
            self._quick.recent.rank, self._quick.recent.shifts = machines.index(self._machine), shifts
            self._setting = replace(setting, keeps_models=bool(shifts))

    def _directory(self) -> Directory:
        """Of the hosts that are heard, and worth asking for copies. Not for the loop's thread."""
        shunned = self.agent.slow_links() if self._recovery.shuns_slow_links else ()
        return self._mesh.directory([m for m in self._inbox.ask(self.agent.donors, -1) if m not in shunned])

    def on_visit(self, channel: Channel) -> None:
        self._copy_server.serve(channel)

    def recover_momenta(self, chain_state: ChainState, workers: Collection[int]) -> None:
        self._recovery.start(chain_state, workers, partial(self.agent.host.on_momenta_recovered, workers))

    def copy_momenta(self, begin: Begin, version: Version, replay_from: int) -> None:
        members = self._holders_in(begin)
        self._rolling.on_version(version, members)
        self._rolling.on_committed(version.chain_state, replay_from, members)
        self._momentum_checkpoints.on_committed(version.chain_state)
        self._recovery.on_committed(version.chain_state, begin)

    def _holders_in(self, begin: Begin) -> list[int]:
        """A machine that is leaving gets no new copies."""
        leaving = set(self._setting.leaving) - {self._machine}
        return [member.machine for member in begin.members if member.machine not in leaving]

    def oldest_copy(self, chain_state: ChainState) -> int:
        owes = bool(self.agent.host.storing.owed)
        return min(
            self._rolling.oldest(chain_state), self._momentum_checkpoints.needed_from(chain_state, owes)
        )

    def _on_owed(self, step: int, sent: Sent) -> None:
        self.inputs.add(step, sent)
        self.agent.host.storing.owed.setdefault(sent.digest, sent.worker)

    def wind_up(self, begin: Begin, chain_state: ChainState) -> str:
        machines = [member.machine for member in begin.members]
        absent = [worker for worker, machine in enumerate(begin.placement) if machine not in begin.boots]
        mends = self._momentum_checkpoints.wind_up(
            chain_state, absent if machines[-1] == self._machine else []
        )
        return REPEATING if self.referees.wind_up() else MENDING * mends

    def preview(self, begin: Begin, version: Version, preview: Preview) -> None:
        def on_previewed(undrafted: Collection[int]) -> None:
            self._rolling.on_crafted(preview.step, self._intake.crafted, self._holders_in(begin))
            self.agent.host.on_previewed(undrafted)

        if self._may_work():
            self._runner.preview(begin, version, preview, on_previewed)
