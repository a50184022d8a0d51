# How do a job's outputs arrive, or get missed?

## The problem

Release 0.8.0 gathered outputs once, as the job closed, from the machines that were up. Nothing recorded where a job had run.
So a removal lost 146 of 500 files, a spare or a wiped disk 101, and the reason was empty each time.

## Options

| Option | Why not |
| --- | --- |
| The scheduler notes each machine as it places the job, and gathers at the end | A machine that returns with an empty disk cannot be told from one that wrote nothing. A removed machine is gone by then |
| Send each file as it is written | It puts the keepers into every step of such a job, and a file that grows would travel again and again |
| One blob for each stay | The job's record would grow with every pause, without a bound |
| **Each machine registers a stay before a plug-in runs, and hands it over when its processes have gone** | Chosen |

## The design

A *stay* is one stretch of a host's or a scorer's work on one machine ([outbox.py](../src/turncoat/queue/files/outbox.py)). Its folder is synced, and then the job names it in `outputs_due`.
One compare-and-swap later takes it out and names the machine's new pack, which a majority of keepers has by then. So at every moment a stay is either stored or due.

| What is found | What the job says |
| --- | --- |
| A stay is still due as the job closes | "whatever is still on machine K". That goes if the machine returns and hands it over |
| A stay is due, and its machine has no folder for it | "whatever was on the lost disk" |
| A stay was begun by an earlier node, which did not sync it | "any writes that a crash has undone". All that is there arrives |
| A stay is on the disk, was named once, and is not due | Nothing. It is from an old disk, and is dropped |

A node cannot tell its own kill from a power loss or an old disk, so the third is said although often nothing is missing. Syncing outputs in every step would not cover an old disk either.

A pack is a gzip stream of tar members, to which a later stay appends. A job's record so has at most one entry for each machine.
Only a scorer that runs a plug-in registers a stay, or each lost scheduler would be named by jobs whose defense alone writes.

## Costs

- Two changes of the job in etcd for each stay, only for jobs with relative `outputs`. A job's machines compete for them.
- Each hand-over sends the machine's whole pack again, up to 256 MiB, and [holds it in memory](bugs/outputs-wait-on-a-full-disk.md).
- A closed job's reason and results can change once more, when a machine returns.
- A node that is told to stop takes up to 25 s to hand over, and then syncs what is left.
- A job's end waits up to 15 s for a machine that has just gone, and 300 s without progress for one that works.
- The job's record has four more fields, and `/peer/outputs` is gone. Packs of 0.8.0 are still read.

## Pauses and borrowed machines

Both were tried once on real nodes, on saturated cores, with `late = "wait"`. A worker's plug-in noted each input in three logs: one that it closed, one that stayed open, and a gzip one.

| Job | Inputs committed | Missing in any log |
| --- | --- | --- |
| On three machines, resumed twice, and cancelled in its third pause | 3,624 | 0 |
| Borrowed a fourth machine, gave it back since it ran no faster, and went on for 170 steps | 4,400 | 0 |

An earlier run with pauses lost nothing in the plain logs, and showed [a fault in the gzip one](bugs/compressed-log-arrives-empty.md).

## Left

A machine that dies for good takes the outputs of its present stay with it. A job that 0.8.0 started does not know where it ran, so [it awaits every machine](bugs/late-upgrade-loses-outputs.md).
