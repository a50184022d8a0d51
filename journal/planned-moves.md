# How can workers and machines come and go without stalling a step?

[Admitting every input](every-input.md) made one step wait for the momentum of workers who move. On 16 machines with no fault that took the p99 from about 800 ms to 890 and more,
since hypervisors rob another machine every few seconds, and relief moved its workers each time. The hosts' logs of one such run, of 300 steps of 0.21 s, had four moves:

| Seconds of the step with the move | |
| --- | --- |
| Work that was thrown away, as the attempt began in the middle of a sealed step | 0.09 to 0.29 |
| Waiting for the workers: asking all hosts who has which copy, and 50 MB out of a robbed machine | **0.38 to 0.82** |
| From the preview to the commit | 0.21 to 0.35 |

## Make before break

| Option | |
| --- | --- |
| The old host streams each new input to the next | 50 MB in every step, out of the slow machine. That takes about a step |
| The workers' own new processes compute beside the old | They would log the same steps on two machines, and an attack's hooks would be called twice |
| **The next host fetches each parent once, and its understudies keep that up to date** | A returning host did so already, by itself. Now the leader asks it of any host, and that one mechanism serves relief, returns and changes of a job's machines |

The move then waits until the sealed steps are committed, so nothing is made twice. A new attempt still begins on a committed step, so its first step overlaps with no other.

The simulator found an older fault on the way. A machine that returned took its workers home once half of them were back, and so began a replay anew that was still under way for the rest.

## Relief where it pays

A slow processor gives up its stripes, and then its workers, only once the steps have lost twice what a change costs. The loss is their time while it shows signs, against their time while it shows none.
A twentieth of that time counts in any case, since the steps without signs may have been slow for the same cause. Counting only the reports with a loss let noise alone relieve a machine in 1.5 s.

The probation is 7 s in place of 10, and runs from a lossy link's last loss. It doubles only for a machine that is slow again within 70 s, and not within 10 minutes. That doubling had made it 20 s after a flapping link.

## Relief and the quorum

Sixteen machines can lose five. With any one relieved the others run more workers, and five of those are over a third. So no limit on relief keeps the quorum, short of none.

Instead a relieved machine, whose cores are idle, goes on following its workers' parents. If a loss leaves too few workers with a parent, it is forgiven and takes them home in the same attempt.
And the lost workers move at once whenever they would have without relief. That wait of 5 s was most of the 7.2 s.

Two things passed in the simulator and failed with processes. Hosts are put out one by one, while the leader still hears them, so they did not count as lost. And the relieved host awaited its share of the last aggregate
from a lost machine for 3 s, and was put out for lagging. With both mended, pausing two of seven small machines beside a relieved one cost 0.73 and 0.78 s, on shared cores.

## A job's machines

A host's links, homes and shifts were fixed at its start, and the list of machines was part of each connection's name, so that hosts with different lists never met. Now its node tells it of a change by a file.
Hosts hear at different times, which needs no agreement: only the leader's list places workers, and two hosts of which one lacks the other count as cut off from each other.

Homes stay a function of the list, so widening from three machines to eight moves most workers, and not just five eighths. That happens beside the steps, and a host that restarts still knows its own workers.
New machines join together, or the workers would move once for each.

Hosts still restart for a change to or from a single machine, with scripted faults, and where a large model's copies or time limits would have to change.

## Two waits of 10 s

- **A slow thread.** The leader gave up any seal after 10 s, unless a plug-in was at work. A host now also says when its own threads have used a core since it last looked. One that only waits for a frame uses none.
- **A displaced store.** A keeper's thread holds one waiting job. When the leader gave an earlier step to a host that had a later one waiting, the later was dropped, and nobody heard. That needs a keeper whose machine takes no part,
  as just after `replace-keeper`, so it fits the step of 12 s. That step itself was not reproduced.

## Many machines at once

The hosts' logs of the gap of 3.8 s, with five of 16 machines cut off, show the new attempt after 0.5 s. The rest was one step that took ten times as long beside the replays of 120 parents,
while hypervisors withheld up to half of some machines' time. A quarter of those parents had their copy on another of the five, and so took the full replay over 83 steps. Copies now go a third of the way around the ring or further.

## A large model's crash

A new host got all its memory for inputs at once, and can give none back. So a replay beside it had no room. A lone host whose inputs are large now gets that memory only once it has its parents.

With 64 workers and 10M parameters, and both that rule and the replay forced, a run held 4.09 GiB. After a kill of its host the peak was 4.89 GiB before, and 4.17 and 4.28 GiB now.
In proportion, examples/real.toml's 116 GiB would become 139 before, and 118 to 121 now. That run itself was not tried.

## On real machines

What does a loss in every 15 s cost now, and five machines cut off at once? And do replays that take under half of the cores spare the steps beside them? On one computer a replay takes cores from every host,
and no link is full. So that needs the 16 machines of the targets.

The main job ran once on each version, for two minutes, with four power losses and then five machines cut off for 12 s. Plain sockets took 12 ms for an empty round and 59 for 9 MB.
Machines were robbed throughout, and most in the first seconds, so these runs have no calm speed to compare with. The chain and first three steps of 1e30eb29 verified, which has [other changes](where-the-time-goes.md) too.

| | e7147d67 | 1e30eb29 | ... with replays on 3 or 4 of 8 cores |
| --- | --- | --- | --- |
| A loss in every 15 s: median, p99 and longest step, ms | 248, 1,303, 2,416 | 211, 910, 1,214 | 291, 1,369, 2,066 |
| Five cut off: the gap, s | 2.04 | 2.56 | 1.40 |
| ... steps that lacked inputs in the next 13 s | 27 of 30 | 7 of 44 | 34 of 37 |
| Their return: the longest step, s | 2.11 | 0.59 | 1.49 |
| The longest step before any fault, s | 2.66 | 3.10 | 2.44 |

So **neither 0.3 s nor 1 s is met.** In the gap of 2.56 s a relieved machine stepped in, but a robbed one was put out in the same moment, so the step awaited a replay for 1.4 s.
In that of 3.10 s nothing happened for 2 s, until a robbed machine was put out. What it waited for is not known. Fewer cores for replays kept workers out for longer, and were not kept.

## What stands in the way

- **An attempt begins on a committed step.** Its first commit needs a step's whole latency, where others overlap with the step before. So a planned change still costs about one step more.
  The seal could name the members of the next step instead. But a newcomer has only committed states, and would need the candidate. That was not built.
- **A badly robbed host can be put out before its move is prepared.** In two short runs on 16 machines, one that ran under half of the time was put out within the first five steps, and its workers missed three.
  In one of them it then fell seconds behind, so it could not have stepped in either.
- **A silent loss takes 0.2 to 0.3 s to notice,** before its step is made again.

## The tail without faults

Moves had made the p99 of a calm run on 16 machines longer than that of 0.7.0, and the runs above had too few calm steps to say whether that is over.
Only shared virtual machines rob their hosts so. The question for 16 of them is what the median, the p99 and the machines in use are now, in turns with 0.7.0.

Three turns of 400 steps of the main job on 16 machines of 8 cores, with a Dirichlet split and the seeds 71 to 73. Plain sockets took 5 ms for an empty round and 30 for 9 MB, just before.
The first run of 38240bf7 verified in its chain and first three steps, and ended with the same model as 0.7.0. The others were not verified.

| | 0.7.0 | 38240bf7 |
| --- | --- | --- |
| Median step, ms | 175, 167, 170 | **151, 136, 126** |
| Mean | 185, 188, 175 | 169, 152, 142 |
| p99 | 390, 578, 306 | **493, 541, 382** |
| Honest inputs admitted | 100, 99.957, 99.984% | 100, 100, 100% |
| From `submit` to the first commit, s | 10.2, 9.1, 13.9 | 11.4, 10.6, 9.1 |
| Machines in use | | 15.5, 15.4, 15.5 |

So the step is 1.16 to 1.35 times as quick, and about three times the limit of 48 ms. **The p99 is still longer in two turns of three.** These machines were robbed less than those of the
[whole job](where-the-time-goes.md#all-20000-steps), so the two do not compare. The tables are of the second run. Hosts ask early, so most inputs fall into the step before.

383 of 390 steps, on 15.4 machines on average.
A host sent 9.3 MB in the median step, and 9.5 on average.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 4 | 8 | 16 | 8 |
| Has its own inputs | 6 | 17 | 36 | 18 |
| Round 1: table | 43 | 47 | 48 | 1 |
| Round 2: 3 sums | 79 | 83 | 88 | 2 |
| Round 3: 2 joins | 105 | 108 | 113 | 2 |
| Has the seal | 134 | 137 | 143 | 3 |
| Has the next state | 135 | 139 | 148 | 8 |
| Has the record | 297 | 301 | 304 | 2 |
| Commit | 346 | 350 | 354 | 3 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A worker's input | 1 | 25 |
| From the record to the commit | 45 | 115 |
| The last frame of round 1, from queued to taken | 5 | 19 |
| The last frame of round 2, from queued to taken | 13 | 42 |
| The last frame of round 3, from queued to taken | 8 | 30 |

| What a host's step waits on, up to the 90% | Mean ms | Share |
| --- | --- | --- |
| Computing: its workers' inputs | 6 | 4% |
| Computing: the host, beside a round or unpacking it | 3 | 2% |
| Computing: the host, until it has sent round 1 | 2 | 1% |
| Computing: the host, until it has sent round 2 | 13 | 9% |
| Computing: the host, until it has sent round 3 | 7 | 5% |
| Computing: the host, until the next state | 1 | 1% |
| Sending: round 1 is on the links | 5 | 3% |
| Sending: round 2 is on the links | 13 | 9% |
| Sending: round 3 is on the links | 9 | 6% |
| Waiting: a peer has yet to send round 1 | 32 | 22% |
| Waiting: a peer has yet to send round 2 | 15 | 10% |
| Waiting: a peer has yet to send round 3 | 11 | 7% |
| Waiting: for the leader's seal | 31 | 21% |

| The cores' time | user | system | disk | steal | idle |
| --- | --- | --- | --- | --- | --- |
|  | 18.7% | 12.7% | 0.3% | 5.0% | 63.2% |

| Why the last to send was last | Rounds |
| --- | --- |
| A slower machine: its cores were withheld | 55% |
| Its own computing took longer | 21% |
| Waiting: it got the round before late | 18% |
| More work: it sends more | 6% |
| More work: it leads | 1% |

| Machine | Was last | Its cores' time withheld |
| --- | --- | --- |
| 12 | 31% | 26% |
| 0 | 14% | 11% |
| 13 | 11% | 11% |
| 14 | 7% | 4% |

**The seal now comes 29 ms after the last round,** where it came before it with four rounds. That may be why [the saved round](three-rounds.md) gained nothing by itself.
