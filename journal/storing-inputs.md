# What does a step that stores all inputs cost, and what bounds a replay?

A *mark*, one step in `inputs_every`, stores every worker's parent. [On real machines](#on-real-machines) it stalled the run
for 4 to 11 s where its bytes needed under 4, and a machine that was away at a mark voided the bound on a replay.

## Reproducing it

`bench/storing_inputs.py` runs six `turncoat node`s in network namespaces, each link capped both ways with `tc`. With 192
workers and 407,050 parameters, 65 MB must cross each keeper's link. All six shared 8 busy cores, so times are rough; the
bytes are the kernel's counters. Faults struck keeper 2, or its machine's keeper and host, 1.5 s into the step. Each figure
is one step.

| Link | Fault | 0.1.0: time, MB into keeper 0 | Now |
| --- | --- | --- | --- |
| 150 Mbit/s: 3.5 s for the bytes, 0.8 s for a usual step | none | 7.8 s, 115; 7.5 s, 117 | 4.7 s, 72; 4.7 s, 73 |
| | keeper paused | 6.2 s, 99 | 4.8 s, 72 |
| | keeper killed | 6.9 s, 113 | 4.8 s, 73 |
| | machine paused | 8.2 s, 136 | 4.8 s, 65 |
| | machine killed | 8.1 s, 125 | 4.7 s, 67 |
| 45 Mbit/s: 11.6 s, and 2 s | none | 33.5 s, 177 | 16.3 s, 74 |
| | keeper paused | 45.5 s, 247 | 15.5 s, 74 |

The diagnosis held: the bytes came nearly twice, and up to four times once the step outlasted the leader's 10 s. Now:

- A host asks a keeper what it lacks and sends that, 4 MB at a time. A new seal or a broken link repeats one batch at most.
- The host that brings the step waits until the keeper lacks nothing, and sends the aggregate and snapshot once.
- A keeper fetches inputs only when no host has sent any for 2 s, looks again before each file, and keeps what it got when
  a fetch fails. The same holds for the keeper that the commit did not wait for.
- Each batch is reported to the leader and restarts its clock.

On [16 real machines](#on-real-machines) the headline's mark then took 2.0 s.

## Why the bytes stay on the commit's path

A mark alone takes longer than the 1.5 s within which commits should resume after a machine is lost. So a fault that hits
one misses that target, although it adds next to nothing. Three ways to take the bytes off the path were weighed.

- **Spread the workers over a window of steps**, each storing its current input. Not built. The window's aggregates must then be kept.
  Worse, an ALIE input depends on every honest input of its step. An attacker who is stored early in the window needs, one
  step later, the parents of workers who are stored late, and so the whole period before. The protocol may not know who
  attacks, so it cannot put them last.
- **Hold the mark's parents in memory, and store a sixteenth with each later step.** Built in d87243a, and measured below.
- **The same, with the parents first synced to their host's disk.** Not built. It would survive a kill or a power loss, but not
  a lost disk or a machine that stays away, and the mark would still wait for a third of today's writes.

The headline ran for 270 steps on 8 machines that shared 32 Zen 3 cores and a disk, with a mark every 80 steps. Each commit ran
three times, in turns. A usual step took 0.30 to 0.34 s.

| Seconds | All at once, 28aac35 | Spread, d87243a |
| --- | --- | --- |
| Longest step at a calm mark | 2.05, 2.25, 2.57 | 0.64, 0.51, 0.54 |
| ... with a machine paused in the mark's commit | 2.07, 2.06, 2.05 | 0.89, 1.12, 0.78 |
| ... with a machine killed one step later | 2.21, 2.34, 2.27 | 0.87, 0.47, 0.62 |
| The 20 steps around a calm mark | 8.8, 7.9, 8.5 | 8.7, 7.8, 8.3 |
| Steps that `verify` replayed for the last step, after that kill | 87 | **167** |

Spreading meets the 1.5 s and saves no time. It also loses the bound: the killed machine took parents with it on which committed
steps depended, and the replay went back a whole period. At the default period that is 8,000 steps, or about 27 minutes on these
cores, against a target of 20. It keeps one more copy of every input in memory, too.

Marking again after such a loss would restore the bound. It needs a lasting snapshot at a step that nobody can name in advance,
so new rules for thinning and a new stored format.

So all at once stayed up to 0.3.3. The [rolling copy of parents](parents.md) then removed the objection: what a crash takes
of a mark is replayed from it and stored late, and the bound holds. **Marks are now held in memory and spread over 50 steps.**
In a run of 32 workers with a machine wiped 10 steps after the mark at 200, its inputs were stored in steps 269 to 271, and
`verify --steps 215,390` replayed 205 steps, convictions included. Marks under 100 steps apart are still stored at once.

## Disk for 60M parameters

This is the rule up to 0.5.0. [small-disks](small-disks.md) has the present one.

Four marks of 30.7 GB were 123 of a keeper's 165 GB. None of these was measured at that size.

| Option | Marks | Why not |
| --- | --- | --- |
| Compress the 8-bit values | Perhaps 70 to 90 GB | Not half, and files would no longer be raw bytes under their hash |
| Keep a mark on two keepers of three | 82 GB | Not half, and a keeper's copy would no longer be whole |
| Store no parents, and let momentum forget a wrong start | None | It takes some hundreds of steps, whose aggregates are larger than a mark |
| **Space marks to fit 32 GB** | 31 GB | A replay is up to 10,000 steps long in place of 4,000 |

The rule changes no run under 15M parameters at 512 workers and 20,000 steps. The product's own estimate is then 79 GB at most.

That was checked on a real run of 4 machines with the same counts of large files: 32 workers, 407,050 parameters, 2,000 steps, and the
spacings and the budget scaled to match. A keeper's folder was listed every second. The last column multiplies out those counts.

| | Files at the end | At most | At 60M parameters and 512 workers, GB |
| --- | --- | --- | --- |
| Inputs | One mark | | 30.7 |
| Snapshots | 20 | 3 more | 9.6, and 1.4 more |
| Records and lab files | All | | About 2 |
| Aggregates, with those that wait in `scratch/` | 2 | 147, in 320 steps of 0.7 to 1.2 s | 0.5, or 35.3 |
| Sum | | | **43 at the end, 79 at most** |

At 10 steps a second on a busy computer there were 188 aggregates at one time, though the records asked for 146 at most: a keeper thins
in the background, and can be some seconds behind. That many would make 89 GB, but a step of 60M parameters takes seconds. A machine
that is away stops the thinning, and each step then adds 0.24 GB.

## A machine that is away at a mark

Its workers send nothing meanwhile, so their parents are still those of the mark, and it stores them with the first step
that it takes part in again. Storing their first new inputs instead would not do: the proof against a worker who lies on
its return needs the old parent. The planner now finds a stored input by its digest, whichever later record lists it,
which also covers what 0.1.0 stored.

In a real run of 32 workers under ALIE, with a mark every 200 steps and one machine paused across steps 200 and 400,
`verify --steps 590` replayed 591 steps on 0.1.0 and 209 now, convictions included. The step of the return pays for that
machine's share: 4.0 s at 150 Mbit/s above, while its keeper was catching up over the same link, against 2.9 s on 0.1.0.

The simulator now checks the bound on every seed. Seed 1706 caught the first version, which forgot a host that returns
exactly at the next mark. One case remains: attackers are shown a returning machine's inputs, and it fails again before
that step commits. The answer is right, and the replay starts a mark earlier. That case has since gone: each attempt crafts anew, from
[just the inputs that it seals](preview-and-seal.md), and the simulator checks that on every seed.

## Disk and time for 20,000 headline steps

These are projections. No replay starts from the last step, so it no longer stores inputs, and nor do expelled workers.

| GB | 0.1.0 | Now |
| --- | --- | --- |
| Inputs, three copies of 0.77 a mark (ALIE's 128 are one file) | 11.6 | 9.3 |
| Records (58.6 kB, measured) and lab files | 4.0 | 4.0 |
| Aggregates, within their budget | 3.1 | 3.1 |
| Kept snapshots | 1.0 | 1.0 |
| Bundles on 16 machines, etcd, logs | 1.9 | 1.9 |
| Sum | 21.6 | 19.3 |

The same sum falls 1.2 GB short of the 8.7 GiB measured at step 4,963, for a reason not found, and the cruder projection
from that run was 24.7 GB. So expect 20.5 to 22.4 GB. With 512 distinct inputs add 3 GB. The defaults stay, since a run
resumes only with the spec that it began with. The longest replay is 4,000 steps and the first convictions: about
17 minutes at the 244 ms a step measured on 32 cores.

## Steps after a start

Three keepers on one disk took steps of 8 MB in a median of 60 to 105 ms, on a busy machine. The first step took 107 ms
after a fresh start, 270 ms after a clean stop and 232 ms after a kill, both with the page cache dropped and a checkpoint of
49 steps to hash. From the fourth step on there was no difference. Nothing was changed.

## Found on the way

- **`running` before the first commit.** A new leader repeats the last status in etcd, and the launcher believed it. A node
  that had been unable to read took an old commit for a new one. Both are fixed. Neither explains the four answers on real
  machines that came under 0.1 s early, and clocks that disagree remain the likeliest cause. A node now says `running` only
  0.5 s after it has seen the first new commit.
- **"Restoring" of a healthy keeper** counted runs in the queue of background work, which every live run enters four times
  a second. It now counts runs that lack a step committed over 3 s ago.
- **Taken peer ports.** The member with the highest log restarts with `--force-new-cluster`. That discards entries past the
  commit index on disk, which etcd does not sync: without marking the whole log committed first, the test lost an
  acknowledged step with three keepers and with five.

## On real machines

These are from [the checks](checking-from-outside.md), while a mark stored all inputs at once.

**On 17ba523, e6f69ab and 5203872 a mark twice broke Live's 10 s.** It took 3.8 to 6.2 s on 8 machines, and 4.5, 5.4, 10.1 and 11.1 s on 16. The 11.1 s had run
7.8 s before any fault; then a keeper was paused and the step was sealed again. About 0.7 GB goes to each keeper before the commit, but in both long
cases two keepers reported the same number of missing inputs for over 5 s, and 10.1 s is just past the time after which a leader gives up on a seal.
The stalls were visible within 3 s, and cost only time. A machine was also away at steps 1,000 and 2,000, and only admitted inputs were stored, so
verifying step 1,030 replayed everything from step 1.

The diagnosis was first a reading of the code. A keeper takes in 1 GB at such a step, which is 3.7 s at these machines' rate. Its own host finishes first and puts the
step. The keeper then lists the inputs that it lacks, and fetches all of them from the other keepers, one by one, although
the other hosts are sending the same inputs meanwhile. It does not look again, so up to 1 GB comes twice. That would also
explain the count that stood still: it is the reason given for the last refusal, shown while the next try is fetching. If
the sum passes 10 s, the leader gives up the seal and the inputs are sent once more.

| After the fix | Mark | Fault | Time |
| --- | --- | --- | --- |
| 4fbb0a1, one computer with capped links | 250 | A machine had been killed 10 steps earlier | 2.8 s |
| | 500 | The leading machine had been paused 6 steps earlier | 2.9 s |
| | 750 | The leader, a keeper, was paused during it | 3.2 s |
| | 1,000 | The leading host was killed during it | 3.3 s |
| | 1,250 | None | 3.2 s |
| a4ce8ca, with faults 1 to 2 s into it | 1,000 | The leader, a keeper, lost power | 5.2 s |
| | 2,000 | A keeper was paused | 4.4 s, and 4.1 s for step 2,015, when it returned |
| | 3,000 | All machines lost power for 6 s, while a keeper with an empty disk was still restoring its copies | 27.5 s, of which 18.9 s after they started again |
| ed0c87e, f8d259e | | None; six of a minority | 2.0 s; 1.8 to 2.4 s |
| 2b5f5af | | Three of a minority | 2.5, 3.1 and 5.5 s |
| 724282c | | One, and it waited for a keeper that lost 39% of its processor time to other tenants | 6.6 s |

## When the inputs are written

The writes are spread over the next 50 steps, or up to the run's end. A machine that is away stores its share when it returns. If it does not within 800 steps, replays
start one momentum checkpoint earlier, with the same result. If a fault has cost some of them, the run's last step waits for their replay, for up to 120 s. That limit grows with the model.

With `inputs_every` under 100, and in `simulate`, the step itself stores all its inputs and waits for that. The last step stores them only if `inputs_every` is 1.
If the run is extended from there, the steps that follow store them.
