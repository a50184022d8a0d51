# Small jobs in a shared pool

Forty researchers who submitted sweeps of small cells at once paused each other, and none of 320 cells ended in two minutes. Alone, a sweep went through the queue
at a ninth of the rate of `simulate`. A cell has 40 workers, 25,000 parameters and 300 steps.

## Why

- Every job got at least four machines, so that losing one leaves a quorum. A cell then pays for four hosts and their rounds, which cost more than its gradients.
- A job could be paused after five times the *estimated* cost of a restart, 2 s. On busy machines a start took 9 s.
- Each waiting cell made a claim of its own. The first few took the room of other cells, and the next one took that of the large job.

## What changed

| Change | Why this way |
| --- | --- |
| A job that one machine is estimated to end within a minute gets one | A lost machine costs it a spare and a replay of a few seconds. One with `[[fault]]` is an experiment on machines, and keeps several |
| Such a job is not paused | Its estimate can be far off, as with a slow plug-in, so that ends once it is seen to have over five minutes left |
| It pauses nothing while another small job runs | It will soon have that one's room. Beside a large job, small ones so get only the overbooked half |
| A pause goes by the job's measured start | Up to 12 s, or a start on a crowded machine would keep a newcomer out for minutes |

Giving one machine only while others wait was considered. It keeps a lone job safe from a loss, but its width would then depend on the second in which it is submitted.

## What a cell costs

Processor seconds for one cell, by `perf`, with six at once on four cores of a shared computer, where `simulate` took 7.1. Each line is one run, so they show proportions only.

| | Workers | Host | etcd | Keepers | Nodes | Scorer |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 11.9 | 9.6 | 5.4 | 4.5 | 3.8 | 2.6 |
| With the changes below | 11.0 | 9.8 | 4.0 | 3.7 | 3.6 | 1.5 |
| The same, with two at once | 8.7 | 7.9 | 3.0 | 4.2 | 2.4 | 1.0 |

- A job's scorer reads etcd twice a second while steps commit, not ten times, and fetches the small files of 32 steps in one call.
- An aggregate under 256 KiB goes with its record. Keepers sweep half as often, and list a folder once for a batch of steps. A lone host beats less.
- Cells that share cores also share caches. So a small job's load is booked about twice as high, and half as many run at once. A light user's may still join them.

The first two were not timed apart.

## What stands in the way

**Workers and host alone take over twice what `simulate` does**, so even a free ledger would give about 40%, not 67%. Each of the 40 processes wakes with cold caches.

| A call, in ms | etcd's members | Its caller |
| --- | --- | --- |
| A linearizable read, of one key or of ten | 2.0 to 2.2 | 1.1 |
| A read of one member | 0.5 | 1.0 |
| A commit, with or without a watcher | 2.7 to 3.5 | 1.2 |

- **Watches were not built.** An event is cheap. But etcd's [guarantees](https://etcd.io/docs/v3.5/learning/api_guarantees/) let events come arbitrarily late, or never from an unhealthy member.
  These reads are also how nodes and scorers find a lost quorum, so a watch could only thin them out. An idle cluster of four takes 0.37 cores, of which the nodes' 20 reads a second are 0.06.
- **Several steps in one commit were not built.** A cell's 300 transactions cost about 1.4 s, and each step's three files would still be synced. Steps of one commit would also share one time.
- **The rest is flat.** A second look, with one cell on each of four machines, gave workers 28% of the processor time, hosts 23%, etcd 19%, nodes 15%, keepers 9%, scorers 3% and preparing 1%.
  The cores were 97% busy, so no wait is left to remove. A start took about an eighth of a cell's time, and scoring and closing a twentieth. Samples of a host, a keeper, a node and a scorer showed nothing that would gain over a few percent. Nothing was changed there.

## A rush

A light user's small job may join a full machine, so that a newcomer need not wait. But 40 researchers who submit at once are all light, so twice as many cells ran, which ends none sooner.
On four cores the nodes then missed their reports, and the scheduler's office moved about. Now small jobs get no such room while more light users wait than there are machines, unless most of the booked cores are larger jobs'.

At first every running job had to be small. On slow cores eight cells still ran where four should have, probably as one had overrun. The second rule has only its test on given loads. **Its gain was not measured.**

## A long listing

With 2,000 waiting jobs and 40 dashboards on four saturated cores, a listing took 12 s: every change of any job made all views anew. Views that outlast such changes made that 4 s.
The node gets only a fifth of a core there, and each listing went over all jobs six times and encoded them.

| One or two windows of 20 s each | Median, s | p95 |
| --- | --- | --- |
| Before | 7.4 | 9.1 |
| Those who ask at once share one listing, and new views are made aside | 6.3, 6.1 | 11.7, 10.9 |
| ... and the first rule for a rush, with six or seven cells left from before | 4.7, 1.5 | 9.3, 8.2 |
| ... with four cells | 1.0 | 2.4 |
| ... and waiting jobs are encoded once for many listings, with six to eight cells | 1.1 | 5.6 |
| For comparison, one job's view in place of the listing, with about four cells | 0.11 | 0.36 |

These are of a shared computer whose hypervisor withheld up to a third of the time, and three more windows ended with status 503. They show a direction only.
**Sharing alone gained little:** what counts most is how many workers the node competes with.

- **A share of its own for the node** was not built. A session for the jobs' processes does nothing inside a cgroup. Nicer jobs would [lose to other programs](fair-share.md).
- **Short turns for the node's threads** were tried once, from outside, and that window ended with status 503.
- **Sharing the read of etcd** would double the time until a node without a quorum says so.

## The table

`bench/queue/cells.py` first waited for 80 cells, or 480 s, and never ran to its end. Each part now ends by the clock, and also counts the steps of the cells under way.

One run of its first version. Four groups of 8 cores ran its parts side by side, where `simulate` ended 1,377 cells an hour.

| | 0.7.0 | Now |
| --- | --- | --- |
| Cells from 40 researchers | None in 120 s, and 18 paused | Not measured: this part, that of one researcher and the listing were cut off after 375 s |
| The main job beside them | | Never paused, at 45% of its speed |
| A job on 3 machines, a minute after 5 more joined | | From 1.8 to 2.7 steps a second, as one begun on all 8 |
| From `submit` to the first commit: first.toml, main.toml | 6.3 s, 5.9 s | 5.7 s, 10.0 s |
| ... main.toml again, on 8 cores with nothing beside it, three times in turns | 7.6 s, the computer's first start of it; 5.0 s, 3.9 s | 4.6 s, 5.1 s, 3.9 s. So the 10.0 s did not come back |
