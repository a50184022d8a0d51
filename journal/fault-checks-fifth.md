# What did a fifth check find, with every gap traced?

[The fourth check](fault-checks-fourth.md) was repeated with the same job and deck on cd48a1d, which has
[the fixes for its gaps](late-steps.md). Whoever ran it wrote neither the system nor the checker. One machine that was losing 45% of its
processor time to other tenants was replaced before the first job.

**The seven rules held, but `verify` failed on the fetched run.** The check was stopped there, the system was fixed, and the run was made again.

## The failure

`metrics.jsonl` had no `step_s` at steps 2,052 and 2,279, where `steps.jsonl` showed no resume. No committed step was wrong. Three defects
of the shared cluster's logs lay behind it, all as old as the queue:

| Defect | Fix, in 724282c |
| --- | --- |
| Keepers did not sync their copies. Two power losses of all machines cost the events of steps 1,254 to 2,051 and 2,381 to 3,229, and left 2,073 zeros. Zeros also count towards "the longer copy wins" | Keepers sync the logs every 5 s. A node that starts cuts each log at its first zero |
| Each log is the longest copy found, so the two can be of different scorers. Those differ in what they took for a resume, which the ledger does not hold | A fetch sets `resumed` as the metrics have it, and leaves out metrics that are ahead of the steps |
| Any new scorer marked a resume, even at step 2,279, which took 0.37 s | A scheduler's scorer marks one only after a gap 2 s longer than a usual step |

Letting `verify` accept either value was rejected: it would have hidden the other two defects. Copying the logs as a pair would not have
mended runs that are already stored, which a new fetch now does. The earlier checks had total power losses too, and did not look at the events.

## Gaps

| On cd48a1d | Sums | Stripes, cut short |
| --- | --- | --- |
| Minutes of faults, faults, steps | 33.6, 77, 3,308 | 6.3, 16, 556 |
| Median calm step | 0.49 s; 0.37 to 1.03 in blocks of two minutes | 0.75 s |
| A minority's faults with a gap over 1.5 s | **29 of 70** | **7 of 15** |
| Longest gap around one: median, worst | 1.31, 3.85 s | 1.41, 3.08 s |
| From the fault to the first commit without its victim, other than in a step that stores inputs | 1.04, 1.89 s; **13 of 69** over 1.5 s | 1.23, 1.90 s; **2 of 14** |
| Returns over 10 s | **2** | 0 |

A gap runs from commit to commit, so it includes what the step had taken before the fault. Medians in seconds, from the hosts' logs:

| Gaps over 1.5 s | Before the fault | Noticing | etcd | The step again | Storing |
| --- | --- | --- | --- | --- | --- |
| Sums, 23, while a machine lost 24 to 53% to other tenants | 0.47 | 0.48 | 0.03 | 0.86 | 0.05 |
| Sums, 2, with a leader that heard nobody | 0.39 | 1.10 | 0.06 | 0.70 | 0.05 |
| Sums, a step that stores inputs | 0.61 | 0.48 | 0.02 | 0.59 | 2.14 |
| Stripes, 5, while a machine lost 15 to 55% | 0.50 | 0.47 | 0.04 | 0.72 | 0.06 |
| Stripes, a step that stores inputs | 1.05 | 0.43 | 0.01 | 0.89 | 0.71 |

The other misses were slow steps after commits had resumed, each while a machine lost 30 to 61%. For those and one of the 23 that is all the evidence.
Where no surviving machine lost a quarter, all 38 faults with sums had a commit within 1.32 s. etcd never cost over 0.14 s, in 11 elections.

The returns of 13.8 and 12.7 s were of machines that lost up to 45 and 53%. Their workers started after 12.4 and 10.5 s. The two orders of
faults that had cost 1.80 and 4.40 s cost 1.20 and 2.29 s, the second among the 23.

## The run again, on 724282c

Another checker dealt the same 77 faults in 39.3 minutes, over 3,976 steps. Three calms were long, and the second power loss of all
machines missed the step that stores inputs, which it had hit before. **All seven rules hold, and `verify` matches all 294 steps around
faults.** A copy fetched 67 s after a total power loss verifies too, and no file has zeros. With its two marks added, the first run matches in 296
steps, and the stripes run as it was in 62.

A calm step took 0.38 to 0.90 s. Of 70 faults of a minority, **17 had a gap over 1.5 s**; the median was 1.21 s. Counted from the fault, the
median was 0.94 s and **5 were over**. Fourteen of the gaps, of 1.5 to 2.3 s, were steps redone while a machine lost 20 to 50% to other tenants.
One of 2.8 s had a leader that heard nobody, and an election. One of 6.6 s fell in a step that stores inputs, and waited for a keeper that lost 39%.

**Two healthy machines stayed out for 120 and 101 s** after one-way partitions. The other 68 returns took at most 8.3 s. Both replayed a step
a second, no faster than the run, and stayed up to 8 s behind until their workers had moved. The cause was inferred, and [later confirmed and fixed](returning.md#a-slow-keeper): both ask
the same keeper first, which was losing 24 to 40%; a keeper that answers slowly is never passed over; and a lag of 8 steps or fewer gets no other
host's state. They returned when that keeper sped up. The checker shows 56.5 s for one and nothing for the other, since it counts inputs.

Two smaller faults were [mended later](job-logs.md). A long step during which the scheduler changed was marked as a resume, and so has no `step_s`: steps 807 and
1,600. And `events.jsonl` lacks 7 of 47 leaders, each from the seconds before a new scheduler, which also logged a needless `starting`.

## On one computer, on 3db0b98

After [two fixes from the simulator](simulator.md#two-seeds-in-100000), a third checker ran `checks.promises.local` with the stripes exchange
on 8 machines with capped links: 28 faults in 10 minutes. All seven rules hold, and `verify` matches all 105 steps around faults. With a calm step of
0.63 s, **9 of 24** gaps were over 1.5 s, and 1.86 s at most. Workers were back within 7.3 s. `check` can charge the gap at one fault's start to the fault before.
