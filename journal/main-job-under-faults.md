# Does the step keep every promise through the whole main job, and how long does that take?

The job has run under faults on real machines on 0.6.0, and again [on 0.8.0](#on-080).

The step was rebuilt for 0.6.0, and no run on real machines had lasted over 760 steps since. On 32 cores of one computer the main job takes about 55 minutes, but
there a kill loses no unsynced write, and the time says nothing beside [0.4.0's run](checking-from-outside.md#the-whole-main-job). So the question for real machines is:
**does the new step keep every promise through 20,000 steps of real power losses, cuts and pauses, and how long does it take on the pool where 0.4.0 took 87 minutes?**
The target is 40. That pool, 16 machines of 8 cores, is also the smallest that answers it.

## Method

A model tester who wrote neither the system nor [the checker](../checks/promises/README.md) fixed this before the run. The job runs once, on one commit.
[The promises and their evidence](checking-from-outside.md#what-is-promised-and-the-evidence) are as before, and so are the checker's limits.

- The job is `examples/main.toml` as it stands, with `--machines 16`, which gives each machine 32 workers as on 0.4.0. Machines 13 to 15 are keepers.
- A 17th machine, which no fault touches, asks every node for the steps twice a second and submits a small job every 20 s. A mirror on each machine copies its workers' logs every 0.1 s.
- Plain sockets are timed before and after, and each machine's stolen time is sampled every 10 s. A short job warms the pool.
- A power loss kills every process without closing its connections, and drops unsynced writes. The disk that drops them has 8 GiB, and the scheduler
  asks a majority of the keepers for 9.6 GB. So the plain machines and keeper 13 lie wholly on it. Keepers 14 and 15 have only `store/` there, by a symbolic link, and their
  etcd keeps unsynced writes. The empty and the old disk that these two get later keep them too. In 0.4.0's run no keeper lost any.

There are 57 faults, against 54 then. Kinds and their order were chosen. Victims, lengths (3 to 14 s) and the calms between them (18 to 25 s) come from seed 39. Each batch
begins at a fixed step, so that all are dealt at any speed, and four begin as the hosts store a mark's inputs. The leader is looked up shortly before each batch.

| From step | Faults, of a plain machine unless another is named |
| --- | --- |
| 600 | The leader paused; a kill; a keeper cut off; a power loss; a keeper paused; one that cannot send |
| 2,200 | The leader cut off; keeper 14 killed while its disk is copied; a pause; a link of 200 Mbit/s for 25 s; a keeper's power loss; a cut |
| 4,000 | The leader's power loss; one that cannot hear; a keeper's power loss with its link down; an empty disk; two keepers and one more cut off |
| 6,200 | A power loss of 5 s in every 15 for two minutes, of the leader and then of any machine |
| 8,000 | **All machines lose power**; a kill; a keeper that cannot send; a power loss with the link down |
| 9,700 | The leader killed; a keeper that cannot hear; **keeper 15 back with an empty disk**; a pause; a power loss |
| 12,000 | The leader cannot send; a keeper killed; **keeper 14 back with the old copy**; a cut; a power loss |
| 14,200 | The leader's link at 200 Mbit/s; 8 cut off from 8; a keeper paused; four that cannot send; 5% of one's packets lost for 20 s |
| 16,000 | The leader's power loss with its link down; a keeper's power loss; a kill; a keeper's link at 200 Mbit/s; a keeper cut off; one that cannot hear |
| 17,700 | The leader cannot hear; a power loss; a keeper killed; a pause |
| 19,000 | The leader paused; a keeper's power loss; one that cannot send |

A keeper's disk is replaced only after `turncoat keepers` has shown all three ready. Three faults count as disabling: that of two keepers, that of all, and 8 from 8.
A step is *calm* unless it overlaps a fault or the 20 s after one. Afterwards the run is fetched to several machines, and each verifies the chain and replays from one mark.

## Result

The job ran once, on b0c599f9, on virtual Zen 5 machines (AMD EPYC, AVX-512) whose links are tunnelled through their own cores. It finished all 20,000 steps.
**All seven rules held**, over 427,000 announcements and 24.5 million adoptions. **It took 61.1 minutes, which is 1.43 times as fast as 0.4.0 and misses the target of 40.**
At its calm pace it would need 58, so the faults are not the reason. The two runs were on different days and not in turns.

| | Steps | Minutes | Median, mean, p99 and longest step, in seconds | Honest inputs admitted | Share of the calm speed |
| --- | --- | --- | --- | --- | --- |
| The whole job | 20,000 | 61.1 | 0.163, 0.183, 0.52, 29.0 | 99.82% | 95% |
| Calm | 11,996 | 34.9 | 0.161, 0.175, 0.43, 1.9 | 99.91% | |
| In a fault, or 20 s after | 8,003 | 26.2 | 0.165, 0.197, 0.66, 29.0 | 99.69% | 89% |
| ... that was not disabling | 7,805 | 24.6 | 0.165, 0.189, 0.63, 2.5 | 99.71% | 92% |
| 0.4.0's whole job | 20,000 | 87.2 | 0.241, 0.262, 0.51, 20.5 | 99.57% | |

The final accuracy is 82.06%. Exactly the 128 attackers were convicted, by step 52. No step lay further than 30% of its bound, none was misseen, and 579 count as
`attack_delivered = false`. All 156 small jobs finished. No log of the 15 machines that remained had a traceback.

Plain sockets took 6 ms for an empty round and 77 for four rounds of 10.7 MB before the job, and 4 and 62 after it, on 15 machines. Hypervisors stole 4 to 16% of a machine's time
(median 7%), and 19 to 55% in its worst minute. No machine was replaced, because the theft wandered from one to another.

| Fault | Count | Its longest gap, in seconds |
| --- | --- | --- |
| A pause | 7 | 0.59 to 1.20 |
| A kill | 7 | 0.70 to 0.98, and 2.45 for keeper 14 before its disk was copied |
| A machine cut off | 5 | 0.44 to 1.45 |
| ... one way, once four machines | 9 | 0.46 to 1.39 |
| A power loss, three with the link down | 11 | 0.46 to 1.11 |
| ... one in every 15 s | 8 | 0.63 to 1.27 |
| ... and an empty disk; a keeper's empty disk; a keeper's disk of 9,400 steps before | 3 | 1.04; 0.63; 0.52 |
| A link of 200 Mbit/s; one that loses 5% | 3; 1 | 1.03 to 1.65; 0.70 |
| Of all those, the leader's: two pauses, two kills, three power losses and a cut | 8 | 0.59 to 1.30 |
| Two keepers and one more cut off for 9 s; 8 from 8 for 12 s | 2 | 10.6; 13.3. A commit came 2.2 and 1.1 s after the heal |
| All machines lose power for 12 s, six steps after a mark | 1 | 29.0. A commit came 16.6 s after the power |

**A power loss in every 15 s missed both its targets**, which are 90% and a p99 of 0.4 s. Its 562 steps had a p99 of 0.92 s and 83% of the speed of the calm minutes on either side:
72% of the one before, and 99% of the one after, which began with five machines named slow and lost machine 12. 99.7% of honest inputs were admitted.

**The run does not show that machines are back within 10 s.** `check` counts 35 of 54 returns as longer. It takes a worker for away while it runs on another machine, and
87% of one node's answers named a slow processor and workers that ran elsewhere. The two causes were not told apart.

The emptied keeper was ready within 90 s of its start, and all three were at the end. Keeper 13 used at most 6.8 GiB of disk, and the fetched run takes 5.2. A machine used
2.5 to 2.9 GiB of memory in the second tenth and 2.6 to 3.3 in the last, when 15 did the work of 16. On 0.4.0 that was about 2.

### What went otherwise than planned

- **Machine 12 was lost for good after step 9,505**, which was not a dealt fault, so the steps around it count as calm. The job ran on 15 machines from then on. The mirror went with it,
  so what its workers adopted there is missing from the record.
- All 57 faults were dealt, once each, but few batches began at their steps: up to 3,200 later, and the last two earlier. The power losses in every 15 s came after that of all. Only that of all struck while a mark was stored.
- Seven of the eleven faults that were meant for the leader hit another machine, and four others hit the leader. So no leader met a one-way cut or a slow link.
- A rehearsal on one computer broke Live, on a5e2df26: after all machines were killed, no step committed for 102 s. Their folders lay under `/dev/shm`, where the sandbox then let no replay
  make its lock. With the folders elsewhere the rules held.

### What `verify` recomputed

The run was fetched to 8 machines, and 8 found the chain of 20,000 records, every stored file and the results sound. Each had 1,000 s for that and for one range, in which
it named both ends and the steps within about 0.7 s of a fault's start or end.

| Range | Named steps that were reached and match bit for bit | Outcome |
| --- | --- | --- |
| 1 to 4,000 | 114 of 114 | Verified, in 15 minutes |
| 4,001 to 7,300 | 182 of 182 | Verified, in 11 minutes |
| 4,001 to 8,000 | 182 of 182 | Verified, in 15 minutes |
| 8,001 to 9,500 | 183 of 183 | Verified, in 8 minutes |
| 8,001 to 12,000 | 183 of 183 | Verified, in 13 minutes |
| 12,001 to 16,000 | 255 of 255 | Verified, in 13 minutes |
| 16,001 to 20,000 | 249 of 249 | Verified, in 12 minutes |
| 16,001 to 20,000 | 249 of 249 | Verified, in 13 minutes |

That is 985 different steps, with 224 of the 224 that `check` names around the faults. Step 1 is among them, and step 20,000 is too.

## On four addresses, after the fixes to packing and thinning

A script, since replaced by [the check of a pool](../checks/promises/README.md#a-whole-pool), ran ee28a78e on eight shared cores. 2,000 steps met four kills, four pauses and four cuts of 8 s, and the longest step took 4.2 s.
`fang_krum`, `min_max` and `rop` ran 100 steps each, with one fault. All four jobs finished, and `verify` recomputed every step. Each ran once.

## On 0.8.0

Since that run the step has gone to three rounds, workers move without a stall, and a job's machines change without a restart. The last whole job on real machines had
[no fault, and came before all three](where-the-time-goes.md#all-20000-steps). One computer loses no unsynced write, and none of its hosts is robbed alone. So the question for real machines is:
**does 0.8.0 keep every promise through 20,000 steps of the same kinds of fault, and does it meet its targets?** Those are 45 minutes, a p99 of 0.35 s, 99.9% of honest inputs, and level memory.
They were set for the same 16 machines of 8 cores, so no smaller pool answers it.

### The plan

A model tester who wrote neither the system nor the checker fixed this before the run. The job runs once. The [method](#method), the disks and the checker's seven rules are as above, with the checker of the same commit.
The time runs from `submit` to the last commit. Memory is *level* if the machines' mean in the last tenth is within 10% of that in the second.

There are 44 faults. Victims, lengths (3 to 14 s) and the calms between them (18 to 25 s, and 25 more after a copy or the loss of all) come from seed 60. A batch begins at its step, or 8 minutes after the one before if that is sooner.
The leader's fault comes first, just after the leader is looked up.

| From step | Faults, of a plain machine unless another is named |
| --- | --- |
| 600 | The leader paused; a kill; a keeper cut off; a power loss; a keeper paused; one that cannot send |
| 3,000 | The leader cut off; keeper 14 killed while its disk is copied; a link of 200 Mbit/s for 25 s; a keeper's power loss; a pause |
| 5,500 | A power loss of 5 s in every 15 for two minutes, of the leader and then of any machine |
| 8,000 | **All machines lose power**; a kill; a keeper that cannot send; a power loss with the link down; a power loss and an empty disk |
| 10,500 | The leader cannot hear; **keeper 15 back with an empty disk**; a pause; a power loss; a cut |
| 13,000 | The leader cannot send; **keeper 14 back with the old copy**; a power loss; 5% of one's packets lost for 20 s; one that cannot hear |
| 15,500 | The leader's link at 200 Mbit/s for 25 s; two keepers and one more cut off; 8 cut off from 8; a keeper killed; four that cannot send |
| 18,000 | The leader killed; a keeper's power loss with its link down; a pause; a keeper that cannot hear; a power loss |

The same three count as disabling. Afterwards several machines fetch the run, and each has 12 minutes for the chain and for the steps around the faults in one range.

### The outcome

The job ran once, on 19422acf, and finished all 20,000 steps. **It lost and changed nothing, and admitted 99.925% of honest inputs. It missed the other three targets, and broke one of the seven rules.**

The machines were virtual Zen 4, where 0.6.0 had Zen 5, so the two runs do not compare well. Hypervisors stole 5 to 16% of a machine's time (median 10%), and 25 to 70% in its worst minute.
Plain sockets took 8 ms for an empty round and 56 for 9 MB before the job, and 6 and 44 after it.

| | Target | 0.8.0 | 0.6.0 |
| --- | --- | --- | --- |
| Minutes | 45 | 69.1: **missed** | 61.1 |
| p99 step, s | 0.35 | 0.58: **missed** | 0.52 |
| Honest inputs admitted | 99.9% | 99.925% | 99.82% |
| A machine's memory in the second and the last tenth, GiB | Within 10% | 2.92 and 3.30, or 13% more: **missed** | 2.5 to 2.9, and 2.6 to 3.3 |

| | Steps | Minutes | Median, mean, p99 and longest step, in seconds | Honest inputs admitted |
| --- | --- | --- | --- | --- |
| The whole job | 20,000 | 69.1 | 0.181, 0.207, 0.58, 27.2 | 99.925% |
| Calm | 14,385 | 47.3 | 0.178, 0.197, 0.49, 1.4 | All but 9 inputs of one step |
| In a fault, or 20 s after | 5,614 | 21.8 | 0.190, 0.233, 0.88, 27.2 | 99.73% |
| ... that was not disabling | 5,484 | 20.3 | 0.189, 0.222, 0.84, 7.6 | 99.76% |
| A power loss in every 15 s | 509 | 2.0 | 0.188, 0.236, 0.99, 2.0 | 99.55% |

At its calm pace the job would need 66 minutes, so again the faults are not the reason. The two minutes of power losses had 75% of the speed of the two before, and 106% of two after.

The final accuracy is 82.07%. Exactly the 128 attackers were convicted, by step 36. No step lay further than 31% of its bound, none was misseen, and 261 count as `attack_delivered = false`.
All 193 small jobs finished, and no log has a traceback.

The machines' mean memory in each tenth was 2.65, 2.92, 2.95, 2.86, 2.72, 3.01, 3.13, 3.17, 3.34 and 3.30 GiB. It fell when all lost power, in the fifth. Several machines took 0.4 to 0.5 GiB more
around the cuts of the eighth, and kept it. What holds that memory was not found out.

### Live is broken, by late returns

Complete record, Durable, Ordered, Fair, Bounded and Stalls are visible all hold, over 449,000 announcements and 19.4 million adoptions. No gap between commits was too long.
**But Live counts 26 of 42 returns as later than 10 s**, by up to 983 s. That clause was added after the run of 0.6.0, which counted 35 such returns of 54.

The clause follows every worker that leaves home between one fault and the next. Here 99% of the answers named a slow machine, so that includes the workers of machines that no fault struck.
This count was made after the verdict, and does not replace it. It follows only the struck machines' own workers:

| Of the 26 | |
| --- | --- |
| 20 | The struck machine had its workers back within 9 s. Those who were away belonged to others |
| 3 | The struck machine was named slow in nearly all answers, and its workers ran elsewhere for 34, 396 and 469 s |
| 1 | After an empty disk, 15.6 s. The host had caught up after 1.1 s, and took 10 more to fetch its workers' momentum |
| 1 | After the leader's slow link, 15.3 s, in a third of which it was named slow |
| 1 | After a power loss, 13.6 s. **One worker's inputs were left out for 20 s:** a replay of one momentum was given up, and the next took 6.6 s |

So 36 of 42 machines were back within 10 s. On machines that are robbed all the time, the checker cannot tell a late return from relief.

| Fault | Count | Its longest gap, in seconds |
| --- | --- | --- |
| A pause | 5 | 0.68 to 1.37 |
| A kill | 5 | 0.62 to 1.56 |
| A machine cut off | 3 | 0.68 to 1.19 |
| ... one way; four machines so | 6; 1 | 0.42 to 1.51; 2.32 |
| A power loss, two with the link down | 7 | 0.75 to 1.61 |
| ... one in every 15 s | 8 | 0.71 to 1.99 |
| ... and an empty disk; a keeper's empty disk; a keeper's disk of 11,200 steps before; a new machine for a keeper | 4 | 1.12; 1.10; 1.49; 1.19 |
| A link of 200 Mbit/s; one that loses 5% | 1; 1 | 0.93; 1.04 |
| **The leader's link at 200 Mbit/s** | 1 | **7.58** |
| Two keepers and one more cut off for 12 s; 8 from 8 for 5 s | 2 | 14.2; 8.2. A commit came 1.8 and 2.8 s after the heal |
| All machines lose power for 12 s, six steps after a momentum checkpoint | 1 | 27.2. A commit came 14.6 s after the power |

Eight of the 42 gaps were over 1.5 s. **The leader's slow link held up three steps for 7.3, 7.6 and 2.7 s,** and was named only after 17 s. Until then the stall's reasons named other machines, the lab,
and once a slow plug-in, of which this job has none. The leader lost and regained links, and began attempt after attempt. The run of 0.6.0 never dealt that fault.

### What went otherwise

- **Keeper 13 was not ready at any look for 8 minutes,** and had logged `catching up` for 15. Its hypervisor stole 70% of its time, and it lacked a third of the recent steps' files. The other two carried the job.
  No other keeper's disk may be replaced in that state. So it lost power after step 12,930, and a new machine with an empty disk took its place 98 s later. That is a 45th fault, and it removed the most robbed machine. Its mirror was saved.
- The old and the empty disk therefore came later, after steps 14,331 and 14,949. Each of the three keepers was found ready at most 200 s after its start, and all were at the end.
- The loss of all waited 55 s longer than planned, to meet the momentum checkpoint. The batch from 13,000 began at 13,540, after the new machine.
- All seven faults that were meant for the leader hit it, and so did four others.

### What `verify` reached

Ten machines fetched the run's 5.5 GB at once, in 2 to 4.5 minutes. Nine verified it, and all found the chain of 20,000 records, every stored file and the results sound.
They named step 1, step 20,000, and the two steps on either side of each fault's start and end. Four ended in time, and five were stopped after 12 minutes. No step differed.

| From the momentum checkpoint of | Named steps that were reached and match bit for bit | The last of them |
| --- | --- | --- |
| 0 | 49 of 89 | 1,365 |
| 4,000 | 64 of 64 | 5,997 |
| 8,000, which the loss of all had struck | 36 of 68 | 8,553 |
| 12,000 | 48 of 85 | 14,353 |
| 16,000 | 36 of 41 | 18,093 |

That is 233 of 347. **Step 20,000 was not reached,** nor were the two disabling cuts, the leader's slow link and keeper 15's empty disk.

### Where its time went

| | Minutes | ms a step | How it was counted |
| --- | --- | --- | --- |
| **The run** | **69** | 207 on average | From `submit`, 4.6 s before the first commit |
| **The limit** | **16** | 48 | [As before](where-the-time-goes.md#all-20000-steps) |
| The same with plain sockets | 25 to 31 | 76 to 92 | The 20 of computing, 9 MB, and two more rounds |

`bench/phases.py` made the tables, faults included.

19219 of 19990 steps, on 11.1 machines on average.
A host sent 11.5 MB in the median step, and 11.7 on average.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 4 | 9 | 17 | 7 |
| Has its own inputs | 10 | 23 | 45 | 18 |
| Round 1: table | 56 | 59 | 62 | 3 |
| Round 2: 3 sums | 103 | 107 | 113 | 4 |
| Round 3: 2 joins | 140 | 143 | 147 | 3 |
| Has the seal | 178 | 181 | 188 | 4 |
| Has the next state | 179 | 184 | 194 | 7 |
| Has the record | 396 | 399 | 404 | 3 |
| Commit | 460 | 463 | 469 | 4 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A worker's input | 2 | 41 |
| From the record to the commit | 58 | 204 |
| The last frame of round 1, from queued to taken | 5 | 23 |
| The last frame of round 2, from queued to taken | 19 | 66 |
| The last frame of round 3, from queued to taken | 13 | 45 |

| What a host's step waits on, up to the 90% | Mean ms | Share |
| --- | --- | --- |
| Computing: its workers' inputs | 10 | 5% |
| Computing: the host, beside a round or unpacking it | 4 | 2% |
| Computing: the host, until it has sent round 1 | 2 | 1% |
| Computing: the host, until it has sent round 2 | 15 | 8% |
| Computing: the host, until it has sent round 3 | 9 | 5% |
| Computing: the host, until the next state | 2 | 1% |
| Sending: round 1 is on the links | 13 | 7% |
| Sending: round 2 is on the links | 21 | 11% |
| Sending: round 3 is on the links | 17 | 9% |
| Waiting: a peer has yet to send round 1 | 33 | 17% |
| Waiting: a peer has yet to send round 2 | 9 | 5% |
| Waiting: a peer has yet to send round 3 | 14 | 7% |
| Waiting: for the leader's seal | 40 | 21% |

| The cores' time | user | system | disk | steal | idle |
| --- | --- | --- | --- | --- | --- |
|  | 21.6% | 12.6% | 0.3% | 7.2% | 58.3% |

| Why the last to send was last | Rounds |
| --- | --- |
| A slower machine: its cores were withheld | 43% |
| Its own computing took longer | 27% |
| Waiting: it got the round before late | 21% |
| More work: it sends more | 5% |
| More work: it leads | 4% |

| Machine | Was last | Its cores' time withheld |
| --- | --- | --- |
| 0 | 16% | 6% |
| 14 | 10% | 7% |
| 15 | 9% | 6% |
| 1 | 8% | 13% |

**Relief kept 5 of the 16 machines out on average,** where [short runs](planned-moves.md#the-tail-without-faults) of 126 to 151 ms lost half of one. The rest sent more, and frames travelled for 27% of a step against 18% there.
Hosts waited for the last sender for 29%, and for the seal for 21%. Whether less relief would be quicker was not tried.
