# Do the promises hold on real machines after the last fixes?

[The last check on real machines](fault-checks.md) broke Live at steps that store inputs, and the 5 s rule after a total
restart. The check after the fixes ran on one computer, with one clock, no real power loss and no old disk. This one has
all three. It was run once, on a4ce8ca, by someone who wrote neither the system nor the checker, and no limit was changed.

**All seven rules held, and `verify` matched every step around a fault.** Two targets for the speed of recovery were missed.

## What is promised, and what holds it here

| Promise | Source | Evidence |
| --- | --- | --- |
| A committed step is never lost or changed | Durable | Every step that any node announced, against the history at the end. Two keepers' nodes gave the same history |
| An acknowledged submission is queued once | cluster.md | A small job every 20 s, sent to two nodes under one key |
| No worker repeats or skips a step | Ordered | Each worker's log, copied every 0.1 s to a disk that the faults spare |
| No honest worker is convicted | Fair | Convictions as they appeared, against attackers worked out from the spec |
| Aggregates are recomputable and bounded | Recomputable | `verify` on both sides of each fault's start and end; inputs and distance of every step |
| A commit within 10 s, or 30 s after a fault that leaves no quorum | Live | Commit times |
| A stall has a reason within 5 s | Live | Every node's status, twice a second |
| Keepers recover from an old or empty disk, and everything from a restart | keepers.md | The same rules after those faults, and `turncoat keepers` |
| A replay starts at the last stored inputs, also if a machine was away then | storage.md | The number of steps that `verify` replayed |
| Commits resume within 1.5 s of losing a machine, and its workers are back within 10 s of its return | The project's targets | Commit times and numbers of inputs |

## Method

The job was the headline (512 workers, 2M parameters, 128 attacking with ALIE, nobody expelled) with
`optimizer.rate=0.001`, `steps=6000` and `storage.inputs_every=1000`. It was cancelled about 40 s after the last fault.
There were 8 virtual machines of 4 cores, three of them keepers, and a ninth for the clients, which no fault touched. Their
network is tunnelled through their own cores and their processors may differ by a factor of 2, so speeds are rough.

Kinds, victims and lengths (3 to 14 s) came from a deck shuffled with seed 1, of which the first 62 cards were dealt in
order. Three more faults, their kinds fixed beforehand, struck the steps that store inputs. Faults were due every 25 to
30 s. Of the 64 intervals 53 were so; the others, of 23 to 54 s, lay where the dealing stopped to find the leader or to wait
for such a step.

A power loss kills every process without closing its connections, and drops unsynced writes. Four came with the link down,
so that peers got no reset either. A replaced disk is a power loss and then a deleted folder, or a copy 18 minutes old.
A keeper's disk was replaced only if `turncoat keepers` showed the other two ready, as it did each time.

## Result

| | |
| --- | --- |
| Minutes of faults, faults, steps | 30.6, 65, 3,483 |
| Partitions; of which one-way, without a quorum | 23; 9, 4 |
| Pauses of a machine | 16 |
| Power losses of one machine, of all | 24, 2 |
| Disks replaced after those: keepers' empty, keepers' old, others' empty | 2, 1, 4 |
| Partitions, pauses and single power losses that hit the leader's machine | 7, 6, 8 |
| Announcements checked | 56,706 |
| Adoptions checked | 2,909,574 |
| Submissions checked | 150 acknowledgements of 75 jobs, which all finished afterwards |
| Complete record, Durable, Ordered, Fair, Bounded | **hold** |
| Live | **holds** |
| Stalls are visible | **holds**, in all 9 gaps of over 5 s |
| Convicted | exactly the 128 attackers, by step 61 |
| Median and p99 gap between commits | 0.47 s, 1.19 s |
| Longest gap around a minority's fault: median, worst | 1.09 s, 7.2 s |
| Such faults within 1.5 s | 51 of 59 |
| First commit after a partition without a quorum heals | 1.2 to 1.7 s |
| First commit after all machines start again | 14.5 s, 18.9 s |
| Steps around faults that `verify` recomputed | all 248, all match, at most 26% of their bound |
| Largest distance in `metrics.jsonl` | 30% of its bound |
| Tracebacks in the logs of nodes, keepers and hosts | none |

| Step that stores inputs | Fault, 1 to 2 s into it | Time |
| --- | --- | --- |
| 1,000 | The leader, a keeper, lost power | 5.2 s |
| 2,000 | A keeper was paused | 4.4 s, and 4.1 s for step 2,015, when it returned |
| 3,000 | All machines lost power for 6 s, while a keeper with an empty disk was still restoring its copies | 27.5 s, of which 18.9 s after they started again |

`verify` ran on four machines, one for each thousand steps. Each checked the whole chain and proved every conviction again.
They replayed 484 to 1,097 steps, convictions included, in 3.7 to 7.1 minutes. So the machines that were away at steps 1,000
and 2,000 did not send a replay back to step 1, as they once did.

## Misses

None breaks a promise. 1, 3, 5 and the last part of 2 were [taken up later](returning.md).

1. **A machine that wakes from a pause can stall everyone.** Steps 1,599 and 2,346 took 6.1 s and 7.2 s, after pauses of 14 s
   and 11 s had ended. The reason given was "waiting for machine N to catch up", so it was readmitted before it had caught up.
   Both came under 30 s after a keeper had started on an empty or old disk, and other pauses as long cost little. The stall on
   one computer at step 784 had the same reason. This is the nearest that a minority's fault came to the limit of 10 s.
2. **Eight of 59 faults missed the 1.5 s.** Two are those above, two lay at steps that store inputs, and four took 1.56 to
   1.61 s.
3. **A restarted machine's workers are mostly not back within 10 s.** The table gives the time from a fault's end to the next
   step with all 512 inputs. In three cases the next fault came first. One of them followed a one-way partition of 13 s, whose
   machine was still out 11.9 s after it healed.

   | After | Within 10 s | Median | Worst, where no other fault came first |
   | --- | --- | --- | --- |
   | A pause | 16 of 16 | 3.0 s | 7.4 s |
   | A partition | 18 of 19 | 3.2 s | 7.4 s |
   | A power loss | 4 of 24 | 10.7 s | 16.7 s |

4. **Six `fetch`es at once were slow, and printed nothing meanwhile.** Three got the 3.4 GB in 4.3 to 5.6 minutes. The other
   three were stopped after 5.3, and their machines took a copy of a fetched folder. The 75 small jobs were running then. A node
   packs the run on its own disk, and its check for room does not count copies in progress: one with 7.9 GB seemed to be
   packing three. No full disk was seen. Runs are [now streamed](keeper-memory.md#fetching).
5. **After a stall in mid-run, nodes say `starting`** for half a second, with "it has just begun to commit steps". The rule
   accepts that, since it is a reason and not `running`.

## Not checked

Full or slow disks, torn blocks, lossy links, skewed clocks, a machine away for over a minute, faults of single workers or
hosts, `replace-keeper`, five keepers, `late = "wait"`, expulsion, attacks other than ALIE, fair scheduling, and memory.
No step that stores inputs ran undisturbed, and none ran on 16 machines, where Live was broken before. The small jobs waited
for cores until the faults were over, so they tested only the queue. While all machines are off nobody answers, so the 5 s
rule is tested only from their restart.

## Earlier failures that this check did not explain

- **The 5 s rule, broken by under 0.1 s after a total restart.** During this check nodes said `running` only 0.5 s after the
  first new commit, so its passes may owe something to that margin. It has since been
  [traced to the clocks](returning.md#running-just-before-the-first-commit), and the margin is gone.
- **`test_a_machine_whose_arithmetic_differs_is_turned_away_with_the_reason` failed once**, at a load of 60 on 8 cores.
  A busy host could [miss the refusal](returning.md#a-refusal-that-was-never-read), which is fixed.
