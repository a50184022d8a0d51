# How can a lost machine cost one step, and its workers only a few?

On 0.5.0 a power loss left a sixteenth of the main job's workers out for 19 to 27 steps, and for one more when they went home. At 60M parameters it cost a gap
of 10.2 s, a healthy machine was named slow, and all workers were back after 108 s. [docs/concepts/momentum.md](../docs/concepts/momentum.md#the-quick-replay) has what is built.

The question for real machines was where one loss's time goes on 16 full links, and how long a replay takes that is spread over them. One computer has neither the
memory nor the links for that. They were virtual, of 8 cores, and some lost much of their time to other tenants. Each figure is one run, on 627eba9, whose
step still had ten rounds. Its runs were traced and 0.5.0's was not, and none was verified. 0.5.0's figures at 60M are from other machines.

## The replay

At 60M a lost machine's 24 honest parents need up to 50 models, which is 12 GB, and 180 core-seconds. The full replay drew all that through one link and onto one
machine, which was then blamed for it. Only the last option was built. The others were set aside by arithmetic.

| Option | Why not |
| --- | --- |
| Share the workers out, and let each machine fetch the aggregates | 12 GB through every link |
| Copy parents every 10 steps | 144 MB more from each machine in every calm step, and still 2.4 GB to fetch |
| Every host keeps every recent model | 15 GB on each |
| The holder of a copy computes its inputs too | Twice the gradients of a calm run |
| **Hosts keep the models in shifts, and the parents travel** | 3.8 GB on each, and about 360 MB through each link |

The main job's replay had been mostly PyTorch's import and the 5 s before its workers moved. A fork of the host's fork server takes milliseconds, so now they move at once.

| | 0.5.0 | 627eba9 |
| --- | --- | --- |
| Main job: a replay | | 0.3 to 0.9 s, over 17 to 37 steps |
| ... steps with workers left out, for each loss | 20 to 28 | 2 to 7 |
| ... inputs admitted, with a loss every 15 s | 97.3% | 99.4%; 98.8% in a run that also relieved slow machines |
| ... mean step, calm and then under those losses | 242 and 280 ms | 250 and 292 ms |
| ... p99 | 0.62 s | 0.65 s |
| 60M: a replay | | 7.4 to 12.0 s over 45 to 48 steps, and 3.5 s over 3 |
| ... all 512 back, after the leader lost power for 20 s | 108 s | 22 s, which is 2 s after its return. Three steps lacked some |
| ... the gap, and a calm step | 10.2 s; 3.5 s | 8.3 s; 3.1 s |

So the workers were back soon, and the gaps had hardly changed.

## Where one loss's time went

| Seconds | Main job | 60M | Changed since |
| --- | --- | --- | --- |
| From the last commit to the loss | 0 to 0.08 | 1.5 | |
| Until a new attempt, with the time that the fault took to strike | 0.25 to 0.33 | 0.96 | |
| The preview again | 0.11 | 1.8 | The inputs' notes are kept. Making them again took 0.03 and 0.32 |
| The combine and the build | 0.11 to 0.23 | 1.2 | |
| Audits and the commit | 0.07 to 0.17 | **2.7** | Ten hosts stood still for 1.0 to 2.3 s just after the build. See below |
| Beside those: asking who has which copies | 0.09, or **1.05** | 0.16 | Hosts waited for the lost machine, which only the leader had given up. Now they take its word |
| The returning host applies one aggregate from a keeper | **0.06 to 0.14** | **2.4** | It gets packed shares from eight hosts |
| The others wait for it in its first step | 0.18 to 0.31, once 0.76 | It was still out after 44 s | It joins only when level, and asks for its attackers' parent where they ran |

The standstill was processor time in asking for the next inputs. The cause was found by reading: the inputs on top of the candidate that had lost still held their blocks when
the next were asked for, so each host needed 1.9 GB of new pages on its loop. They are now freed first.

A keeper gave an aggregate about as fast as the run made one, so with quicker steps no host would ever have come back.

Those changes (60c8114) first ran in network namespaces on four cores, with 48 workers and steps of 0.15 s. There a machine that was killed, paused or cut off left its workers out for
two to four steps. Going home cost them none in eleven returns, one of them after a probation. A run of 640 steps on eight machines with five such faults verified.

- When two machines were cut off together and one held a copy of the other's, that worker stayed out until the cut healed. The copy before is older than the models that are kept.
- A returning host first asked for a parent wherever the newest copy lay. In the steps that copy parents that could be a disk, and its workers then missed a step. It now asks where the worker runs.

With one of 16 machines away, four of the others hold five of the 64 stripes, and so send 17% more. 256 stripes would make that 5%, but they change a run's bits, and were not tried.

## With four rounds

One run of each on c21f8fc, on 16 Zen 3 machines, read from the hosts' lines about late steps. [The figures](earlier-figures.md#060-on-real-machines) have the totals. No log had a traceback.

- **The main job's loss** costs 0.55 to 0.84 s, beside a calm step of 0.14. The new attempt comes 0.22 to 0.32 s after the last commit, or 0.50 with a new leader. In the three losses that were read its step is built about 0.3 s later,
  but reported only after the next step's crafting, which adds 0.2. Workers were out for three steps, and for two when the leader was lost.
- **Each return costs 0.54 to 0.61 s**, though no worker misses a step. The preview comes at 0.14 s and the build at 0.36, and the reports again wait until 0.55. The losses and returns, eleven steps in 459, set the p99.
- **At 60M the loss** came just after the commit of step 15, and cost 5.55 s: a new leader at 0.93, the build at 3.35, and the reports at 4.96 to 5.51. Replays took 3.8 to 4.8 s, over only 6 to 14 steps.
  The next steps took 3.7 and 5.7 s, and the second had all 512.
- **At 60M the return costs more than the loss.** While the host caught up a step took 5.6 s, of which the keepers needed 3.1 to store it. The host was admitted 9.9 s after its start, but had its lost parents back only
  3 s later, and then needed 2.4 s for its first inputs, against 0.7. That step took 9.2 s. Admitting it after the parents was not tried.
- No worker missed a step from 18 to 45, and every host went on computing inputs and sending its share. That run's events were not kept, so it is not known whether one was named slow for a moment.

On 64 machines some nodes took 10 or 20 s for a job's files, where others took 0.1. Those are multiples of `UPSTREAM_S`, the wait for the machine above in the tree. [The cause](bugs/nodes-wait-for-a-package.md) is fixed.
Their joining cost steps of 0.5 to 1.0 s. The first runs ended before or just after all had joined, so a second cluster had to say what a step takes with all 64, and whether they end with the hash of 16.

## A step that was already proposed

A leader that was lost between a record and its commit had that step made again, and the next one's gradients too. Keepers keep every proposal until one is committed, so its
successor now asks the hosts for their acknowledgements and commits the same record. In the simulator no seal and no surviving input is then made twice. No loss on the real machines fell there.

- The first version tried again with each new epoch. etcd refuses a record whose keeper has rejoined since, and 15 simulator tests then stalled for good. A proposal now gets one try.
- A step that was not yet proposed is still crafted and combined again. The lost inputs are in its moments, so the crafted vector and the attackers' weights change. The survivors' group sums
  are computed again too: about 0.15 s at 60M, beside seconds of sending them.

## Noticing at any size

The least silence grows with the model, to 1.5 s at 60M, since such a host's loop stands still for that long. Its kernel goes on acknowledging packets meanwhile. So a machine that
nobody hears and that acknowledges nothing now counts as lost after 0.3 s.

## Blame

A report does not count if its machine did recovery work in that time, and a machine's inputs may take longer by the workers that it took over. No machine's workers were taken in the 60M run.
The other way, to suspend all judging during a recovery, would never name a slow machine while another fails every 15 s.

## Memory and limits

A host gives the recent models 256 MiB, or 2.25 inputs for each of its workers if that is more. Where that is too little there are more shifts. If a shift would have fewer
than two machines, as with a large model and under about 230 workers, no models are kept. On 16 machines the main job takes 120 MB of each, and one of 60M parameters 3.8 GB.

A host that returns fetches its workers' parents before it joins, and computes their inputs too until then. So they go home without missing a step.
If fetching takes over 3 s, or more for a model of over 8M parameters, it joins without them, and its workers are late until they have come.
