# Where the time goes

Sixteen machines run the main job only 1.2 to 1.6 times as fast as one of them, and leave out honest inputs with no fault at all.
On one computer a round costs nothing and all hosts share the cores, so only separate machines can answer these:
what does each round wait for, which machines are last and why, and why are sound machines' inputs left out?
Sixteen machines of 8 cores is the size that the targets name.

## The main job on 0.7.0

examples/main.toml with all 512 workers, a Dirichlet split and seed 41, but **500 of its 20,000 steps**, on 16 virtual AMD machines of 8 cores. The code is 0.7.0 with these times
logged. Its chain and first three steps verified. It is one run, on a bad day: the links are tunnels that use the machines' cores, and hypervisors withheld 8.5% of the cores' time,
which is a quarter of the time that they wanted. Earlier runs on such machines took 174 to 232 ms a step. `bench/phases.py` made all tables but the first.

| | ms a step | How it was counted |
| --- | --- | --- |
| **The run** | **292** (mean 311, p99 771, quickest tenth 209) | Between commits. The first came 13 s after `submit`, and the last 163 s later |
| **The limit** | **55** | In series: 24 inputs of 4 core-ms on 8 cores (12), the host's passes and packing of 64 core-ms (8), four hops of half the least round trip (4), and 9 MB at the best rate seen on such links, 3.4 ms a MB (31) |
| The same with plain sockets, in those minutes | 123 to 180 | `bench/raw_exchange.py` before and after: 10 to 16 ms for an empty round, 29 to 32 for 2.7 MB, 73 and 112 for 9 MB. So the 20 of computing, 9 MB, and three more rounds |

The rounds carry the table of distances, three sums, the crafted vector and the result. The record and the commit come beside the next step.

461 of 490 steps, on 14.7 machines on average.
A host sent 11.3 MB in the median step, and 11.8 on average.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 7 | 14 | 29 | 13 |
| Has its own inputs | 33 | 50 | 79 | 25 |
| Round 1: table | 86 | 90 | 93 | 2 |
| Round 2: 3 sums | 165 | 179 | 190 | 9 |
| Round 3: join | 230 | 235 | 238 | 2 |
| Round 4: join | 274 | 280 | 285 | 3 |
| Has the seal | 267 | 272 | 276 | 3 |
| Has the next state | 287 | 296 | 317 | 14 |
| Has the record | 545 | 549 | 553 | 3 |
| Commit | 572 | 577 | 583 | 4 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A worker's input | 18 | 59 |
| From the record to the commit | 30 | 86 |
| The last frame of round 1, from queued to taken | 4 | 23 |
| The last frame of round 2, from queued to taken | 5 | 47 |
| The last frame of round 3, from queued to taken | 6 | 23 |
| The last frame of round 4, from queued to taken | 10 | 40 |

| What a host's step waits on, up to the 90% | Mean ms | Share |
| --- | --- | --- |
| Computing: its workers' inputs | 30 | 10% |
| Computing: the host, beside a round or unpacking it | 15 | 5% |
| Computing: the host, until it has sent round 1 | 2 | 1% |
| Computing: the host, until it has sent round 2 | 41 | 14% |
| Computing: the host, until it has sent round 3 | 11 | 4% |
| Computing: the host, until it has sent round 4 | 15 | 5% |
| Computing: the host, until the next state | 12 | 4% |
| Sending: round 1 is on the links | 6 | 2% |
| Sending: round 2 is on the links | 6 | 2% |
| Sending: round 3 is on the links | 7 | 2% |
| Sending: round 4 is on the links | 11 | 4% |
| Waiting: a peer has yet to send round 1 | 48 | 17% |
| Waiting: a peer has yet to send round 2 | 20 | 7% |
| Waiting: a peer has yet to send round 3 | 44 | 15% |
| Waiting: a peer has yet to send round 4 | 21 | 7% |
| Waiting: for the leader's seal | 2 | 1% |

| The cores' time | user | system | steal | idle | disk |
| --- | --- | --- | --- | --- | --- |
|  | 15.2% | 11.1% | 8.5% | 64.8% | 0.3% |

| Why the last to send was last | Rounds |
| --- | --- |
| A slower machine: its cores were withheld | 57% |
| Its own computing took longer | 27% |
| Waiting: it got the round before late | 11% |
| More work: it sends more | 4% |
| More work: it leads | 2% |

| Machine | Was last | Its cores' time withheld |
| --- | --- | --- |
| 6 | 29% | 15% |
| 8 | 11% | 13% |
| 0 | 10% | 10% |
| 4 | 9% | 12% |

No step waits for a disk: the keepers sync between the record and the commit.

- **Hosts wait for the last of them for 46% of a step, and frames travel for 10%.** Cores are idle for two thirds of it. A frame takes 4 to 10 ms, no more than between plain sockets.
  What looks like a slow hop is the wait for the last sender, and each of the four rounds pays it anew.
- **The last sender is mostly a machine whose cores were withheld**, and which one that is changes every few seconds. Leading, keeping and copying explain 6%.
- **A host computes for 95 ms between the rounds, where 8 would do.** The largest part is making and packing the sums.

## Pushed further

One run each, in the same hour. Relief named 2 to 9 machines slow in each, and moved the workers of most.

| Case | Steps | Median, worst step in ms | Honest inputs admitted |
| --- | --- | --- | --- |
| The main job | 500 | 292, 913 | 99.86% |
| ... on 4 machines, of which two lost up to two thirds of their time | 50 | 719, 3,626 | 94.2% |
| 2,048 workers | 50 | 585, 6,190 | 97.5% |
| 8,192 workers | 24 | 1,460, 12,594 | 93.1% |
| Five machines cut off for 12 s, a power loss and a pause | 202 | 344, 3,823 | 98.5% |

Honest inputs were left out in four ways, and the deadline for inputs was the least of them:

1. **Workers who move miss one to three steps**, while their momentum follows. That was every loss of the main job after step 2, though the machines that they left were alive.
2. **Hosts that stand still for half a second are put out**, most often in their first steps. Their workers move at once, and so miss steps twice.
3. **A host that was put out is back only steps later**, or starts the run late, and nobody runs its workers meanwhile.
4. **A machine that takes 2.5 times as long as the others misses the deadline** with the rest of its workers, though they are answering. Only the run on 4 machines showed this.

## After the changes

0.7.0 and 0baaee22 in turns, on 16 other such machines and seed 53, with 20 to 300 steps a run. Hypervisors withheld 10 to 42% of the time that they wanted, and more in some minutes than in others.
0baaee22 [admits workers who move](every-input.md), [packs against the last step](last-step-packing.md), and has quicker kernels and a rebuilt step.
Its first run's chain and first three steps verified. The others were not verified. With `late = "wait"`, 12 steps on 1, 4 and 16 machines ended with `simulate`'s hash.

| | Median step on 0.7.0, ms | Now | Honest inputs admitted on 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| **The main job** | **218, 227, 244** | **231, 211, 251** | 99.73, 99.65, 99.73% | **100, 100, 100%** |
| ... its p99 | 797, 827, 1,339 | 891, 900, 2,440 | | |
| 2,048 workers | 304 | 291 | 96.5% | 99.7% |
| 8,192 workers | | 698 | | 100% |
| The median | 502, 628 | 660, 467 | 99.2, 97.2% | 100, 100% |
| Krum | 488, 824 | 753, 639, 392 | 100, 99.5% | 100, 100, 100% |

The limit is now about 48 ms, with 7 MB in place of 9. Plain sockets took 6 and 8 ms for an empty round and 38 and 31 for 9 MB, which gives 75 in all.
So **the main job is no quicker on these machines, and takes four to five times the limit.** Its p99 is longer, since a step now waits for workers who move. The median and Krum send half the bytes,
and their runs differ too much to show a gain. At 2,048 workers two steps lacked inputs, when two machines were relieved within a second. These tables are of the run of 300 steps.

279 of 290 steps, on 13.9 machines on average.
A host sent 9.9 MB in the median step, and 10.2 on average.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 6 | 12 | 20 | 7 |
| Has its own inputs | 25 | 37 | 62 | 20 |
| Round 1: table | 71 | 75 | 81 | 6 |
| Round 2: 3 sums | 127 | 135 | 144 | 7 |
| Round 3: join | 157 | 161 | 166 | 5 |
| Round 4: join | 205 | 208 | 213 | 5 |
| Has the seal | 199 | 204 | 209 | 5 |
| Has the next state | 212 | 219 | 229 | 7 |
| Has the record | 436 | 443 | 447 | 5 |
| Commit | 498 | 502 | 508 | 5 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A worker's input | 13 | 45 |
| From the record to the commit | 53 | 176 |
| The last frame of round 1, from queued to taken | 6 | 23 |
| The last frame of round 2, from queued to taken | 4 | 31 |
| The last frame of round 3, from queued to taken | 6 | 23 |
| The last frame of round 4, from queued to taken | 8 | 27 |

| What a host's step waits on, up to the 90% | Mean ms | Share |
| --- | --- | --- |
| Computing: its workers' inputs | 21 | 10% |
| Computing: the host, beside a round or unpacking it | 8 | 4% |
| Computing: the host, until it has sent round 1 | 2 | 1% |
| Computing: the host, until it has sent round 2 | 26 | 12% |
| Computing: the host, until it has sent round 3 | 7 | 3% |
| Computing: the host, until it has sent round 4 | 13 | 6% |
| Computing: the host, until the next state | 8 | 4% |
| Sending: round 1 is on the links | 8 | 3% |
| Sending: round 2 is on the links | 5 | 2% |
| Sending: round 3 is on the links | 7 | 3% |
| Sending: round 4 is on the links | 9 | 4% |
| Waiting: a peer has yet to send round 1 | 41 | 19% |
| Waiting: a peer has yet to send round 2 | 17 | 8% |
| Waiting: a peer has yet to send round 3 | 20 | 9% |
| Waiting: a peer has yet to send round 4 | 21 | 10% |
| Waiting: for the leader's seal | 3 | 1% |

| The cores' time | user | system | disk | steal | idle |
| --- | --- | --- | --- | --- | --- |
|  | 13.9% | 11.1% | 0.3% | 8.4% | 66.3% |

| Why the last to send was last | Rounds |
| --- | --- |
| A slower machine: its cores were withheld | 76% |
| Waiting: it got the round before late | 11% |
| Its own computing took longer | 9% |
| More work: it sends more | 3% |
| More work: it leads | 1% |

| Machine | Was last | Its cores' time withheld |
| --- | --- | --- |
| 8 | 21% | 15% |
| 15 | 15% | 21% |
| 0 | 14% | 13% |
| 6 | 8% | 31% |

## What stands in the way

- **Four rounds each wait for the most robbed of 16 machines.** That wait is 46% of a step, as before, and three quarters of the last senders had their cores withheld. Relief takes seconds, and by then it is another machine.
  Fewer bytes cannot help, since frames travel for 12%. Fewer rounds would, or repeating a late machine's work elsewhere, which needs its workers' momentum in two places.
- **Sending the crafted vector with the result gains nothing yet.** The seal comes only 6 ms before the last round ends.
- **A host that is not robbed still takes about 20 ms to make and pack its sums**, in some 25 short parallel passes. One pass that adds, checks and packs each tile was not built.
- **Five machines cut off at once** cost a gap of 3.8 s on 0.7.0. With four more relieved at the time it was 7.2 s: those left had no quorum, so the workers did not move at once. Neither was worked on.

## All 20,000 steps

The tables above cover a fortieth of the job at most. Only the whole job on separate machines can say whether its steps slow down as the run ages,
what its checkpoints and copies add to the tail, and whether memory stays level. It takes the same 16 machines, so that the tables compare.

This is one run of ed89093a, with a Dirichlet split and seed 41, on 16 virtual AMD machines of 8 cores, with no fault. It is from before the three rounds, and before moves without a stall.
It finished with 80.05% accuracy. Its whole chain and its first three steps verified.

| | | How it was counted |
| --- | --- | --- |
| **The run** | **85 minutes**: 218 ms in the median step, 255 on average, p99 929, at worst 3,189 | Between commits. The first came 13 s after `submit` |
| **The limit** | **16 minutes**, or 48 ms a step | As above: inputs 12, the host's passes 8, four hops 4, and 7 MB at 3.4 ms each |
| The same with plain sockets, just before | 45 minutes, or 135 ms | 12 ms for an empty round and 79 for 9 MB. So the 20 of computing, those 9 MB, and three more rounds |
| Honest inputs admitted | 99.998% | Six steps lacked 18 to 30 |

| Steps | 1 to 4,000 | to 8,000 | to 12,000 | to 16,000 | to 20,000 |
| --- | --- | --- | --- | --- | --- |
| Median, ms | 226 | 218 | 215 | 233 | 202 |
| p99, ms | 1,129 | 790 | 1,048 | 1,131 | 635 |

19246 of 19990 steps, on 11.1 machines on average.
A host sent 11.7 MB in the median step, and 12.0 on average.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 5 | 11 | 18 | 6 |
| Has its own inputs | 35 | 51 | 69 | 16 |
| Round 1: table | 76 | 79 | 82 | 2 |
| Round 2: 3 sums | 131 | 138 | 144 | 4 |
| Round 3: join | 159 | 162 | 166 | 2 |
| Round 4: join | 205 | 208 | 212 | 3 |
| Has the seal | 196 | 199 | 203 | 3 |
| Has the next state | 215 | 221 | 229 | 6 |
| Has the record | 439 | 443 | 450 | 4 |
| Commit | 515 | 520 | 526 | 4 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A worker's input | 20 | 79 |
| From the record to the commit | 58 | 338 |
| The last frame of round 1, from queued to taken | 4 | 22 |
| The last frame of round 2, from queued to taken | 5 | 47 |
| The last frame of round 3, from queued to taken | 4 | 23 |
| The last frame of round 4, from queued to taken | 9 | 41 |

| What a host's step waits on, up to the 90% | Mean ms | Share |
| --- | --- | --- |
| Computing: its workers' inputs | 34 | 15% |
| Computing: the host, beside a round or unpacking it | 9 | 4% |
| Computing: the host, until it has sent round 1 | 5 | 2% |
| Computing: the host, until it has sent round 2 | 30 | 13% |
| Computing: the host, until it has sent round 3 | 8 | 4% |
| Computing: the host, until it has sent round 4 | 14 | 6% |
| Computing: the host, until the next state | 10 | 4% |
| Sending: round 1 is on the links | 5 | 2% |
| Sending: round 2 is on the links | 5 | 2% |
| Sending: round 3 is on the links | 5 | 2% |
| Sending: round 4 is on the links | 10 | 4% |
| Waiting: a peer has yet to send round 1 | 39 | 17% |
| Waiting: a peer has yet to send round 2 | 16 | 7% |
| Waiting: a peer has yet to send round 3 | 22 | 9% |
| Waiting: a peer has yet to send round 4 | 21 | 9% |
| Waiting: for the leader's seal | 2 | 1% |

| The cores' time | user | system | steal | idle | disk |
| --- | --- | --- | --- | --- | --- |
|  | 18.9% | 12.3% | 8.0% | 60.6% | 0.2% |

| Why the last to send was last | Rounds |
| --- | --- |
| A slower machine: its cores were withheld | 58% |
| Its own computing took longer | 24% |
| Waiting: it got the round before late | 10% |
| More work: it sends more | 5% |
| More work: it leads | 3% |

| Machine | Was last | Its cores' time withheld |
| --- | --- | --- |
| 6 | 12% | 12% |
| 13 | 9% | 4% |
| 8 | 9% | 9% |
| 1 | 9% | 9% |

No step waits for a disk, as before. What only the whole run shows:

- **Steps do not slow down with age.**
- **Relief kept 5 of the 16 machines out on average**, and one for five sixths of the run. Short runs had lost 1 or 2. The leader also changed 19 times.
  The 793 steps of over half a second took 13% of the run, and many of the hosts' notes on slow steps begin with a new attempt.
- **Every 50th step is 40% slower** (304 ms), and the few after it an eighth. That is the period of the checkpoints and of the momentum's copies, and it costs a few percent of the run.
- **A machine's memory rose from 2.9 GiB after 10 minutes to 3.2 after 50, and 3.3 at the end.** That is the mean of what the system could not free, and includes the workers that it took over.
- The job wants 9.5 GB on each keeper, and was refused at once on disks of 8.

The first tables of this run had the slowest frames take 500 ms and the next state come after 264, which is longer than a step. The clocks were set by the one quickest frame,
and a round that was tried again can seem to end before it was sent. The quickest tenth made a machine that is always late look less so. They now go by what most rounds allow. The tables above this section were made the first way.
