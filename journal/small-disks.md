# How does a job of 60M parameters fit on small disks?

In 0.5.0 it left 43 GB on each keeper, took 80 while it ran, and waited for ever on 16 machines with 23 GB free. An aggregate is
0.24 GB, a snapshot 0.48 and a mark 31. Durable names only the records, the lab's files and the checkpoint.

## What is kept for good

Only the last was built.

| Option | GB | Why, or why not |
| --- | --- | --- |
| Spread the mark over the pool | 12 | Machines come and go, so it needs its own repair, collection and fetching |
| Delete the mark when the job closes | 12 | It serves mostly `verify`, which comes later. The job would still need 80 GB |
| **Store no mark, and fewer snapshots** | 5 | No new stored format, and no new deletion |

The price is time. The last step is verified by a replay of 20,000 steps in place of 10,000, and 5 models can be read at once in place of 20.
A spec cannot say whether it gave a default on purpose, so `kept_mb` is the way to get the old spacings.

## What a running job needs

Most of the rest was the window: 100 to 150 aggregates for the replay of lost parents, and up to 850 while workers are away.

| Option | Why, or why not |
| --- | --- |
| Copy parents every 20 steps | 58 MB more from each machine in each step, and one absence still fills the keepers |
| Hosts write the window, and keepers drop it unasked | The first plan. A power loss just after a snapshot loses the aggregates that hosts have yet to sync, and every replay then begins at step 1 |
| Keepers never hold it | Large disks would lose the 850 steps for nothing |
| **Copy, confirm in etcd, and drop only when short of room** | Chosen. With three copies, any two lost machines leave a short replay, as before |

Keepers' machines take no copies then. The checkpoint and the scorer's backlog were up to 150 aggregates together, and are now 52. For that a
snapshot comes every 25 steps, which is 4% more bytes into a keeper. Hosts hash and write each aggregate three times in place of once. Neither was timed.

## Figures

`bench/disks.py` runs real jobs of a tiny model under the large job's settings, and counts each file as its like at full size. Those sizes
are from a simulation with 59,963,618 parameters and a run of 512 workers. Each column is one job.

| GB | 20,000 steps, 3 machines with room to spare | 600 steps, 8 machines with 23 GB, a host killed every 130 steps |
| --- | --- | --- |
| A keeper in the end | **5.16**: 5 snapshots 2.40, records 1.97, bundle and etcd 0.43, an aggregate 0.24, the lab's files and results 0.12 | 1.21 |
| A keeper at most, without its host's copies | 54.5, of which 15 waited in `scratch/` | 14.5, with 51 aggregates |
| ... with the records and 4 snapshots of 20,000 steps | | 18.4, and 20.3 if its host saves its parents |
| Another machine at most, as if the copies of 5 lay on 13 | | 20.5 |

The scheduler sets aside 21.0 GB on a keeper and asks for 19.7 on the others. On one computer parents are copied over 45 steps in place of 12, which makes the
window longer. No job of the full size has run on such disks. With `float32` inputs the estimates are 27 GB and about 50.

## Small runs

A small run's folder was mostly aggregates that fitted in the budget of 1,024 MB. They come back by a short replay.
With 16 MB after the end, examples/first.toml leaves 76 MB from `simulate` in place of 188, and each further cell of a sweep 21 in place of 132. For three cells `sweep` said
0.12 GB, and left 0.118.

## When hosts hold the window

The aggregates and snapshots that a replay may need are the **window**. Hosts hold it too if 150 aggregates take over 8 times `storage.aggregates_mb`,
which is from 14M parameters, and at least five of the run's machines are no keepers. All copies then go to those machines.

Three of them sync each file of the window. One lists their files every 5 steps, makes the copies that are missing, and notes in etcd how far all are there.
A keeper with less free room than 150 aggregates thins the window up to that note. It keeps the checkpoint, so no committed step rests on a host's disk.

A host keeps up to 850 steps while workers are away. With less free room than 16 aggregates it keeps 150. If the keepers are short of room too, a worker
whose replay needs older steps is replayed from the last mark.

A run also waits for its scorer once the aggregates since the snapshot that the scorer needs exceed 12.5 GB, `aggregates_mb` and two periods of `snapshot_every`.

## The rules when room is short

A run's estimate of disk covers 150 aggregates. A keeper holds more only while it has room for 50 further ones, so that one run's absent machine fills no disk for the others.

From about 14M parameters, those aggregates take most of a keeper's disk. If at least five of the run's machines are not keepers, three of them also store each one.
A keeper that is short of room then drops its own. It always keeps the last checkpoint and the aggregates since, so no committed step depends on a host's disk.

If hosts and keepers are all short of room, an absence of over 40 to 150 steps needs a replay from the last momentum checkpoint. The result is the same.
