"""Every time limit of the protocol. None of them decides a value or a conviction."""

from dataclasses import dataclass

REFERENCE_SIZE = 8_000_000  # parameters up to which the limits hold as written
REFERENCE_WORKERS = 32  # on each of several machines. More are as much work as a larger model


@dataclass(frozen=True)
class Timing:
    scale: float = 1.0  # stretches the limits that grow with the model
    spread: float = 1.0  # the most work that an input takes, over what the quickest two thirds may take

    tick_s = 0.01
    ping_s = 0.05
    poll_s = 0.12  # between reads of etcd
    beat_s = 0.15
    retry_s = 0.1
    dead_s = 0.3  # without a ping or a sign from its kernel, before a machine counts as unheard at any size
    most_grace_s = 2.5  # on crowded cores, on top of the limits on a host's silence and lag

    deadline_factor = 2.5  # times the time that two thirds of the inputs took
    floor_s = 0.2
    grace_share = 0.2  # of the deadline, for many workers who are not awaited
    released_s = 0.02  # after the preview, for held workers who are not awaited
    flood_frame_s = 0.001  # for which a worker who floods is not read, after each unasked frame

    resign_s = 1.0  # leading without enough workers
    holdoff_s = 2.0  # before one who resigned may lead again
    away_s = 5.0  # before a machine's workers restart on the others
    move_s = 10.0  # without a replay for them, before a machine that has lost their momenta takes them home
    muster_s = 30.0  # a run that starts waits this long for machines that are still starting
    muster_unheard_s = 8.0
    stall_s = 2.0  # without a commit before the status says so

    vitals_s = 0.5  # between a host's reports on its machine
    change_s = 1.0  # that it costs to take the work off a machine and to give it back
    probation_s = 7.0  # before it is first tried again
    most_probation_s = 600.0
    absence_s = 10.0  # without a report, before a machine is no longer slow. Without a commit, before none is

    @classmethod
    def for_size(cls, parameters: int) -> "Timing":
        return cls(max(1.0, parameters / REFERENCE_SIZE))

    @classmethod
    def for_hosts(cls, parameters: int, workers: int, machines: int) -> "Timing":
        """Putting out a host that is only busy costs more than waiting for it."""
        load = workers / machines / REFERENCE_WORKERS if machines > 1 else 1.0
        return cls.for_size(round(parameters * max(1.0, load)))

    @property
    def silence_s(self) -> float:
        """Before a host counts as unheard, or a leader that is also unheard as gone."""
        return 0.5 * self.scale

    @property
    def least_silence_s(self) -> float:
        """The same between the leader and a host that nobody hears, once pings have been punctual."""
        return 0.2 * self.scale

    @property
    def congested_silence_s(self) -> float:
        """The same on links that drop packets, where TCP waits 0.2, 0.4 and 0.8 s to send a ping again."""
        return max(2.5, self.silence_s)

    @property
    def usurp_s(self) -> float:
        """Before a leader that hosts hear, but etcd does not, counts as gone."""
        return 2.0 * self.scale

    @property
    def finish_s(self) -> float:
        """For the keepers to store a proposed step, before a change of hosts has it made again."""
        return 0.15 * self.scale

    @property
    def in_step_s(self) -> float:
        """How old a head may be for a host that has reached it to count as caught up."""
        return 1.0 * self.scale

    @property
    def lag_s(self) -> float:
        """The same as the leader judges it, since the others will wait while that host catches up."""
        return 0.6 * self.scale

    @property
    def blind_s(self) -> float:
        """Without a read of etcd, before a host counts as cut off from a majority of the keepers."""
        return 4.0 * self.scale

    @property
    def handover_s(self) -> float:
        """For another host's state to arrive once it has begun to, before the keepers are asked instead."""
        return 3.0 * self.scale

    @property
    def prepare_s(self) -> float:
        """For hosts to stand by for workers, before those move anyway."""
        return 6.0 * self.scale

    @property
    def lapse_s(self) -> float:
        """For which a host goes on standing by, once it is no longer told to."""
        return 1.0 * self.scale

    @property
    def cap_s(self) -> float:
        """The most that a seal waits after two thirds of the inputs are in."""
        return 5.0 * self.scale

    @property
    def cold_floor_s(self) -> float:
        """The floor of the deadline while some host's workers have only just started."""
        return 3.0 * self.scale

    @property
    def first_step_s(self) -> float:
        """Before a run whose first step is sealed counts as stalled. It says what it waits for sooner."""
        return 10.0 * self.scale

    @property
    def stuck_s(self) -> float:
        """The least time before a seal that does not end is given up for a new attempt."""
        return 10.0 * self.scale
