# Do the promises hold on 16 real machines, with the fixes for returning?

[The last check](fault-checks-repeated.md) had 8 small machines, and missed two targets for the speed of recovery. Those were
[worked on](returning.md), and this check followed. It ran once on ed0c87e and, because the code changed meanwhile, once on
f8d259e. Whoever ran it wrote neither the system nor the checker, and changed no rule or limit.

**The checker failed both runs. Each breach was traced to the checker itself**, one kind to its mirror and one to its comparing
two clocks. The other five rules held, and `verify` matched every step around a fault. With both faults of the checker
mended, all seven rules hold on the second run's record. No run was repeated to get that.

## What is promised, and what holds it here

| Promise | Source | Evidence |
| --- | --- | --- |
| A committed step is never lost or changed | Durable | Every step that any node announced, against the history at the end. Four nodes gave the same history |
| An acknowledged submission is queued once | cluster.md | A small job every 20 s, sent to two nodes under one key |
| No worker repeats or skips a step | Ordered | Each worker's log, copied every 0.1 s to a disk that the faults spare |
| No honest worker is convicted | Fair | Convictions as they appeared, against attackers worked out from the spec |
| Aggregates are recomputable and bounded | Recomputable | `verify` on both sides of each fault's start and end; inputs and distance of every step |
| A commit within 10 s, or 30 s after a fault that leaves too few machines | Live | Commit times |
| A stall has a reason within 5 s | Live | Every node's status, twice a second |
| Keepers recover from an old or empty disk, and everything from a restart | keepers.md | The same rules after those faults, and `turncoat keepers` |
| A replay starts at the last stored inputs, also if a machine was away then | storage.md | The number of steps that `verify` replayed |
| Workers of a machine that is away for a minute start on the others | The project's targets | Numbers of inputs |
| Commits resume within 1.5 s of losing a machine, and its workers are back within 10 s of its return | The project's targets | Commit times and numbers of inputs |

## Method

The job was the headline (512 workers, 2M parameters, 128 attacking with ALIE, nobody expelled) with `optimizer.rate=0.001`,
`steps=9500` and `storage.inputs_every=1600`. At this speed, storing inputs every 1,000 steps would not have fitted the keepers'
8 GiB. It was cancelled about 35 s after the last fault. There were 16 virtual machines of 8 Zen 5 cores, three of them keepers,
and one more for the clients. Their network is tunnelled through their own cores and its speed varies, so times are rough.

Kinds, victims, lengths (3 to 14 s) and the calm between faults (13 to 18 s) came from a shuffled deck, with seed 3 and then 4.
It was dealt in batches, and not strictly in order: a card for the leader waited for the next batch, and some cards were passed
over. Twelve and ten calms were longer, up to 96 s, between batches or before a step that stores inputs. The faults at those steps, the
total power losses, the long absences and the old or keepers' disks were placed by hand.

A power loss kills every process without closing its connections, and drops unsynced writes. Some came with the link down. A
replaced disk is a power loss and then a deleted folder, or a copy 7 to 28 minutes old. A keeper's disk was replaced only while
`turncoat keepers` showed the other two ready. In each run all machines lost power about 16 s after a keeper had started on an old disk.

## Result

| | ed0c87e | f8d259e |
| --- | --- | --- |
| Minutes of faults, faults, steps | 31.5, 63, 8,629 | 31.5, 65, 6,599 |
| Partitions; of which one-way, with too few machines on each side | 27; 11, 5 | 28; 13, 5 |
| Pauses of a machine | 11 | 11 |
| Power losses of one machine, of all | 23, 2 | 24, 2 |
| Disks replaced after those: keepers' empty and old, others' empty and old | 2, 2, 5, 1 | 2, 2, 4, 1 |
| A minority's faults that hit the leader's machine | 12 | 11 |
| Announcements, adoptions | 207,876; 9.95 million | 172,181; 9.05 million |
| Small jobs, each acknowledged twice; all finished afterwards | 88 | 85 |
| Complete record, Durable, Fair, Bounded, Live | **hold** | **hold** |
| Ordered, with the mirror as it was | **7 breaches** | **4 breaches** |
| Ordered, with the mended mirror | Not recorded | **holds** |
| Stalls are visible, as the rule was | **holds**, in 6 gaps of over 5 s | **1 breach**, in 7 gaps |
| Stalls are visible, by the mended rule | Holds, as it only excuses more | **holds** |
| Convicted | the 128 attackers, by step 56 | the same |
| Median and p99 gap between commits | 0.21 s, 0.48 s | 0.27 s, 0.75 s |
| Steps that `verify` recomputed; all match | 241, at most 26% of their bound | 248, at most 26% |
| Largest distance in `metrics.jsonl` | 27% of its bound | 28% |
| Tracebacks in the logs of nodes, keepers and hosts | none | none |

No replay was longer than 1,707 steps, convictions included, so none went back past the last stored inputs.

### Recovery

Seconds, as median and worst. The gap is the longest between two commits, from a fault's start until 10 s after its end. Workers
are back at the first step with all 512 inputs after its end.

| Fault | ed0c87e: faults | Gap | Back | f8d259e: faults | Gap | Back |
| --- | --- | --- | --- | --- | --- | --- |
| A pause | 9 | 0.73, 0.97 | 0.7, 1.6 | 10 | 0.84, 1.09 | 1.0, 1.3 |
| A partition of one or four machines | 11 | 0.84, 1.24 | 1.5, 5.2 | 10 | 0.83, 1.19 | 1.6, 4.4 |
| A one-way partition | 10 | 0.88, 1.09 | 1.6, 4.9 | 13 | 0.88, 1.12 | 1.8, 4.4 |
| A power loss | 12 | 0.72, 0.85 | 2.9, 4.1 | 13 | 0.79, 0.98 | 4.5, 8.9 |
| ... and a replaced disk | 9 | 0.71, 0.86 | 3.2, 4.4 | 9 | 0.82, 1.01 | 4.7, **12.9** |
| ... for 80 s | 1 | 0.73 | | 1 | 0.80 | |
| A minority's fault in a step that stores inputs | 4 | **2.05, 2.13** | 2.2, 3.7 | 2 | **2.21, 2.43** | 3.6 at worst |
| Of all those, the leader's machine | 12 | 0.85, **1.82** | 1.6, 3.7 | 11 | 0.90, **2.43** | 1.7, 3.6 |

| | ed0c87e | f8d259e |
| --- | --- | --- |
| First commit after a partition with too few machines heals | 0.5 to 1.6 s | 0.8 to 1.3 s |
| First commit after all machines start again; the first time, in a step that stores inputs | 5.8 s, 4.1 s | 8.5 s, 6.4 s |
| All 512 inputs again without a machine that stays away: paused for 75 s, off for 80 s | after 60.7 s, 60.7 s | after 60.9 s, 61.0 s |

No machine that woke from a pause stalled the others, as two did in the last check.

## What the checker got wrong

**The mirror spliced two entries.** After a power loss a worker's log may end in part of an entry. The worker cuts that off and
writes its next entry at once. The mirror began a new copy only if it saw a log shrink. If both happened between two looks, it kept
the torn bytes and added the rest of the new entry, which read as an adoption of a step that nobody committed.

| Run | Workers | The entry in the copy |
| --- | --- | --- |
| ed0c87e | 284, 285, 287 | 9 zeros, then the last 12 bytes of the true entry for joining at step 7,757. Worker 286's copy has that entry whole |
| f8d259e | 411, 412 | 14 bytes of an entry for step 4,608, then the last 7 bytes of the entry for joining at step 4,799 |

Each splice lies at a multiple of 4,096 bytes, after a total power loss. The mended mirror also begins a new copy when the last 64
bytes that it copied have changed. In the second run it recorded beside the old one, from the fourth fault on.
Someone else reviewed that change.

**The 5 s rule compares two clocks.** One node answered `running` 0.9 ms before the time of step 4,646's commit, 7.1 s into a stall.
That time is from the leader's clock, which was measured as 65 ms ahead of the clients', and the answer itself carried step 4,646.
So it came after the commit. The machines' clocks lay between 104 ms behind and 73 ms ahead. This confirms the cause that
[was found by elimination](returning.md#running-just-before-the-first-commit).

Someone else then changed the rule, in 9e459f5: an answer that announces a later step is after the stall. Whoever ran the check
judged that as strict, and applied it to the same record. A commit's time is taken before its transaction, so with true clocks such
an answer was never inside the stall, and Durable catches a step that is announced falsely. The start of the 5 s still rests on two clocks.

As a second opinion, an answer was taken to lie in a stall until its client had been told of the next step, which needs no clock
for the stall's end. Of 579 and 733 such answers later than 5 s, none said `running` or lacked a reason.

## Misses

1. **All six faults of a minority in a step that stores inputs missed the 1.5 s**, with 1.8 to 2.4 s. The one such step that ran
   undisturbed took 2.0 s, so the storing is the cost. The other 108 faults of a minority cost at most 1.24 s.
2. **Once, workers were back only after 12.9 s.** A keeper had returned with an empty disk, 4,340 steps into the run. The same
   machine later took 8.9 s with its own disk. The cause was not found. Its etcd member voted after 5.8 s, like every other.
   Its node answered clients after 1.8 s, and the others kept their pace, so the time went into starting its host. A host logs no
   times for fetching the job's files, starting its workers and catching up. Those are needed to find the cause.
3. **While the machines were split eight against eight, the side with two keepers changed its leader every 1.5 s.** That cost
   nothing measurable: commits resumed 0.8 to 1.6 s after the split healed.

## Speed on the same machines

The headline, for 100 steps, from step 11. All inputs were admitted, and both commits and both exchanges ended with the same model
hash. The floor is `bench/raw_exchange.py` for the same bytes, taken minutes later. It drifted, so only the turns compare the commits.

| Median step, ms | ed0c87e | f8d259e, 45 minutes later |
| --- | --- | --- |
| Sums, 36 MB from each machine | 201, 213, 199 | 220, 223, 232 |
| ... steps a second; the target of 5 is **missed** | 4.78, 4.48, 4.76 | 4.42, 4.26, 4.08 |
| ... floor | 98, 81, 76 | 138, 131, 106 |
| Stripes, 60 MB | 288, 284, 291 | 314, 340, 327 |
| ... floor; the target of 1.4 times that is **missed** | 134, 129, 133 | 198, 176, 184 |
| 200 steps, with a keeper's machine off for 10 s: median, p99, longest | 204, 380, 777 | 238, 553, 710 |
| Sums in turns, 40 minutes later again, over 51 to 70 steps | 265, 251, 331 | 267, 266, 262 |
| ... floor after each turn, on one machine | 117, 116, 140 | 117, 111, 112 |

With 60M parameters, on ed0c87e, a step took 4.27 s, which is 0.70 times the headline's for each parameter. The median machine used
12.2 GB and the fullest 16.4 GB, against 1.4 and 2.2 GB. With 2,048 workers on 32 machines, on f8d259e, steps 11 to 40 took 770 ms
(472 to 1,157), and the leader 12.5% of a core.

## Not checked

Full or slow disks, torn blocks, lossy links, clocks more than 0.2 s apart, faults of single workers or hosts, `replace-keeper`,
five keepers, `late = "wait"`, expulsion, attacks other than ALIE, the stripes exchange under faults, fair scheduling, and memory
over time. The small jobs tested only the queue. While all machines are off nobody answers, so the 5 s rule is tested only from
their restart. The first run did not record the clocks' offsets.
