# Does the new step keep every promise through the whole main job, and how long does that take?

The step was rebuilt for 0.6.0, and no run on real machines had lasted over 760 steps since. On 32 cores of one computer the main job takes about 55 minutes, but
there a kill loses no unsynced write, and the time says nothing beside [0.4.0's run](checking-from-outside.md#the-whole-main-job). So the question for real machines is:
**does the new step keep every promise through 20,000 steps of real power losses, cuts and pauses, and how long does it take on the pool where 0.4.0 took 87 minutes?**
The target is 40. That pool, 16 machines of 8 cores, is also the smallest that answers it.

## Method

A model tester who wrote neither the system nor [the checker](../checks/promises/README.md) fixed this before the run. The job runs once, on one commit.
[The promises and their evidence](checking-from-outside.md#what-is-promised-and-the-evidence) are as before, and so are the checker's limits.

- The job is `examples/main.toml` as it stands, with `--machines 16`, which gives each machine 32 workers as on 0.4.0. Machines 13 to 15 are keepers.
- A 17th machine, which no fault touches, asks every node for the steps twice a second and submits a small job every 20 s. A mirror on each machine copies its workers' logs every 0.1 s.
- Plain sockets are timed before and after, and each machine's stolen time is sampled every 10 s. A short job warms the pool.
- A power loss kills every process without closing its connections, and drops unsynced writes. The disk that drops them has 8 GiB, and the scheduler
  asks a majority of the keepers for 9.6 GB. So the plain machines and keeper 13 lie wholly on it. Keepers 14 and 15 have only `store/` there, by a symbolic link, and their
  etcd keeps unsynced writes. The empty and the old disk that these two get later keep them too. In 0.4.0's run no keeper lost any.

There are 57 faults, against 54 then. Kinds and their order were chosen. Victims, lengths (3 to 14 s) and the calms between them (18 to 25 s) come from seed 39. Each batch
begins at a fixed step, so that all are dealt at any speed, and four begin as the hosts store a mark's inputs. The leader is looked up shortly before each batch.

| From step | Faults, of a plain machine unless another is named |
| --- | --- |
| 600 | The leader paused; a kill; a keeper cut off; a power loss; a keeper paused; one that cannot send |
| 2,200 | The leader cut off; keeper 14 killed while its disk is copied; a pause; a link of 200 Mbit/s for 25 s; a keeper's power loss; a cut |
| 4,000 | The leader's power loss; one that cannot hear; a keeper's power loss with its link down; an empty disk; two keepers and one more cut off |
| 6,200 | A power loss of 5 s in every 15 for two minutes, of the leader and then of any machine |
| 8,000 | **All machines lose power**; a kill; a keeper that cannot send; a power loss with the link down |
| 9,700 | The leader killed; a keeper that cannot hear; **keeper 15 back with an empty disk**; a pause; a power loss |
| 12,000 | The leader cannot send; a keeper killed; **keeper 14 back with the old copy**; a cut; a power loss |
| 14,200 | The leader's link at 200 Mbit/s; 8 cut off from 8; a keeper paused; four that cannot send; 5% of one's packets lost for 20 s |
| 16,000 | The leader's power loss with its link down; a keeper's power loss; a kill; a keeper's link at 200 Mbit/s; a keeper cut off; one that cannot hear |
| 17,700 | The leader cannot hear; a power loss; a keeper killed; a pause |
| 19,000 | The leader paused; a keeper's power loss; one that cannot send |

A keeper's disk is replaced only after `turncoat keepers` has shown all three ready. Three faults count as disabling: that of two keepers, that of all, and 8 from 8.
A step is *calm* unless it overlaps a fault or the 20 s after one. Afterwards the run is fetched to several machines, and each verifies the chain and replays from one mark.
