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
