# One bad disk

A machine's disk may hang, fail or fill up. Each write that met this was a bug of its own: a worker's log, a scratch folder, a `print`.
Now a bad disk is turned into a fault that the protocol already handles.

## A machine steps out

The node writes one block in place, synced, twice a second. After three errors, or 4 s without an answer, it pauses its hosts and refuses
the requests that need the disk. Its keeper is left alone, since a majority commits without it.

| Option | Why not |
| --- | --- |
| Kill the hosts | A process that waits for a frozen disk does not die. After a false alarm a pause costs nothing, and a kill costs a replay of parents |
| Probe with a new file and a rename | That waits for the journal, and so for every other write. It needed a limit of 20 s |
| Write workers' logs on a thread | It costs a wake for each worker and step, and mends one write of many |
| Step out when full | With all disks full nobody could delete a job. A full machine only gets no new job |

The longest gap between commits, for 16 workers on four machines with a quarter expelled, so that every machine is needed. Each disk was an ext4 image.

| Fault | Gap |
| --- | --- |
| The scheduler's machine is killed | 5.9 s |
| Its disk is dead | 6.0 s |
| Its disk is full | 0.4 s |
| A disk is frozen, in 0.5.0 | As long as it lasts |
| ... with stepping out, and a slow disk losing stripes first and workers later | 3.2 to 9.5 s in four tries |
| ... with a write of 1.5 s losing the workers at once | 1.7 to 2.6 s in five tries: each keeper, the scheduler, the leader |

We expected stepping out to be enough. But its 4 s come on top of the 5 s for which an absent machine keeps its workers. A leader that takes
them off first gets their parents from the living host. Jobs on two machines [got that later](bugs/hung-disk-of-a-pair.md).

## Whose error it is

A host tries its disk and hashes its plug-ins before it reports a failure. It does so on its loop, without a sync, since a step could
otherwise commit past the failure. An error that names a disk while this one works turns the machine away, so a run ends only if all agree.

## Output

A pipe was the first thought. It fills when its reader is stopped, as by Ctrl-Z on `turncoat run`, and the plug-in would then sleep
until it counts as hung. A file in memory never waits. Its parent frees what it has passed on, and keeps at most 16 MiB.
