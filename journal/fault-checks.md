# Did the promises hold on real machines?

The simulator drives the state machines, but not etcd, TCP, fsync or the queue. And `summary.json` is the system's own
verdict: a run that lost a step and went on from the one before would look sound. So
[a checker](../checks/promises/README.md), written from the promises and the manual and not from the protocol's code,
keeps what outsiders saw while it happened, and compares that with what the cluster says afterwards.

## What is promised, and what holds it here

| Promise | Source | Evidence |
| --- | --- | --- |
| A committed step is never lost or changed | Durable | Every step that any node announced, against the history read again at the end |
| An acknowledged submission is queued once | cluster.md | A small job every 20 s, sent to two nodes under one key, against the final queue |
| No worker repeats or skips a step | Ordered | Each worker's log, copied every 0.1 s to a disk that the faults spare |
| No honest worker is convicted | Fair | Convictions as they appeared, against attackers worked out from the spec |
| Aggregates are recomputable and bounded | Recomputable | `verify` on both sides of each fault's start and end; distance and inputs of every step |
| Steps go on, or stall with a reason within 5 s | Live | Commit times, and every node's status twice a second |
| Keepers recover from an old or empty disk, and everything from a restart | keepers.md | The same rules, after those faults |
| Memory, files and step time stay within 10% over a long run | The project's target | Samples every 30 s |

The limits were set before the first run and not changed: 10 s without a commit, or 30 s after a fault that leaves no
quorum. Not checked here: full or slow disks, torn blocks, `replace-keeper`, five keepers, `late = "wait"`, expulsion,
attacks other than ALIE, and fair scheduling.

Each client keeps to one node. `turncoat follow` moves on to another when one fails, which would have hidden what a
cut-off node says.

## Method

The job was the headline (512 workers, 2M parameters, 128 attacking with ALIE, nobody expelled) with
`optimizer.rate=0.003`, for the reason under Failures. Machines were 8-core virtual ones, three of them keepers. Their
network is tunnelled through their own cores and their processors differ by up to a factor of 2, so speeds are rough.

Faults came from a seeded schedule: one every 25 to 30 s, lasting 3 to 14 s, most of them on keepers. A power loss kills
every process without closing its connections and drops unsynced writes. A replaced disk is a power loss and then a
deleted folder, or a copy 17 minutes old. A keeper's disk was replaced only if `turncoat keepers` showed the other two
ready. The fault runs had `steps=5000` and `storage.inputs_every=1000`, to fit 8 GiB disks and store inputs under faults.

## Faults

| | First | Repeated | Third |
| --- | --- | --- | --- |
| Commit, machines | 17ba523, 8 | e6f69ab, 16 | 5203872, 16 |
| Minutes of faults, steps | 29, 4,904 | 10, 1,693 | 3, 542 |
| Partitions, of which one-way | 14, 5 | 6, 3 | 1, 0 |
| Pauses | 22 | 8 | 2 |
| Power losses of one machine, of all | 24, 1 | 7, 1 | 3, 1 |
| Disks replaced after those: keepers', others' | 7, 4 | 2, 2 | 1, 1 |
| Leading host killed | 0 | 1 | 1 |
| Announcements checked | 66,610 | 49,223 | 15,936 |
| Adoptions checked | 2,816,368 | 828,797 | 256,707 |
| Submissions checked | 78 | 27 | 9 |
| Durable, Ordered, Fair, Bounded | hold | hold | hold |
| Live | holds | **broken** once, 11.1 s | **broken** once, 10.1 s |
| Stalls are visible | **broken** in 2 stalls | **broken** in 1 | **broken** in 1, for under 0.1 s |
| Median and p99 gap between commits | 0.35 s, 1.00 s | 0.33 s, 0.97 s | 0.32 s, 1.22 s |
| Longest gap around a minority's fault: median, worst | 1.04 s, 6.2 s | 0.97 s, 11.1 s | 1.25 s, 10.1 s |
| Such faults within 1.5 s | 47 of 56 | 17 of 20 | 4 of 6 |
| First commit after a partition without a quorum heals | 1.2 to 1.7 s | 1.0 to 1.3 s | 1.4 s |
| First commit after all machines start again | 13.2 s | 14.7 s | 12.2 s |
| Steps around faults that `verify` recomputed | 238, all match | 83, all match | 27, all match |

The repeats dealt the start of the same schedule, with both sides of each partition doubled. Both added the host's kill,
and the first of them an old disk. The last had `inputs_every=250`, to reach two such steps. Every run convicted exactly
the 128 attackers. No recomputed step lay further from the honest-only aggregate than 29% of its bound. Distances from
`metrics.jsonl` were checked in the first two runs only.

## After the fixes, on one computer

Failures 2, 4 and 5 below were [then fixed](storing-inputs.md), and the step was reworked for speed. Real machines came
[later](fault-checks-repeated.md). First the check was repeated with `checks.promises.local`: 4fbb0a1 on 8 nodes, each with 4 of one computer's 32 cores,
a network namespace, and a link capped at 2.2 Gbit/s like the real ones. The cap matters, since the earlier failure was
one of bytes over a keeper's link. The median step was 0.33 s, as on the real machines.

The job had `optimizer.rate=0.001`, `steps=5000` and `inputs_every=250`. Faults came every 15 to 25 s from seed 1 and lasted
3 to 12 s. It was run once, and the rules were not touched.

| | |
| --- | --- |
| Minutes of faults, steps | 8, 1,266 |
| Partitions; of which one-way, without a quorum | 6; 2, 2 |
| Pauses of a machine | 4 |
| Kills of one machine, of all, of the leading host | 8, 2, 3 |
| Empty disks after those: keepers', others' | 1, 2 |
| Announcements, adoptions and submissions checked | 17,883, 621,852, 42 |
| All seven rules | **hold** |
| Convicted | exactly the 128 attackers |
| Median and p99 gap between commits | 0.33 s, 1.10 s |
| Longest gap around a minority's fault: median, worst | 1.01 s, 3.7 s |
| Such faults within 1.5 s | 13 of 19 |
| First commit after a partition without a quorum heals | 1.1 s, 1.1 s |
| First commit after all machines start again | 6.0 s, 5.8 s |
| Steps around faults that `verify` recomputed | 18, all match, at most 25% of their bound |

| Step that stores inputs | Fault | Time |
| --- | --- | --- |
| 250 | A machine had been killed 10 steps earlier | 2.8 s |
| 500 | The leading machine had been paused 6 steps earlier | 2.9 s |
| 750 | The leader, a keeper, was paused during it | 3.2 s |
| 1,000 | The leading host was killed during it | 3.3 s |
| 1,250 | None | 3.2 s |

Four of the six faults over 1.5 s lay at those steps. The other two share one gap of 1.65 s, when a machine that led stopped
hearing the rest. The worst gap, 3.7 s at step 784, came when the keeper that had missed step 750 returned: the leader
readmitted its machine, and then the run was "waiting for machine 2 to catch up". Its link was presumably carrying that
step's inputs as well.

This is weaker than real machines in three ways. A kill loses no unsynced writes. All nodes read one clock, so the last
breach of the 5 s rule, if clocks caused it, could not have shown. And the three keepers share one disk. Also, the schedule
ended before it reached an old disk; that was dealt only in a trial of the driver with 32 workers, where the rules held.

## A first long run

[The full length](long-run.md) came later. This one was on 17ba523 and 16 machines, with default storage. One worker was killed, or paused for 5 s, each minute (29 in all), and
a machine every ten. Time allowed 4,963 of the 20,000 steps, so the target is not shown.

| Figure | Value |
| --- | --- |
| Wall time, speed | 29.4 minutes, 2.82 steps/s |
| Median, p99 and longest gap | 0.341 s, 0.651 s, 4.48 s (step 4,000, which stores its inputs; the next longest is 1.27 s) |
| Gap at a machine's kill, pause and kill | 0.78 s, 0.87 s, 0.88 s |
| Step time, second and last tenth | 0.349 s, 0.323 s |
| Open files | 15,632, 15,652 |
| Memory (proportional set size) | 18.0 GiB, 21.3 GiB: **+18%**. Up to step 4,000 it was +5% |
| Disk, all machines | 8.7 GiB, of which 2.3 GiB came with step 4,000. At that rate 20,000 steps take about 23 GiB, close to the 25 GB allowed |
| Rules | All hold, over 142,828 announcements and 2,673,551 adoptions |
| `verify`, on 8 cores | Steps 1, 2, 1,115, 2,000 and 3,563 in 13.8 minutes. Steps 4,001 and 4,458 in 2.6 minutes |

`verify` replays 4 to 5 steps a second there, so the step before a multiple of 4,000 takes about a quarter of an hour.

## Failures

1. **The headline diverges.** With its rate of 0.3 it overflowed at step 489 under faults, and at 533 with almost none.
   Accuracy was 83% at step 160. The training loss then rose slowly (0.5 at step 240, 1.2 at 340, 3.5 at 400, 153 at
   500), with the distance under its bound at every step that was sampled. That looks like ALIE's bias adding up when
   nobody is expelled; a later `simulate` without the attack reached 88.1% at step 600. Both runs were started again at a rate of 0.003,
   with the same fault schedule. The work in a step is the same.
2. **Status hid stalls.** Nodes repeated what the scheduler last wrote. With the scheduler among the lost they said
   `running` for up to 5.7 s, and after a total power loss `running` and then `starting` with no reason. b3dc6d4 lets each
   node read the head itself. In the repeat the partitions were reported in time, but after the total power loss every
   node still said `running` for about a second, 8 s after the last commit. 5203872 fixed that. In the last run four
   answers still said `running` less than 0.1 s before the first commit, which is about as well as the clocks agree.
3. **Keepers kept their memory.** At the first step that stores inputs, each went from 145 MiB to about 900 MiB and stayed
   there. A connection keeps its largest receive buffer up to 64 MiB, and each of 16 hosts sends about that much.
   After 5203872, keepers held 280 to 375 MiB after two such steps. The long run was not repeated.
4. **`inputs_every` does not bound a replay if a worker is absent at that step.** Only admitted inputs are stored. An
   absent worker's parent needs every earlier model, and those need thinned aggregates. A machine was away at steps 1,000
   and 2,000, so verifying step 1,030 replayed everything from step 1. The answer is right, but slow. Fixed later.
5. **A step that stores its inputs stalls the run, and twice broke the 10 s limit.** Fixed later. It took 3.8 to 6.2 s on 8
   machines, and 4.5, 5.4, 10.1 and 11.1 s on 16. The 11.1 s had run 7.8 s before any fault; then a keeper was paused and
   the step was sealed again. About 0.7 GB goes to each keeper before the commit, but that may not be all: in both long
   cases two keepers reported the same number of missing inputs for over 5 s, and 10.1 s is just past the time after
   which a leader gives up on a seal. The stalls were visible within 3 s, and cost only time.
6. **Healing a one-way partition** cost 3.4 s and 4.0 s in two cases, more than the partition itself. The step waited for
   the machine that had just been readmitted. TCP's backoff on its old connections is a guess. The repeat did not show it.
   There a keeper's partition cost 5.8 s, while another that had just restarted was still catching up.
7. **Smaller ones.** `turncoat keepers` now and then says "restoring" of a healthy keeper in a live run, which is probably
   why 4 of 11 planned replacements of a keeper's disk were skipped. Workers that were stopped while starting left 62
   `BrokenPipeError` tracebacks in host logs. `fetch` copied a whole store on a keeper's disk without checking for room,
   which bc4894d fixed.

## Two tests that were replaced

Each was compared with its predecessor by someone who wrote neither.

- `test_a_stopped_run_leaves_nothing_and_resumes_elsewhere_on_other_ports` (221cfa4) expected a refusal when etcd's peer port
  was taken. It now takes that port with the other four, and demands the same steps and model hash as before. Stricter.
- `test_a_resumed_run_is_starting_until_it_commits` (b57c2c1) accepted `running` after a heartbeat. It now demands `starting`
  after a new leader's heartbeat and `running` after a commit, and keeps its other assertions. Stricter. The old input, a
  heartbeat in the same epoch, is no longer asserted on; by hand it gives `starting`.

## The checker's own mistakes

- It passed Live for the diverged job, since an ended job owes no step. Five minutes of faults hit an idle cluster before
  the step count gave it away. An early end is now a breach.
- It reported that workers started from different states. After a power loss 18 entries were all zeros: the files had
  kept their length and lost their bytes. Such entries are now skipped, and the next must still follow or join.

## Why storing inputs was slow: a reading of the code

This was written before it was [tested](storing-inputs.md).

A keeper takes in 1 GB at such a step, which is 3.7 s at these machines' rate. Its own host finishes first and puts the
step. The keeper then lists the inputs that it lacks, and fetches all of them from the other keepers, one by one, although
the other hosts are sending the same inputs meanwhile. It does not look again, so up to 1 GB comes twice. That would also
explain the count that stood still: it is the reason given for the last refusal, shown while the next try is fetching. If
the sum passes 10 s, the leader gives up the seal and the inputs are sent once more.

The first things to try are to skip what has arrived since, and to fetch only when no host is still sending. The whole cure
is to store inputs off the commit's path, and let a later record say that they are there.
