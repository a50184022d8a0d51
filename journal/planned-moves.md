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
