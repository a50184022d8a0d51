"""What jobs need of a cluster's disks, and whether they could ever have it. It does no I/O."""

from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from turncoat.bundle.disk import Disk, disk_of, in_gb, with_storage_that_fits
from turncoat.bundle.needs import ETCD_DISK_BYTES
from turncoat.ledger.cluster import Cluster
from turncoat.queue.errors import BadRequest
from turncoat.queue.job import Health, Job
from turncoat.queue.machine.bundle_builder import Checked
from turncoat.queue.policy.demand import DISK_RESERVE_BYTES, Demand, is_full, need_of
from turncoat.queue.policy.pool import most_without_disk
from turncoat.spec import Spec


def disk_of_job(
    spec: Spec, size: int, data_bytes: int, cluster: Cluster, width: int, logged_bytes: int = 0
) -> Disk:
    """With its bundle, and with a host on each keeper's machine. A host copies all of a bundle but tokens."""
    disk = disk_of(spec, size, width, max(0, width - len(cluster.keepers)), logged_bytes)
    bundle = 4 * size + data_bytes
    files = bundle + (4 * size if spec.data.name == "tokens" else bundle)
    keeper = ETCD_DISK_BYTES + disk.keeper + disk.keepers_host + files
    return Disk(disk.kept + bundle, keeper, disk.host + files, 0)


class Disks:
    """The room that machines would have once the jobs under way had ended, at best.

    A full disk is a failure that somebody will mend, so all of it counts. An unknown one holds anything.
    """

    def __init__(self, cluster: Cluster, healths: Mapping[int, Health], live: Iterable[Job]) -> None:
        self._cluster, begun = cluster, [job for job in live if job.started]

        def room_of(machine: int) -> float:
            if (health := healths.get(machine)) is None:
                return float("inf")
            if machine in cluster.keepers:
                lent = sum(need_of(job, cluster.keeper_set).disk_bytes for job in begun) / len(
                    cluster.keepers
                )
            else:
                lent = sum(job.need.host_disk_bytes for job in begun if machine in job.machines)
            free = health.disk_bytes if is_full(health) else health.disk_free_bytes + lent
            return max(0.0, min(free, health.disk_bytes) - DISK_RESERVE_BYTES)

        self._keeper = sorted(map(room_of, cluster.keepers))[-cluster.majority]
        hosts = (float("inf") if each in cluster.keepers else room_of(each) for each in cluster.members)
        self._hosts = sorted(hosts, reverse=True)

    def fit(self, job: Checked, demand_for: Callable[[int | None], Demand]) -> Demand:
        """Its demand with its disk, on more machines if only they can hold it. Raises if none can."""
        usual = demand_for(job.machines)
        most = usual.width if job.machines else demand_for(len(self._hosts)).width
        for width in range(usual.width, max(usual.width, most) + 1):
            disk, host_room = self._disk_of(job, width), self._hosts[width - 1 - most_without_disk(width)]
            if disk.keeper <= self._keeper and disk.host <= host_room:
                demand = usual if width == usual.width else demand_for(width)
                keepers = len(self._cluster.keepers)
                need = replace(
                    demand.need,
                    disk_bytes=keepers * disk.keeper,
                    host_disk_bytes=disk.host,
                    bundle_bytes=keepers * (4 * job.size + job.data_bytes),
                    keepers=keepers,
                )
                return demand._replace(need=need)
        lacks = disk.keeper > self._keeper
        needed, where, room = (
            (disk.keeper, "keeper", self._keeper) if lacks else (disk.host, "machine", host_room)
        )
        wider = "more --machines, " if job.machines and width < len(self._hosts) else ""
        raise BadRequest(
            f"steps: {job.spec.name!r} needs {in_gb(needed)} of disk on each {where} "
            f"with --machines {width}, and the whole cluster has {in_gb(room)} on each for it. "
            f"Free some, or use {wider}fewer steps, a lower storage.kept_mb or a smaller model."
        )

    def note_on(self, jobs: Sequence[Checked], demands: Sequence[Demand]) -> str:
        """What a sweep takes of each keeper. Its jobs' equal data is stored once."""
        disks = [self._disk_of(job, demand.width) for job, demand in zip(jobs, demands, strict=True)]
        data = {msgspec.json.encode(job.spec.data): job.data_bytes for job in jobs}
        kept = sum(disk.kept for disk in disks) - sum(job.data_bytes for job in jobs) + sum(data.values())
        passing = max(disk.keeper - disk.kept for disk in disks)
        note = f"These jobs leave about {in_gb(kept)} on each keeper, "
        note += f"and one takes up to {in_gb(passing)} more while it runs."
        if kept + passing > self._keeper:
            note += f" A keeper has {in_gb(self._keeper)}, so some will wait until ended jobs are deleted."
        return note

    def _disk_of(self, job: Checked, width: int) -> Disk:
        return disk_of_job(
            with_storage_that_fits(job.spec, job.size), job.size, job.data_bytes, self._cluster, width
        )
