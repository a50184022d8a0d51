# How are the promises checked on real machines, and did they hold?

The simulator drives the state machines, but not etcd, TCP, fsync or the queue. And `summary.json` is the system's own
verdict: a run that lost a step and went on from the one before would look sound. So
[a checker](../checks/promises/README.md), written from the promises and the manual and not from the protocol's code,
keeps what outsiders saw while it happened, and compares that with what the cluster says afterwards.

Each client keeps to one node. `turncoat follow` moves on to another when one fails, which would have hidden what a
cut-off node says. From a4ce8ca on, whoever ran a check had written neither the system nor the checker, and ran it once.

What the checks found lies with the decision that it bears on: [gaps](fault-gaps.md), [returns](return-times.md),
[visible stalls](visible-stalls.md), [stored inputs](storing-inputs.md#on-real-machines), [a job's logs](job-logs.md#logs-after-power-losses)
and [the checker's own errors](checker-errors.md).

## What is promised, and the evidence

| Promise | Source | Evidence |
| --- | --- | --- |
| A committed step is never lost or changed | Durable | Every step that any node announced, against the history at the end. Two to four nodes were asked for it, and gave the same |
| An acknowledged submission is queued once | cluster.md | A small job every 20 s, sent to two nodes under one key, against the final queue |
| No worker repeats or skips a step | Ordered | Each worker's log, copied every 0.1 s to a disk that the faults spare |
| No honest worker is convicted | Fair | Convictions as they appeared, against attackers worked out from the spec |
| Aggregates are recomputable and bounded | Recomputable | `verify` on both sides of each fault's start and end; inputs and distance of every step |
| A commit within 10 s, or 30 s after a fault that leaves too few machines | Live | Commit times |
| A stall has a reason within 5 s | Live | Every node's status, twice a second |
| Keepers recover from an old or empty disk, and everything from a restart | keepers.md | The same rules after those faults, and `turncoat keepers` about every 4 s |
| A replay starts at the last stored inputs, also if a machine was away then | storage.md | The number of steps that `verify` replayed |
| Commits resume within 1.5 s of losing a machine; its workers are back within 10 s of its return, or start elsewhere after a minute | The project's targets | Commit times and numbers of inputs |
| Memory, files and step time stay within 10% over a [long run](long-run.md) | The project's target | Samples every 30 s |

The limits were set before the first run and never changed.

## The job and the faults

The job was the headline (512 workers, 2M parameters, 128 attacking with ALIE, nobody expelled) at a lower rate, since it
[diverges](headline-divergence.md#seen-on-real-machines): 0.003 in the first three runs, then 0.001. It was cancelled 35 to 40 s after the last
fault. Machines were virtual, three of them keepers, with one more for the clients that no fault touched. Their network is tunnelled
through their own cores and their processors differ by up to a factor of 2, so speeds are rough.

Kinds, victims and lengths (3 to 14 s) came from a seeded deck. A power loss kills every process without closing its connections, and
drops unsynced writes; some came with the link down, so that peers got no reset either. A replaced disk is a power loss and then a deleted
folder, or a copy 5 to 28 minutes old. A keeper's disk was replaced only while `turncoat keepers` showed the other two ready.

| Commit | Machines × cores | `steps`, `inputs_every` | Dealing |
| --- | --- | --- | --- |
| 17ba523 | 8 × 8 | 5000, 1000, to fit 8 GiB disks | One every 25 to 30 s, most on keepers. The old disk was 17 minutes old |
| e6f69ab, 5203872 | 16 × 8 | 5000, 1000 and 250 | The start of the same schedule, with both sides of each partition doubled, and a kill of the leading host. The first also had an old disk |
| 4fbb0a1 | One computer: 8 × 4, in network namespaces with links capped at 2.2 Gbit/s like the real ones | 5000, 250 | Seed 1, every 15 to 25 s, lasting 3 to 12 s |
| a4ce8ca | 8 × 4 | 6000, 1000 | The first 62 cards of seed 1, and three fixed faults at steps that store inputs. Of 64 intervals 53 were 25 to 30 s, the others 23 to 54 s. The old disk was 18 minutes old |
| ed0c87e, f8d259e | 16 × 8, Zen 5 | 9500, 1600 | Seeds 3 and 4, with calms of 13 to 18 s (twelve and ten were longer, up to 96 s), in batches and not strictly in order. Faults at steps that store inputs, total power losses, long absences and old or keepers' disks were placed deliberately. All machines lost power about 16 s after a keeper had started on an old disk |
| 2b5f5af | The same | The same; with stripes 2000, 400 | Seed 5, calms of 11 to 25 s (five longer, up to 100 s), and one pause of all machines for 13 s |
| cd48a1d, 724282c | The same | The same | The same deck. One machine that was losing 45% of its processor time to other tenants was replaced first. On 724282c three calms were long, and the second total power loss missed the step that stores inputs |
| 3db0b98 | One computer, 8 with capped links | | Stripes, after [two fixes from the simulator](simulator.md#two-seeds-in-100000) |
| 3dffc02 | 16 × 8 | The same | Added faults of the leader, a slow machine and two total power losses. Two machines that were losing 15 to 19% were replaced first |

| Commit | Minutes, faults, steps | Partitions; one-way, without a quorum | Pauses | Power losses of one, of all | Disks replaced: keepers', others' | Announcements; adoptions; small jobs |
| --- | --- | --- | --- | --- | --- | --- |
| 17ba523 | 29, –, 4,904 | 14; 5, – | 22 | 24, 1 | 7, 4 | 66,610; 2,816,368; 78 |
| e6f69ab | 10, –, 1,693 | 6; 3, – | 8 | 7, 1 | 2, 2 | 49,223; 828,797; 27 |
| 5203872 | 3, –, 542 | 1; 0, – | 2 | 3, 1 | 1, 1 | 15,936; 256,707; 9 |
| 4fbb0a1 | 8, –, 1,266 | 6; 2, 2 | 4 | Kills: 8, 2, and 3 of the leading host | 1, 2, all empty | 17,883; 621,852; 42 |
| a4ce8ca | 30.6, 65, 3,483 | 23; 9, 4 | 16 | 24, 2 | 2 empty and 1 old, 4 empty | 56,706; 2,909,574; 75 (150 acknowledgements) |
| ed0c87e | 31.5, 63, 8,629 | 27; 11, 5 | 11 | 23, 2 | 2 and 2, 5 and 1 | 207,876; 9.95 million; 88 |
| f8d259e | 31.5, 65, 6,599 | 28; 13, 5 | 11 | 24, 2 | 2 and 2, 4 and 1 | 172,181; 9.05 million; 85 |
| 2b5f5af | 40.6, 90, 4,954 | 35; 15, 5 | 17 | 35, 2 | 4 and 2, 6 and 1 | 162,985; 5.91 million; 112 |
| ... stripes | 12.9, 32, 738 | 13; 5, 2 | 6 | 12, 1 | 1 and 1, 3 and 0 | 36,935; 0.56 million; 37 |

On a4ce8ca 7 partitions, 6 pauses and 8 power losses hit the leader's machine; on ed0c87e 12 faults did, and on f8d259e 11.

## Did the promises hold?

| Commit | Minutes, faults, steps | The seven rules | Steps around faults that `verify` recomputed |
| --- | --- | --- | --- |
| 17ba523 | As above | Stalls are visible: **[broken](visible-stalls.md)** in 2 stalls | All 238 match |
| e6f69ab | | Live: **[broken](storing-inputs.md#on-real-machines)** once, 11.1 s. Visible: **broken** in 1 | All 83 |
| 5203872 | | Live: **broken** once, 10.1 s. Visible: **broken** in 1, for under 0.1 s | All 27. In these three runs at most 29% of their bound |
| 4fbb0a1 | | Hold | All 18, at most 25% |
| a4ce8ca | | Hold; visible in all 9 gaps of over 5 s | All 248, at most 26% |
| ed0c87e | | Ordered: **7 breaches**, [of the checker's making](checker-errors.md) | All 241, at most 26% |
| f8d259e | | Ordered: **4 breaches**. Visible: **1**. All hold with the checker mended | All 248, at most 26% |
| 2b5f5af, and stripes | | Hold | All 345 and 120, at most 25% and 23% |
| cd48a1d, and stripes | 33.6, 77, 3,308; 6.3, 16, 556 | Hold | **[Failed on the fetched run](job-logs.md#logs-after-power-losses).** With two marks added 296 match, and the stripes run as it was in 62 |
| 724282c | 39.3, 77, 3,976 | Hold | All 294 |
| 3db0b98 | 10, 28, – | Hold | All 105 |
| 3dffc02: beside a slow keeper, sums, stripes | 4.4, 7, 815; 35.2, 81, 4,337; 11.0, 29, 987 | Hold | All 31, 350 and 122. No aggregate was further than 0.26 of its bound |

Wherever it was counted, exactly the 128 attackers were convicted, by step 56 to 69. The largest distance in `metrics.jsonl` was 25 to 30%
of its bound (on 5203872 it was not checked). From a4ce8ca to 2b5f5af no log of a node, keeper or host had a traceback, and all small jobs finished afterwards.

On a4ce8ca `verify` ran on four machines, one for each thousand steps. Each checked the whole chain, proved every conviction again and replayed 484 to
1,097 steps in 3.7 to 7.1 minutes. On ed0c87e and f8d259e no replay was longer than 1,707 steps. So none went back past the last stored inputs.

## A shared pool, on 0.4.0

Two pools of 12 machines of 8 cores (virtual, AMD EPYC, three keepers) got the same faults at the same moments, each with a machine outside
for its clients. Each ran three watched jobs side by side. Two researchers submitted `first.toml` again and again, beside the checker's small jobs.

| Pool | Job | Machines | Workers, parameters | Exchange | Expels | `inputs_every` |
| --- | --- | --- | --- | --- | --- | --- |
| A | `main.toml` | 8 | 512, 2M | Sums | No | 1,250, to keep `verify` short |
| A | Six kinds of liar, one after another | 6 | 64, 100k | Sums | Yes | 400 |
| A | ALIE, `precision = "exact"` | 4 | 64, 100k | Sums | No | 400 |
| B | Six kinds of liar | 7 | 512, 2M | Stripes | Yes | 300 |
| B | Six kinds of liar, `late = "wait"` | 4 | 64, 100k | Sums | Yes | 400 |
| B | ALIE | 12 | 64, 100k | Stripes | No | 400 |

Pool A's keepers needed more disk than the one that drops unsynced writes, so only B's keepers lost any.

On a6cdca3 there were 19 faults in 17 minutes, of 3 to 20 s: six power losses of one machine (two of a keeper, one silent, one while the large
stripes job stored a mark) and one of all (a step after a mark of the waiting job), three pauses, three partitions (one one-way, one
with two keepers), a link of 100 Mbit/s, a lossy one, a keeper's disk at 20 operations a second, an emptied keeper, another emptied machine, and
`replace-keeper`. After the fixes in 6b44469 the first 14 were dealt again, once, which leaves out `replace-keeper`. No limit changed.

| | a6cdca3 | 6b44469 |
| --- | --- | --- |
| Steps; announcements; adoptions | 26,016; 445,000; 4.5 million | 13,381; 233,000; 1.6 million |
| Durable, Ordered, Fair, Bounded, stalls are visible | Hold | Hold |
| Live | **Broken 4 times**, below | Holds, once by 0.5 s |
| Steps around gaps and changes of inputs that `verify` recomputed on another machine | All 520 match | All 273 named match. The large stripes job's `verify` had not ended when the machines went back, and the main job's named none after step 500 |
| The waiting job's models that equal `simulate`'s | 5,373 of 5,373 | 2,807 of 2,807 |
| Parents reset; steps misseen; largest distance | 0; 0; 26% of its bound | 0 in the five verified; 0; 26% |
| Researchers' jobs that ended, all whole; median time to the first commit in A and B | 59; 2.1 and 2.3 s | 23; 3.0 and 3.5 s. B's later ones waited for disk |
| Main job: steps; median, p99 and longest gap | 2,154; 0.38, 1.10 and 46.3 s | 1,154; 0.38, 1.31 and 34.0 s |
| ... longest gap for a fault of one machine | 10.6 s | 2.3 s |
| ... honest inputs admitted; accuracy when cancelled | 97.6%, and 100% before the first fault; 76.5% | 97.4%; 71.5% |
| ... longest time with workers left out | 34 s | 17 s |

At that pace the main job would take over two hours; [on 16 machines](#the-whole-main-job) it took 87 minutes. On a6cdca3 its machines used 2.4 to 3.0 GB of memory and at most about 0.9 GB of
disk throughout, other jobs included, and a keeper 1.0 to 1.6 GB, and 1.9 rising to 3.5 GB. A fifth of its steps count as `attack_delivered = false`:
on a6cdca3 all 436 had attackers away with their machine.

| Breach of Live | Cause | Since |
| --- | --- | --- |
| 10.6 s, when one machine paused for 12 s | The job went on after 1.6 s. At 8 s a spare took the place, and all hosts restarted | A job that commits is left alone for 60 s. The same pause costs 1.1 s |
| 136.8 s | A job was paused for a small one, whose kind then filled the disk that it needed. It resumed when finished jobs were deleted | A paused job keeps its disk. No job was paused in the second run, so only a unit test holds that |
| 37.7 s after power returned to all; the limit is 30 s | 10 s until the queue was read, 5 s for hosts, and 9 to 22 s to replay all parents beside two other jobs | The second run took 25.3 s, and 29.5 s with stripes. [Shortened later](warm-starts.md#after-a-power-loss-of-all-machines) |
| 11.8 s for the waiting job, when a machine lost power for 3 s | `late = "wait"` waits for that machine's parents, and gives up Live | As documented |

Also seen:

- When a partition heals, the machines report one by one. The last looks silent on its own for over 8 s, and a spare replaces it: gaps of 18.2 and,
  after the fix, 17.5 s for a partition of 10 s. The first guess, that the scheduler had lost its quorum, was wrong: it was on the two keepers' side. [Since fixed](job-placement.md#when-a-spare-pays).
- Machines that no fault had touched were named for a slow link, at 35 to 55 ms against 7 to 15, while other jobs used them. One was replaced for it. A link is now [named by stricter signs](../docs/operating/slow-machines.md#what-counts-as-slow).
- An emptied keeper needed 208 s to be ready. The replacement keepers were still restoring 93 s after their start, but commits went on while another keeper was down. See [restoring](rejoining.md#restoring-a-history).
- After the total power loss three replays timed out on all keepers, and the parents came back a second later. No other log had a traceback.
- In a rehearsal the large stripes job had a gap of 8.7 s at about the time a keeper lost power. Its logs were not kept, and it did not recur.
- On one overloaded computer (3441aa9, 16 faults) Live was broken once, by 11.8 s: a keeper was paused while another still needed 12 s to restart.

On 16 other machines, in turns, the headline's median step over 100 steps was 245, 279 and 225 ms, against 360, 362 and 476 ms on 0.3.3. A host sent
26.6 to 26.9 MB a step, against 36.3 to 38.1. With `late = "wait"` and one `audit.key`, 60 steps gave one model on 4 and on 16 machines.
`bench/queue/crowd.py` with 60 jobs passed on one of them.

## The whole main job

`examples/main.toml` ran all its 20,000 steps on a pool of 16 machines of 8 cores (virtual, AMD EPYC), while five other researchers submitted a small
job every 20 s. It began on 55f8919, so it has `precision = "short"`, and it went on under newer code three times: twice after a power loss of all
machines, and once after a stop of 16 minutes. From step 11,242 it ran aeb2892. It met 54 faults, 32 of them on aeb2892. Each was dealt once, and no
limit changed. The keepers' disks kept unsynced writes, as in pool A above.

**All seven rules held**, over 619,000 announcements and 31.6 million adoptions. **The target of 45 minutes was missed**: at its calm pace on aeb2892 the job needs 81.

| | The whole job | On aeb2892 | ... its calm stretches |
| --- | --- | --- | --- |
| Steps | 20,000 | 8,758 | 5,514 |
| Minutes | 103.5, or 87.2 without the stop | 37.2 | 22.3 |
| Median, p99 and longest gap, without the stop | 0.241, 0.51 and 20.5 s | 0.234, 0.54 and 19.9 s | 0.232, 0.45 and 0.96 s |
| Honest inputs admitted | 99.57% | 99.46% | 99.95% |
| Others' jobs, all whole; median and p95 to the first commit | 263; 2.2 and 2.7 s | 112; 2.2 and 2.9 s | |

The two slowest of those jobs took 13.5 and 18.1 s. Exactly the 128 attackers were convicted, by step 43. No step lay further than 29% of its bound, and none was
misseen. All 1,248 steps with `attack_delivered = false` had attackers left out. No log had a traceback.

The run was fetched to four machines that were no keepers, all of the same processor model; one copy dates from step 16,205. `verify` passed five times, once from each
mark: it checked the chain, proved every conviction again, and recomputed 364 steps bit for bit, among them both sides of every fault's start and end, and the last step.
That replayed 16,211 steps in all. The 4,000 after the last mark took 14 minutes on 8 cores, chain included.

| Step | 1,000 | 6,000 | 11,500 | 15,500 | 19,800 |
| --- | --- | --- | --- | --- | --- |
| Accuracy, up to 1,000 steps later | 75.9% | 78.7% | 81.1% | 82.1% | 82.0% |
| Memory in use, GiB: the median keeper; other machine | 1.9; 1.7 | 1.9; 1.8 | 2.0; 1.7 | 2.8; 2.0 | 2.1; 1.9 |
| Disk, GiB: a keeper; the median other machine | 1.9; 0.3 | 3.3; 0.3 | 4.3; 0.3 | 5.7; 0.3 | 6.9; 0.3 |

Memory is the whole machine's, with the small jobs and the checker's mirror. Step 15,500 follows most of the faults, and the peak was 3.8 GiB. The finished run takes 6.2 GiB.

### What each fault cost on aeb2892

Speeds are shares of the nearest calm steps.

| Fault | Cost | Target |
| --- | --- | --- |
| A link of 200 Mbit/s for 25 s: on a plain machine, a keeper, the leader | 51, 71 and 62% in the first 10 s, then 94, 102 and 102%. Gaps of 3.5, 1.8 and 2.1 s; over 99% of honest inputs | 80% within 10 s |
| A power loss every 15 s for 2 minutes, once of the leader | 87%, p99 0.62 s, 97.3% of honest inputs. Gaps of 0.46 to 0.69 s; back 4.9 to 7.6 s after the power | 90% and 0.5 s: **missed** |
| A plain machine paused, and cut off, for 2 s | Gaps of 0.65 and 0.55 s | 0.5 s: **missed** |
| ... the leader | 0.71 and 1.06 s | 1.0 s: **missed** once |
| ... etcd's leader; a pause of one that led both | 0.44 and 0.91 s; 0.59 s | 1.0 s |
| A machine gone for 40 s; one lost for good, unplanned | Its workers were back after 6.5 s; 5.9 s | 15 s |
| A capped link, then 8 machines cut off from 8 for 12 s | A commit 0.5 s after the heal, and all workers after 1.9 s | |
| Two keepers and one more cut off for 8 s | 1.1 and 2.0 s | |
| Four machines unheard for 12 s, one way | A gap of 0.70 s. Their workers stayed out until 2.2 s after the heal | |
| A keeper's disk at 20 operations a second; another's at 5 MiB/s | 100%; 87% | |
| An emptied machine | A gap of 0.65 s, and back 6.1 s after its start | |
| One machine loses power before the mark at 16,000, and all do at 16,016, with another lost | A commit 15.2 s after the power | 30 s |

Seen, and open:

- **A machine that lost 5% of its packets held the job to 46% for all 20 s, and was never named slow.**
- The gaps of 1.06 and 0.91 s are not the cut itself. They fell in the step that took the keeper back in.
- Three machines that no fault had touched were named for a slow link, seven times in all, and mostly lost their workers for 15 to 45 s. Each time the
  hypervisor withheld 10 to 22% of their processors, against 2% or less of most others'. So they were slow, but the part was wrong: these links are tunnelled through the cores.
  In calm stretches nobody else was left out.
- The lost machine took its mirror along, so the adoptions of its 32 workers before step 15,830 are missing from the record, except where they ran elsewhere.
  For that reason `check` takes them for moved ever after, and its later return times are too long.
- On cdd7913, after a capped link and a partition, 32 workers stayed out until the job was stopped 45 s later. daaed81 fixed that.

### Liars, both exchanges and new keepers

Four watched jobs, new on aeb2892 and so with `precision = "grid"`, shared six machines of 4 cores for 14 minutes. These keepers did lose unsynced writes. There were 12 faults:
power losses of a machine, a keeper and twice of all, a pause, three partitions (one one-way), a machine gone for 85 s, two emptied keepers and `replace-keeper` of the third. So no keeper
ended with its first disk. The second total power loss came while a keeper was restoring.

| Job | Workers, machines | `inputs_every` | Steps | Honest inputs | Longest gap for a fault of one machine | Steps that `verify` recomputed |
| --- | --- | --- | --- | --- | --- | --- |
| Liars, expelled; sums | 128, 6 | 300 | 2,181 | 98.7% | 3.7 s | 70 |
| Liars, expelled; stripes | 64, 6 | 80 | 4,993 | 98.7% | 2.5 s | 69 |
| Liars, expelled; sums, `late = "wait"` | 64, 4 | 400 | 3,957 | 100% | 9.1 s | 41 |
| ALIE, not expelled; stripes | 64, 4 | 400 | 3,841 | 98.9% | 2.8 s, when a spare came | 58 |

The liars were `ipm`, `bad_owner`, `false_accuser`, `equivocate`, `alie` with `cover_up`, and `sign_flip`, one kind after another; the first job ended before the last kind's turn.
**All seven rules held for each**, all recomputed steps match, and all 3,957 models of the waiting job equal `simulate`'s. Commits resumed 9 to 14 s after the power returned to all. No log had a traceback.

- Both jobs of four machines got a spare for the machine that was gone. The new keeper was ready after 140 to 166 s, and the old one's node exited with the reason when it was started again.
- The gaps of 3.7 and 2.5 s came while a keeper was cut off. Their cause was not found.
- These machines were busy: median steps took 0.15 to 0.36 s, and keepers' machines lost their stripes several times, mostly for cores that were over 90% busy.

Before that, `bench/queue/pool.py mixed --verify` ran 60 jobs, four times as long as usual, on the same machines, while a machine, the scheduler and another keeper lost power. All 60 were listed once, finished
and verified, in 512 s, with 98% of inputs admitted. Light users' jobs of up to 16 workers started within 19 s, but their two of 512 workers waited 179 and 200 s.

After [one more fix](early-seal.md#fresh-memory-came-a-step-later) the check was repeated on 2347658: 900 steps of the main job with the grid on 8 machines, with three power losses of
one machine, two pauses, a partition and a power loss of all. All seven rules held, 97.1% of honest inputs were admitted, and 21 recomputed steps match. Gaps were 0.55 to 1.13 s,
and 18.2 s for the loss of all. One machine's workers were back only after 15.4 s, while another was paused, for no cause found.

The fault tests that changed between 55f8919 and aeb2892 were read beside the old ones. None is less strict.

## Bad disks, before 0.6.0

A model tester who wrote none of the code ran 5 or 8 nodes on 4 cores, each with a network namespace and an ext4 image. Images were filled, frozen, shut down
without their unsynced writes, emptied, put back to an old state, or damaged in half of their files. Nodes were also killed, paused and cut off, and dead ones removed.
The jobs had 512 workers with liars, a small transformer, hosts that hold the window, or plug-ins that read a config, log to files and use temporary
folders. Those had BatchNorm, local steps, a partial draw and slots. Six rounds on a5e2df26, 879f9dbc and ede19419 had 79 faults, 17,800 requests and 3,528 steps.

| Promise | Result |
| --- | --- |
| No announced step is lost or changed, and a submission is queued once | Holds |
| Ordered, Fair, Bounded, stalls are visible, and no job fails of a fault | Hold |
| Every step verifies, and under `late = "wait"` no fault changes a bit | Holds in the five rounds that were recomputed |
| Keepers mend every stored file, a bad disk is shown, and a removed node exits with 4 | Hold |
| Live | **Broken 11 times**, below |

The cores were 86 to 95% busy on average, so all gaps are longer than on real machines.

| Gap | Cause |
| --- | --- |
| 11, 13 and 44 s, with no fault | They fell at a plug-in job's first dispute, for which each host repeats at least 512 calls |
| 12, 17 and 19 s | Removing a dead machine restarts every host |
| 12, 20 and 65 s, with 512 workers | Saturated cores. The longest had 19 elections |
| 124 s, under `"wait"` | A power loss of all, a machine lost for good, and a replay of 175 steps |
| 11 s, with no fault | etcd did not answer, probably for others' writes to the disk under the images. They were moved to memory |
| 59 s, under `"wait"`, which the rule excused since another fault fell in it | Two hosts that held the window were emptied and a third damaged. Replays failed on one machine after another for 40 s, before one from step 1 took 4 s |

The checker found all 13 breaches that were planted in a copy of a record. At first it took the zeros that a power loss leaves in workers' logs for adoptions.
It now reads those entries from a copy taken just before.

The stall of replays from a corrupt disk was fixed in 9c4f17e0, and the same seed's `window` part then held on the same 4 cores. `many`, the part with 512 workers, held on 11 cores on 315fa183.

Another model tester repeated all three parts once on 50e0c201, with that seed on 8 cores. The checker now also fails on zeros that no earlier copy mends, and on any traceback
but Errno 5 or 28 on a machine with a disk fault. It found neither, and all 13 planted breaches.

| Part | Faults, requests, steps | Result | Gaps over 10 s, all within the rule |
| --- | --- | --- | --- |
| `many` | 12, 1,897, 1,289 | Holds | 13.1 and 13.4 s while two keepers were full for 13 s; 12.8 and 17.2 s for a power loss of all |
| `plugins` | 11, 1,377, 827 | Stalls are visible: **broken** in 2 answers | 13.1 s while all disks were full for 13 s |
| `window` | 8, 1,789, 642 | Holds | 13.9 s under `"wait"`, for a host that restarted on a damaged disk after two were emptied; 10.4 s for a power loss of all |

Two keepers' disks hung for 7 s. As they came back, one node answered "running" without a reason, 7.3 s after the last step's time and 0.1 s before the next. That is open.
Eight steps of the plug-in jobs took 5.1 to 5.3 s, each with a conviction. That fits the [stall at a first dispute](../docs/known-issues.md), which is not fixed.

## A whole pool, before 0.8.0

A model tester who wrote none of the system built [one command](../checks/promises/README.md#a-whole-pool) for the whole check, and wrote its rules down before it saw a verdict.

| Promised in | Held by |
| --- | --- |
| The brief and promises.md: Durable, Ordered, Fair, Bounded, Live, visible stalls | The seven rules, now for every job and not only the watched one |
| promises.md: every step recomputes, and under `"wait"` no fault changes a bit | `verify` of every fetch, `simulate`, and branches |
| cluster.md: a submission is queued once, a job has one ending, cancels, deletions and fetches | Every node's listing every 2 s, each submission sent twice, and a changed one under its key |
| cluster.md and http.md: who may ask, which nodes answer, one scheduler, order, starts, spares and borrowing | The same listings, a stranger, and a revoked token |
| keepers.md: old and empty disks, and a restart of all | All of the above after those faults, and the keepers' copies in the end |

**Homes.** The checker took a worker's first machine for its home, so every worker that moved to a borrowed machine was away ever after. Asking the system's placement code would have
made the checker trust it. Taking any move after a change for a planned one would have hidden late returns. So a home is where the worker ran most while just the job's machines ran workers.

**The second checker** in tests/testers/records is gone, and its rules are in checks/promises/pool. Not moved are those for `--keep-days`, for lasting snapshots and for scripted faults on hosts, and a branch's equality
with the job itself. Its load is gone too. That dealt joins, backups, five keepers and bad disks beside many jobs, with specs of more kinds. tests/testers/bad-disks deals the disks' faults to one job.

### Three runs on ten robbed cores

The hypervisor took 27 to 40% of these cores, and nodes, etcd and the clients used half of the rest. The main job made 0.2 to 0.5 steps a second, so it was cancelled or shortened, and **these times say little**.
The load changed between the runs, since a rival that is brief or small starts beside a borrower, and gets no machine back. A start before them was stopped without a fault, since its job was too light to borrow.

| | Seed 101, six machines, on a shared disk | Seed 102, in memory | Seed 103, in memory |
| --- | --- | --- | --- |
| Faults, jobs, steps; those of the main job | 19, 23, 1,997; 98 | 20, 31, 2,483; 17 | 20, 29, 2,232; 10 |
| Cores busy, with what was stolen | 89% | 79% | 78% |
| Durable, Ordered, Fair, Bounded, submissions, endings, tokens, starts, keepers, logs | Hold | Hold | Hold |
| Fetches that verify; waiting jobs that equal `simulate` | All 22; all 7 | All 30; all 14 | All 29; all 12 |
| Live | **Broken 26 times**, and 29 with the checker mended | **13 times** | **11 times** |
| ... its longest gap | 73 s, for all killed and two more faults | 27 s | 80 s, for all killed and two more faults |
| Stalls are visible | Holds | **Broken twice**, at 5.2 and 5.8 s | **5 times**, at up to 8.6 s |
| Answers that named a sound machine slow | **Up to 101** | **Up to 71** | **10** |
| Other wrong answers | **Five 503s** while syncs took up to 2.6 s. **One false stall**, as a cut healed | None | None |

The hidden stalls were the main job's, whose steps took 3 to 6 s, and a node waits for three of those. The machine that was blamed most ran for 8 to 35% of the time. Most long gaps were replays of momentum, of up to 58 s.

| Found | Since |
| --- | --- |
| **A keeper's return cost the other two their quorum for 8 s.** It had lost power without a reset. Removing its old member held etcd's leader for 4 s, until the stream to it failed. Both sound keepers then restarted their etcd, 2 s after the leader was back | Open. It came again in the last run, for 3 s |
| `delete` leaves the hosts' logs for a day, and the manual said "all that it stored" | The rule was eased for a release. [They now go too](bugs/delete-leaves-outputs.md), and it is as strict as before |
| The checker took a stand-in for the home of a worker whose job had started during a fault | Such a start counts as a change of machines |
| The checker recalled a cancelled job before it had closed, which made one of the 13 above. It also asked for the view and the files of one that never started | It waits, and expects those refusals |

### After the last fix

The command ran once on 265b7ac8, with seed 207, which was chosen beforehand, and its folder in memory. Its 28 cores were 63% busy, with the 6% that was stolen, and never over 95%. Other tests ran on four more.
It dealt 20 faults to 47 jobs, of which 43 finished and four were cancelled: 6,301 steps, 41,465 announcements and 1.5 million adoptions. The first job went from three machines to five, and back.

**All seven rules held for every job.** So did those of tokens, submissions, endings, cancels, deletions, starts, keepers, fetches, logs and pages, and no log had a traceback. **Two answers were wrong:**

| Answer | Cause |
| --- | --- |
| A node called a job stalled that was committing | It was asked while it was paused, and answered from what it knew before |
| A sound node listed its own machine as down | etcd had just had no quorum for about 3 s, since removing a returning keeper's old member held its leader, as above. So its last report was 3.8 s old |

| The main job, 1,000 steps on four machines of different addresses | |
| --- | --- |
| Median and p99 gap | 0.28 and 0.82 s |
| Longest gap for each of 11 faults of one machine | 0.65 to 1.27 s. Eight returns took 3.5 to 8.7 s, and three showed no move |
| Two keepers cut off; all killed | A commit 1.4 s and 10.9 s after the fault's end |
| Convicted; honest inputs admitted | Exactly the 128 attackers; 91.3% |

**All 53 fetches verify**, the main job's in its first and last step and around each fault. All 21 waiting jobs equal `simulate`. The branches' verdict is not recorded.

The checker's changes after a record, in the table above, were read by a second model tester, who found them justified.

## The second checker's rules and faults come back

Deleting it had lost two more rules than are named above: no commit while paused, and that a closed job's whole reason stays. All six are back, each with planted breaches in tests/promises/test_pool.py,
and so is a rule on `outputs`. The faults are [a second load](../checks/promises/README.md#on-bad-disks-and-links), so that the first keeps its workload and needs no root.
Not back are rolling restarts, resets, two faults at once, and most attacks and kinds of spec.

Its author ran it once to the end, with seed 1 and five keepers. Six machines shared 4 cores, which were over 95% busy in 266 of 403 s. It dealt all 13 faults to 13 jobs. Two earlier starts were cut short before any verdict.

| Rule | Result |
| --- | --- |
| Ordered | **Broken for 4 workers**, by the checker's error, as a second model tester found from the logs. Their host took step 47 as a whole state, and they then restarted at that step. Both are logged, but the rule lets the first use up the restart's excuse. It is unchanged |
| Live | **Broken 9 times**, with gaps of up to 120 s across several faults. Not traced, and these cores say little about times |
| Live, 5 more times | In four, the checker awaited the workers of a job that was paused. An excuse for that was added, and taken out again: it also covered the fifth, and dropped the check where it should defer it |
| No log has a traceback | All 14 logs had only the load's own plug-in raising on a full disk, which the manual allows. That one traceback is now passed over, and any other in the log still counts |

All other rules held, those that recompute too. The change on tracebacks came after the record, and the load has not run since.

The second tester found the change on tracebacks sound, and the six rules as strict as before. It found these still too lax:

- Faults last up to 12 s, where the old ones lasted 20 or 30. So no hung or dead disk was judged on whether its machine shows. Also missing are a slow processor, faults of single processes, a pause or cut of all, and corruption under a running node.
- `Pool.reason` lets what the outputs lack grow after a job has closed. It should only shrink.
- `with_own_faults` merges strikes on all machines that lie 20 s apart into one long fault.
- Nothing checks that lost large packets give a `problem` within 20 s.

## Smaller findings

- `turncoat keepers` now and then said "restoring" of a healthy keeper in a live run, which is probably why 4 of 11 planned replacements of a
  keeper's disk were skipped on 17ba523. Workers that were stopped while starting left 62 `BrokenPipeError` tracebacks in host logs.
- [Keepers kept their memory, and fetches were slow](keeper-memory.md#seen-on-real-machines).
- `test_a_machine_whose_arithmetic_differs_is_turned_away_with_the_reason` failed once, at a load of 60 on 8 cores.
  A busy host could [miss the refusal](returning.md#a-refusal-that-was-never-read), which is fixed.
- A power loss leaves up to 4 kB of zeros in `host.log`, `keeper.log` and `etcd.log`, which are not synced. No result rests on them.

## What none of these checked

On real machines: full disks, torn blocks, clocks more than 0.2 s apart, faults of single workers or hosts, five keepers, fair scheduling, ageing, and `verify` on
another processor model. On 0.4.0 also a keeper's old disk, and a whole main job on one commit. Before 0.4.0 the small jobs waited for cores until the faults
were over, so they tested only the queue.

A check on one computer is weaker in three ways. A kill loses no unsynced writes. All nodes read one clock. And the three keepers share one disk.
On 4fbb0a1 the schedule also ended before it reached an old disk; that was dealt only in a trial of the driver with 32 workers, where the rules held.
