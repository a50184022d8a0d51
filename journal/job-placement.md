# Where a job runs

## The problem

Every job ran on all machines. On 16 machines a 16-worker job every 20 s held the main job to 10 steps in 200 s, and the main job was
no faster there than on one large computer. [queue-scheduling](queue-scheduling.md) has the rule of usage, which stays.

Figures are from 16 virtual machines of 8 cores, whose links are tunnels on those cores, with `bench/queue/pool.py`. Those before
the last section were taken while a machine still sent 36 MB a step.

## How a run learns its machines

| Option | |
| --- | --- |
| The protocol counts *seats* 0 to k-1, and only the mesh knows which machine holds each | A spare would need no restart. But every message, log and event would name a seat where users expect a machine, and an old and a new holder of one seat would both speak as it. Not built |
| Real numbers, in a set that changes under a running host | No gap, but every state machine must expect it. Not built |
| Real numbers, fixed for a host's life. For a spare, the job's hosts restart | Chosen |

The restart costs 2.3 s for a small job, measured as a gap of 10.3 s of which 8 are the wait. That is little beside a run of hours, and the
protocol changed by ten lines. The list's order fixes whose workers each machine has, so the others keep theirs, with their parents. The list
is part of the mesh's handshake, so a host that has not heard of a move cannot join those that have.

A paused job returns to the same machines, even if others are free. Its parents and their copies lie on those disks, and without them
a replay starts from the last mark.

## When a spare pays

At first a spare came after 8 s of silence. The [outside check](checking-from-outside.md#a-shared-pool-on-040) found two gaps that it had caused:
10.6 s for a pause that the job had ridden out, and 17.5 s for a partition of 10 s, whose last machine to report looked lost on its own.
Both restarts fell into a replay of parents, and threw it away. But hosts move an absent machine's workers by themselves, so a job that has
any machine left mends itself. A spare only gives back speed, and room for the next fault.

| Option | |
| --- | --- |
| Longer times only | A heal can fall on any time. Not enough |
| No spare while the job goes on | A job on four machines would go on with three, and the next fault would stall it |
| Longer times, 8 s of calm after any return, and a restart only if it is short and pays | Chosen: `queue/policy/spares.py` |

On one computer, with 512 workers on four machines and their parents at hand, the restart was a gap of 3.2 s at 0.22 s a step. On the same computer
at a load of 270, with steps of 0.8 s and more, it was 14.5 s. So the estimate is 2 s and twelve steps at the job's present speed, and such a job is now left alone.
Run again at 0.7 s a step, it was, and had no gap of 2 s. With 512 workers and a small model, at 0.4 s a step and a load of 286, a restart took 8.3 s where
about 6 were estimated. Three figures are a thin base for the rule. The run with 14.5 s also gave the only spare to a slow machine and not the dead one, and then
used the slow one as the next spare. Three partitions of 10 s among seven machines, healed one machine at a time, moved no job.

A job on two machines mended itself in 7.6 s, which the test of spares had been outrunning by 0.4 s. Such a job must replay half of its parents either
way, so it now gets its spare at 5 s, when that replay would begin.

## How many machines

| The headline job | Steps a second | For each machine |
| --- | --- | --- |
| On 4 machines | 2.1, 2.2 | 0.54 |
| On 8 | 2.8 | 0.35 |
| Eight jobs, two on each 4 machines | 10.4, 9.9 in all | 0.63 |

A machine sends the same bytes however many there are, so the fewest machines give the most steps. Four is the least that leaves a
quorum when one is lost. Our guess was that two jobs would fill their cores, one computing while the other waits. The cores stayed 40 to 65%
idle and the second job added only a sixth: both wait for the same link. The bytes of a step are what limits a pool.

The estimate from parameters and batch is far too low for a convolution, which would have got four machines of an idle pool. So
any model but the MLP has its gradient timed when it is submitted. A defense's or an attack's cost is not estimated.

## Sharing or pausing

Sharing costs no throughput. On one computer of 8 cores, 100 mixed jobs took 291 s, and 384 s back to back. What it can cost is inputs: small
jobs beside a large one lost 1 to 2% to the deadline's floor of 0.2 s, since their workers queue behind 512 others. So a run's turns on
the cores now grow with its workers, which on Linux 6.12 and later puts a small run's first.

Three rules were wrong at first.

1. **Who gives way.** In a simulated pool 60 jobs were paused 62 times. Small jobs were paused for a large one, came before it in the line,
   took the room back, and were paused again. Now only a job that would come after the claimant gives way, and a light user may overbook
   a little. Together: 17 pauses. We found it only because the forecast of waits was 20% off in a world without chance.
2. **Who is first among newcomers.** In order of arrival, jobs of 8 workers waited 18 s behind one of 512. Now the line counts the first minute
   of each researcher's next job.
3. **How many start at once.** Once starts were cheap we dropped the limit on them. With four cores that other programs had mostly taken,
   nine small jobs then started together and left etcd without a quorum: 3 of 24 ended in 330 s. Loads are only estimates. The limit is back, and now also
   counts jobs that have just stalled.

## Waiting times

A formula for equal shares cannot know that one job fits beside another, and a promised 14 s took a minute. Now the scheduler itself is run
ahead, over 160 jobs at most, which takes 0.05 to 0.15 s and is kept for a while. In simulated pools the median error is 0 to 17%; finer
strides did not lower it. Estimates of a job's length are scaled by what the last five of its kind took, read from the queue itself.

Waits told at submission were still 2.4 times too short on one computer, because 37 lighter users came afterwards. No forecast can know that.
Waits told after the last submission were right within 0.81 to 1.12 (p10 to p90).

## What it came to

On the same 16 machines in turns, three times this code and twice 0.3.3, over windows of 10 to 40 s.

| | 0.3.3 | Now |
| --- | --- | --- |
| One headline job, steps a second | 2.3, 2.6 on 16 machines | 2.9, 3.5, 3.5 on 4 |
| Eight at once, summed | One at a time | 12.9, 14.5, 14.6 |
| The one job's speed with a small job every 20 s | 15%, 33% | 102%, 109%, 96% |
| A small job's first commit beside the eight, worst of 8 to 10 | | 4.3, 5.0, 3.9 s |
| 100 mixed jobs on one computer of 8 cores, one run each | 60 done in 480 s; light users' median wait 76 s | All in 259 s, 0.68 of back to back; 4.4 s |

Of the eight, two ran at half the others' speed, most likely the two that have the keepers' machines. Spreading the keepers' work is left to do.
With the shorter turns 99.95% of the mixed jobs' inputs were admitted, and 98.75% of the worst job's; the turns were not measured apart from
other changes.

With three machines lost or frozen and each keeper losing power in turn, 57 acknowledged jobs each finished once and verified.

`bench/queue/crowd.py` failed twice on one of those machines. After everything was killed, `up` found a port between etcd's members taken, and moved
the whole cluster away from its clients. We blamed a dying process, but waiting 3 s for the port did not help, and it did not happen on another
computer. What held the port is unknown. Now only etcd's ports move in that case; the check has not been run there since.

## A light user's 53 s

Once a light user of `bench/queue/crowd.py` waited 53 s, against the check's 30 s, and its logs were not kept. On a computer of 32 cores at a load of
180, where the cluster got 1.4 cores, no light user was served at all. etcd had a tenth of a core and waited 14 times as long as it ran. It missed its
heartbeats, lost its leader within a second of each election, and was restarted by the first keeper again and again. Stalled jobs also hold up every start.
That this was the first run's cause too is likely, and not shown.

| Option | |
| --- | --- |
| A longer election timeout | Every failover would pay for it. Not built |
| A higher priority for etcd | Needs a privilege |
| A session for each etcd, since Linux shares the cores between sessions first | Chosen. It does nothing inside a cgroup with the processor controller |

| 60 jobs, both at once on the same 8 cores, at a load of 160 | Members lost their leader | All ended in | Worst first commit of a light user |
| --- | --- | --- | --- |
| One session | 56 times in 200 s | 227 s | 19.9 s |
| etcd apart | Never | 152 s | 18.3 s |

The whole check, with 200 jobs and about 20 nodes killed, then passed twice at loads of 70 to 290. A light user's worst first commit came after 25.9 and 20.2 s.
What is left of the worst waits is mostly a killed node: a job that starts waits up to 8 s for it, and others wait for that job.

## The width by measurement

The estimate takes a step's waiting to be the same on any number of machines. It is not: on [real ones](many-machines.md#where-does-todays-step-spend-its-time-on-real-links)
an empty round took 1 ms among 4 and 7 among 16, and the headline took 200 ms on 4, 190 on 8 and 190 to 240 on 16. For that job the estimate of 4 is right.
For 8,192 workers it is over 30, on any links.

| Option | |
| --- | --- |
| A cost for each machine in the estimate | Right for one network on one day: the empty round went from 2 to 7 ms in ten minutes. Not built |
| Nodes probe their links | Says nothing of a defense's rounds, or of the worst machine. Not built |
| A running job tries widths | It would help the first long job too. But each trial is two restarts in the middle of a measurement. Not built |
| Ended jobs leave their median step and their gradients' time, and the next of their kind goes by those | Chosen: `queue/policy/widths.py` |

If a step is W/k + a + c·k on k machines, it is past its best only where gradients take under half of it. Halving at a share of s costs at most s.
We first tried half only under 15%, and a pool of that form then settled on 12 machines where 7 were 10% faster. Under a third, at most 6% is left. The rule was tried on such
formulas alone, and not on real machines. It chooses at submission, so the jobs of one sweep do not learn from each other.

## Machines that come and go

Adding one took a new file on every node. Taking one out of the middle renumbered the rest.

| Where the list lies | |
| --- | --- |
| Nodes rewrite the cluster file | It may be read-only, shared, or somebody's to edit. Not built |
| All of it in etcd | The keepers must be found first, and a restore at new addresses needs the file to win. Not built |
| The file has the first machines, and one key of etcd what has changed since | Chosen. It is one more range in a read that every node makes anyway |

A removal has one state. The node ends once no running job names it, so a new scheduler has nothing to finish. A removed address stays barred,
or a service with `--join` would bring a dead machine back by itself.

To treat the machine as lost would replay its parents, from the last mark if it was the job's only one. So its host stays in the job as home to no worker.
At first it stayed for a time, by the bytes of its parents. But it also holds the others' copies, and three that leave together may hold every copy of a step.
Now it gets no new ones and stays for 150 steps, which took less code.

With 64 workers on 4 of 7 machines in network namespaces, all on three busy cores, the first step after each of three removals lacked the 16 workers that moved: a seal does not
wait for lost parents. Now it awaits those, and none was left out. The two restarts were gaps of 2 to 6 s.

A leaving machine that was killed during the first restart cost a gap of 11.3 s, since hosts that start wait 8 s for the unheard. These restart together, so they now wait 4 s,
and longer for a large model. The gap was then 6.4 s. Four of seven machines removed at once left nobody out, and after a kill of the other three, 11 steps later, the replay took 26 steps.

## The thresholds

- On machines of 8 cores, the estimate is 4 machines for 512 workers, and more from about 800 on.
- A job gets twice the machines only where that was measured to be 1.07 times as fast, or 1.41 times beyond the estimate.
- One job of a submission tries half as many if gradients took under a third of the step, or twice as many if they took over 60%.
- A job is refused for disk if it exceeds what is free plus what running jobs may give back. A full disk counts whole. Room for a plug-in's `state` is set aside once a step shows it.
- For the first minute of a job's start, no other starts on memory that it may yet take. A stalled job counts as starting for a minute.
- A stuck job also goes behind the other researchers' next jobs that were waiting when it gave way.

## When a spare comes

| The job | A spare comes |
| --- | --- |
| Goes on | After 60 s, if the spare is not slow and saves five times the restart's time. For a job that [cannot borrow](../docs/operating/cluster.md#idle-machines), the estimated restart must take at most 4 s, or 7 s if fewer than four machines are left |
| Has stalled | After 30 s. After 5 s if it lost one of two machines, and 8 s if it lost its only one |
| Rejects a machine for its arithmetic or its crashes | At once |
| Resumes after a pause | For each machine that is down |

For 8 s after a machine returns, it neither serves as a spare nor is replaced by one, so that a partition can heal first.
