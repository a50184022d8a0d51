# What holds up the main job on 16 machines, once relief keeps none out?

[The whole job](main-job-under-faults.md#where-its-time-went) took 207 ms a step against a limit of 48, with 5 of 16 machines relieved. Three questions need separate virtual machines,
since one computer has neither their links nor their hypervisors. The targets name 16 of 8 cores, so no smaller pool answers them.

1. How fast is the job with no relief, with a quick mend of the old rule, and with one rule on cost?
2. What lies on a step's critical path then, by a trace of every host's threads?
3. What does each change to that path gain by itself, and what do all gain beside 0.8.0?

All runs are of examples/main.toml with a Dirichlet split, each on a fresh cluster, on virtual AMD machines whose links are tunnelled through their own cores. Each *pool* is another 16 of them.
Pools differ by more than any change here does, so only figures of one pool compare.

## Relief

[The rule on cost](relief-by-cost.md) beside the others. Each figure is one run of 600 to 3,000 steps, and none of these was verified. *Theft* is the members' share of all cores' time that hypervisors withheld.

| Mean step and p99 in ms, and machines out | No relief | 0.8.0's | The quick variant (ca59ee70) | The rule |
| --- | --- | --- | --- | --- |
| Pool A: one machine lost 47% | 265, 436 | 211, 506; 1.1 | 181, 437; 1.4 | |
| Pool B: theft of 4 to 6% | | | | 149, 317; 0.8, and 163, 314; 0 |
| Pool C: three to seven lost 15 to 45% | 186, 364 | | | 167, 424; 2.2, and 161, 417; 3.8 |
| Pool D: theft of 1%, in turns | 104, 172 and 110, 172 | | 115, 182; 0, and 118, 223; 0 | 110, 177; 0, and 111, 185; 0 |

**All three met only on the calm pool, where none relieved anybody.** There the quick variant also lacked the other changes below. On B and C the rule was an early form, and the trials below ran in the same steps, some of which slow them.
So that the rule beats the quick variant is not shown. It was chosen since the quick variant stops at two machines of 16, and on C the steps took 130 to 170 ms with three to five robbed ones out, and 185 to 290 when one was tried again.

**The wrong guess was that no relief would do.** One robbed machine makes every step half as long again. It is the returns that cost: each takes a step of 0.3 to 2 s, since the host must catch up, and most fail.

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

A run drew each variant anew for every 8 or 12 steps, and least squares gave its effect on the step. There were five such runs of 1,500 to 3,000 steps, on pools B and C. None was verified.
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

## Against 0.8.0

8fddd05c and 0.8.0 (6d599af2) took turns on pool E, in the order old, new, new, old, old, new. Each run has 3,000 timed steps after 20, and the seeds are 8101 to 8103. Every run admitted every input.
Each one's chain, convictions and first three steps verified. Theft was 1 to 2%, and plain sockets took 5 ms for a nearly empty round and 38 for 9 MB.

| | 8fddd05c | 0.8.0 | Target |
| --- | --- | --- | --- |
| Mean step, ms | **131, 145, 134** | 153, 143, 134 | 96, and 1.5 times as fast: **missed**. It is 1.05 times, which is within the noise |
| p99, ms | 225, 251, 228 | 272, 240, 233 | 300: met, but so it was by 0.8.0 |
| Machines out | 0, 0.2, 0.2 | 0.1, 0.2, 0.2 | Under 1: likewise |

**On calm machines 0.8.0 relieved hardly any, so there was little to gain.** The turns do not say what is gained on machines like those of its 69 minutes, which lost a tenth of their time. A pool cannot be chosen.

The other cases took two turns of 100 timed steps on pool D. All admitted every input, and all verified in the same way, but for one of 0.8.0's, whose end was not awaited.

| Mean step, ms | 8fddd05c | 0.8.0 |
| --- | --- | --- |
| The median | 190, 197 | 190, 209 |
| examples/nearest_mean.py, a defense on `inputs` | 216, 183 | 260, 271 |
| 2,048 workers | 189, 197 | 203, 238 |

Each version also met four slow machines there, for 30 to 35 s each, in one run that was not verified. Calm steps came 8.7 and 7.7 times a second. Both also named one other machine a slow processor.

| Steps a second; the longest gap in s; inputs left out | 8fddd05c | 0.8.0 |
| --- | --- | --- |
| A link of 200 Mbit/s | 6.4; 0.8; 464 | 6.3; 0.8; 534 |
| A machine that runs an eighth of the time | 7.9; 0.4; 0 | 6.2; 0.7; 0 |
| A keeper's disk of 10 MiB/s and 20 operations a second | 8.6; 0.4; 40 | 7.4; 0.5; 44 |
| A link that loses 5% | 8.2; 0.4; 0 | 7.6; 0.6; 88 |

## All 20,000 steps

This is one run of 8fddd05c with seed 8104 and no fault, on pool F. Theft was 1.6%, so **it does not compare with 0.8.0's 69 minutes.** It admitted every input, and ended with 80.1% accuracy. No log has a traceback.
Its chain, its convictions, its first three steps and its last verified. The last took 16 minutes on 8 cores.

| | Minutes | ms a step | How it was counted |
| --- | --- | --- | --- |
| **The run** | **39.4** | 118 on average, 112 in the median, p99 227, at worst 1,236 | From `submit` to the last commit |
| **The limit** | **16** | 48 | [As before](where-the-time-goes.md#all-20000-steps) |
| The same with plain sockets, just after | 23 | 68 | The 20 of computing, 38 for 9 MB, and two more rounds of 5 |

Its fifths took 119, 115, 113, 115 and 126 ms a step. 0.2 machines were out on average. While machine 10 was robbed of 10 to 20%, the steps took 120 to 170 ms with it and about 110 without.

18611 of 19990 steps, on 15.8 machines on average.
A host sent 10.4 MB in the median step, and 10.6 on average.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 4 | 7 | 12 | 4 |
| Has its own inputs | 12 | 21 | 31 | 9 |
| Round 1: table | 35 | 37 | 40 | 2 |
| Round 2: 3 sums | 68 | 71 | 75 | 3 |
| Round 3: 2 joins | 91 | 94 | 96 | 2 |
| Has the seal | 113 | 116 | 119 | 3 |
| Has the sealed state | 114 | 118 | 123 | 4 |
| Has the record | 250 | 252 | 255 | 2 |
| Commit | 292 | 294 | 297 | 2 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A worker's input | 14 | 28 |
| From the record to the commit | 40 | 107 |
| The last frame of round 1, from queued to taken | 3 | 12 |
| The last frame of round 2, from queued to taken | 16 | 37 |
| The last frame of round 3, from queued to taken | 9 | 25 |

| What a host's step waits on, up to the 90% | Mean ms | Share |
| --- | --- | --- |
| Computing: its workers' inputs | 20 | 17% |
| Computing: the host, beside a round or unpacking it | 3 | 2% |
| Computing: the host, until it has sent round 1 | 1 | 1% |
| Computing: the host, until it has sent round 2 | 12 | 10% |
| Computing: the host, until it has sent round 3 | 6 | 5% |
| Computing: the host, until the next state | 11 | 10% |
| Sending: round 1 is on the links | 3 | 3% |
| Sending: round 2 is on the links | 15 | 13% |
| Sending: round 3 is on the links | 9 | 8% |
| Waiting: a peer has yet to send round 1 | 20 | 17% |
| Waiting: a peer has yet to send round 2 | 5 | 4% |
| Waiting: a peer has yet to send round 3 | 8 | 7% |
| Waiting: for the leader's seal | 2 | 2% |

| The cores' time | user | system | idle | steal | disk |
| --- | --- | --- | --- | --- | --- |
|  | 27.8% | 13.8% | 56.7% | 1.5% | 0.2% |

| Why the last to send was last | Rounds |
| --- | --- |
| Its own computing took longer | 50% |
| Waiting: it got the round before late | 23% |
| A slower machine: its cores were withheld | 11% |
| More work: it sends more | 10% |
| More work: it leads | 6% |

| Machine | Was last | Its cores' time withheld |
| --- | --- | --- |
| 9 | 20% | 0% |
| 7 | 15% | 1% |
| 1 | 11% | 2% |
| 10 | 8% | 6% |

## What stands in the way

The job takes 2.5 times its limit on calm machines, and 2.3 to 3.5 times on the other pools. The target was twice.

- **A host computes for 53 ms of the step, where the limit has 20.** That is its inputs, the sums and the state, one after the other. To gain there takes quicker kernels, or less Python between them, whose profile is flat.
- **Frames travel for 27 ms,** and each further MB costs about 3. The sums are packed already, and fewer bytes would change bits.
- **Hosts wait 33 ms for the last sender,** 20 of them for its inputs. Only its own machine has a worker's momentum, and workers move in groups of 8, or a quarter of a machine's. Giving a slower machine one group less was not tried.
- **The p99 on robbed machines is the returns.** A returning host catches up inside the attempt that takes it back. Having it catch up before was not built.
