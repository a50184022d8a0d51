# What holds up the main job on 16 machines, once relief keeps none out?

[The whole job](main-job-under-faults.md#where-its-time-went) took 207 ms a step against a limit of 48, with 5 of 16 machines relieved. Three questions need separate virtual machines,
since one computer has neither their links nor their hypervisors. The targets name 16 of 8 cores, so no smaller pool answers them.

1. How fast is the job with no relief, with a quick mend of the old rule, and with one rule on cost?
2. What lies on a step's critical path then, by a trace of every host's threads?
3. What does each change to that path gain by itself, and what do all gain beside 0.8.0?

All runs are of examples/main.toml with a Dirichlet split, each on a fresh cluster, on virtual AMD machines whose links are tunnelled through their own cores. Each *pool* is another 16 of them.
Pools differ by more than any change here does, so only figures of one pool compare.

## The table booked computing as waiting

Hosts build the next state, and have the next inputs computed, while the seal is on its way. `bench/phases.py` called all of that waiting for the seal: 18 to 24% of a step in three runs.
A host now logs when it asked on the guess, and when those answers were in. That leaves 3% for the seal. An input is timed from its true request, and typically takes 16 ms, not 2.

## The critical path

Every host traced its threads in 600 steps, and one had its scheduler recorded for a second. The columns are medians of 2,116 hosts' steps, and of the 131 in which the host was the last with its table.

| Ms since the last round ended | Any host | The last host |
| --- | --- | --- |
| Has the next state | 11 | 31 |
| Has its inputs, and sends its table | 41 | 77 |
| Has all tables | 81 | 77 |
| Has packed its sums | 94 | 100 |
| Has all sums | 127 | 130 |
| Has the last round | 158 | 158 |

**The last host never waits.** Its Python takes two to three times its processor time, and its processor time is half as long again as the others'. It was mostly a machine that was robbed, or that ran a relieved one's workers, or both.
So work that is only moved within a step lands on that host's path again, and that is what the trials below found. A machine spends about 400 core-ms on a step: half in its host, a quarter in its workers and a quarter on the network.

## Each change by itself

A run drew each variant anew for every 8 or 12 steps, and least squares gave its effect on the step. There were five such runs of 1,500 to 3,000 steps, on three pools. None was verified.
The errors are one standard error, and too small: one variant had both signs at 3 and 1.6 of them.

| Variant | The step, % | Runs |
| --- | --- | --- |
| **The GIL changes hands after 3 or 10 ms, not 0.2** (kept, with 10) | **−2.5 ± 0.7** | −2.2, −2.4, −2.4, −3.1 |
| The two trailing gathers go through one member (87fc7744) | −1.3 ± 0.9 | −1.9, −0.3, −1.2 |
| Only two members judge the balance, so that the others need not wait | −0.3 ± 1.2 | −1.0, +1.0 |
| Sums leave in batches of two or four holders, as they are packed | −0.2 ± 1.0 | −0.5, −0.6, +0.7 |
| The crafted vector leaves before the result is rehearsed | −0.3 ± 1.1 | −0.5, +0.2 |
| Audits wait until the sums are sent | −0.6 ± 0.8 | −1.2, −3.6, +1.5 |
| Trailing checks begin once the sums are sent | +0.8 ± 1.0 | +0.4, +1.2 |
| Deferred checks come before the lab's measurement | −1.1 ± 1.1 | −4.6, +2.4 |
| The loop stands by for the step's thread | −0.5 ± 1.1 | −0.4, −0.6 |
| Reno in place of BBR | +1.3 ± 2.0 | |
| Lent momenta wait for the idle links after the last round | +16 ± 2.2 | |

[Less Python in the loop](host-python.md) is worth about 1 ms, by processor time on one computer. The next variants do less or more of the job, only to see what binds:

| Variant | The step, % |
| --- | --- |
| 3 MB of junk with the sums | +6.2 ± 2.2 |
| Every host sleeps for 10 ms before its table | +2.1 ± 2.3 |
| No deferred checks; no trailing measurement or balance | −3.6 ± 2.2; −7.5 ± 2.2 |
| A tick of 40 ms; no collection of garbage | +0.9 ± 2.2; +2.2 ± 1.2 |

**Wrong guesses:** that sending tiles as they are made would save the 10 ms of packing, that BBR's pacing held bursts up, and that audits delayed the last host's inputs. The junk and the sleep should have cost alike, and the sleep cost a third of its length.

| Not built | Why |
| --- | --- |
| The moments before the table, on the last step's units | It would move 3.7 MB into the wait, which by the junk is at most 7%. The last host gains nothing, and all others read their inputs twice |
| Smaller shares of the aggregation for robbed machines | That was the old relief's first stage. A machine that lost 47% was 74 ms late with its table, and 19 with the later rounds |
| Repeated shares | They add bytes to the two rounds that bytes bind, and the wait for the table stays, since only one machine has a worker's momentum |
| Asking still earlier | The next inputs need the state, and are asked for 2 ms after it |
