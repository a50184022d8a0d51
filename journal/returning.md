# How does a machine come back quickly, without holding up the others?

[The check on a4ce8ca](return-times.md) left three misses and two failures unexplained. Hosts were traced on 8 virtual
machines of 4 cores, with the same job (median step 0.45 to 0.48 s). Their network is tunnelled and their processors differ
by up to a factor of 2, so the figures are rough. They come from whoever made the fixes, and are no check of the promises.

## Admitted before it had caught up

A host judged for itself whether it had caught up, by a read of etcd that it dated on arrival, and its pings said only yes or
no. A read under way during a pause, or a ping held up by a partition, thus said yes for a host that was far behind. At
0.2 s for each missed step, 25 steps make the 4 to 7 s that were seen. The keeper's new disk, the first suspect, only makes
fetching slower. The simulator showed stalls of 3.0 and 4.1 s once its restoring was as slow as the real one. The traced
machines did not hit this race in four long pauses.

It also showed something worse: a member that could not catch up at all stalled the run for good, since only a seal had a
time limit.

Now a ping carries the host's step, and the leader compares that with the heads that it has read itself. A newcomer needs the
head of 0.6 s ago. A member is put out if it lags by 0.5 s more, or by a step's time if that is longer, so that a slow link does
not keep it out for ever. With 1 s for the newcomer, the simulator still had a stall of 1.6 s.

## Where a return's time went

| Part, after a power loss | Time |
| --- | --- |
| The node starts and reads the queue | 0.9 to 1.6 s, and 2 s more for an empty disk |
| The host's imports | 0.2 to 0.6 s |
| PyTorch's import and the probe | 2.0 to 3.2 s |
| Forking 64 workers | 0.4 to 0.9 s |
| Beside the last two, catching up | 1.4 to 11.5 s |

The guess was PyTorch, and it was wrong. Catching up fetched a snapshot and then 8 MB for each later step, at 0.14 to 0.2 s
each, while the run made a new one every 0.45 s. So it depended on how long ago the last snapshot was.

| Option | |
| --- | --- |
| Fetch aggregates from all keepers at once | Not built. Still up to 400 MB, from the machines that commit |
| More snapshots | Not built. Costs every calm run |
| **Take the state from another host** | One transfer of 0.15 to 0.35 s, checked against the record's hashes |

| Workers back after | Before | After |
| --- | --- | --- |
| A power loss: no keeper; three keepers, the second with an empty disk | 13.8; 6.4, 8.4 and 6.9 s | 5.6; 5.7, 7.2 and 7.4 s |
| A pause of 12 s: a keeper; no keeper | 7.9; 10.8 s | 1.7; 1.0 s |
| Ten power losses drawn at random | | 4.7 to 7.9 s, median 6.5 s |

What is left is mostly PyTorch's import. Turning off the garbage collector for it gained nothing beyond the noise.

## A host behind its own keeper

[The check on f8d259e](return-times.md#a-keeper-with-an-empty-disk) once had workers back only after 12.9 s, on a keeper with an empty disk. Nodes
and hosts now log each part of a start. With that, the same job ran on 16 virtual machines of 8 cores, and one keeper's machine
returned about 50 times between steps 50 and 3,240, with up to 2.7 GB to restore. The tunnelled network was slower than in that
check, and a step drifted from 0.45 s to 1 s, so the two versions partly took turns. Five of nine returns on an empty disk took
over 10 s. There were two causes, and the old logs cannot say which one struck in the check.

**The job's files came in one stream from one keeper**, whose link is the busiest. The 63 MB took 2.6 to 5.8 s, before anything
else of the host could start. Under load, the largest file took 0.9 to 2.3 s from one keeper, and 0.3 s in pieces from four
other nodes.

**The host then chased the head beside its own keeper.** After the handover it needs each new aggregate until it is admitted.
Its keeper was fetching the checkpoint, up to 400 MB, from the same other keeper. An aggregate took 0.25 s alone and 0.4 to
0.75 s beside that, while the run made one every 0.45 s. So the host neither gained nor fell the 8 steps behind that start
another handover, and its workers stood ready for up to 8 s. This needs no empty disk: it took 11.5 s once with the machine's own.

| Option | |
| --- | --- |
| **Get the files in pieces, from the keepers and four other nodes** | 0.8 to 1.3 s. By itself it left returns of 6.5, 11.5 and 13.6 s |
| **The keeper waits while a host on its machine is behind** | It waited 3.4 s in all, in a restoring of 3.7 GB that took 315 s |
| **A new host waits up to 0.5 s to hear of a donor** | It had twice fetched a snapshot instead, from the busy keeper |
| Hand over from 4 steps behind, not 9 | 6.6 to 6.9 s in four returns, which is no clear gain, and it would weaken Ordered. Dropped |
| Keep a nursery warm in each node | Not built. It would hide PyTorch's 2.3 s, but the nursery belongs to one host and run |

| Workers back after, in seconds | Before | After |
| --- | --- | --- |
| A keeper with an empty disk: 9 and 10 returns | 8.6 to 15.9, median 10.1 | 6.6 to 8.9, median 7.1 |
| ... with its link capped at 400 Mbit/s | 19.0, 11.3 | **10.0**, 8.9 |
| ... with its disk capped at 60 MiB/s | 9.9 | 7.1 |
| ... with the page cache dropped | | 9.6, 8.4 |
| A keeper with its own disk | 6.3, 4.9, 5.3, 11.5, 6.6 | 6.3, 7.2 |
| Another machine with an empty disk | 7.9, 8.8 | 7.3, 7.3 |

What is left runs in a row: the node's start 1.1 s, the files 1.0 s, the host's imports 0.5 s, PyTorch 2.3 s, the probe and
forking 0.6 s, and then admission and the first step, 1 to 2.6 s. So a slow link or a cold disk leaves little margin.
After one power loss of all 16 machines, the first commit came 11.9 s after their start.

Five guesses were wrong. Workers in the idle class did not starve, the keeper did not slow PyTorch's import, and asking one's own
empty keeper first mostly cost milliseconds. Gigabytes of history were not needed, since the checkpoint is enough. Half of the
time the etcd member voted after 7 s instead of 2 s, which went with several slow returns, but does so with the quick ones too.

Restoring everything is slow on this network, 100 s for 1.9 GB before and 180 s for 2.7 GB after, since it is one stream from one
keeper beside the run. That was left as it is.

## A slow keeper

In [the check on 724282c](return-times.md#slow-machines) two healthy machines stayed out for 120 and 101 s. The guess was a keeper that answered slowly. It
proved hard to make one. A keeper that was stopped in snatches fell behind, lacked the file, and was passed over at once (f667e85). Hogs on its
cores changed nothing, and a cap on its machine's link slowed the run as much as the host. It takes a keeper that **stores at the run's pace
and sends slowly**, which `bench/slow_keeper.py` makes by capping only what leaves its port. Whoever reproduced it on 16 real machines found two traps:

- At about one aggregate in a step's time, the host neither gains nor falls the 8 steps behind that start a handover. That was the fifth check's.
- Well below it, handovers work and do not help. The host is admitted one step short, needs that aggregate from the same keeper, is evicted, falls
  behind, and takes another state. This went round every 7 s, and each turn cost the others a step of 1.2 to 1.5 s.

| Option | |
| --- | --- |
| Hand over from fewer steps behind | Not built. It leaves the second trap, and weakens Ordered |
| Ask all keepers at once and take the first answer | Not built. It triples the traffic just when the caller's own link is the slow one |
| Ask a slow keeper last, for 20 times its delay (b002ca1) | Its first answer can still take any time |
| ... and leave one that sends below 50 MB/s (d0ef703) | It passed on real machines. But in a review, 240 MB over a 300 Mbit/s link took 22.1 s instead of 6.5, as each keeper was left near the end. And once all were suspect there was no limit: 24 s instead of 0.24 |
| **Time each keeper's large files, ask the quickest, and leave one only if another promises the whole file in half the time that the rest would take** | 7.0 s and 0.25 s in those two cases |

A keeper that has not been timed for 10 s counts as quick, so it is tried again at a cost of 0.25 s. The second pass over the keepers leaves
none, so whatever could be fetched before still can. It needs no more than one good keeper: a majority takes in an aggregate every step.

Eight machines on one computer, with steps of 0.3 to 0.44 s, three times in turns:

| Back after, s | 0.3.2 | 3dffc02 |
| --- | --- | --- |
| No cap, cut off for 2 s | 2.7, 2.6, 2.6 | 2.6, 2.5, 2.1 |
| 170 Mbit/s, 2 s | 16.0, over 30, 12.8 | 3.0, 2.3, 1.9 |
| 170 Mbit/s, 8 s | 1.6, 1.4, 1.6 | 1.3, 1.3, 1.5 |
| 30 Mbit/s, 2 s | Over 30 each time | 2.8, 2.6, 2.6 |
| 30 Mbit/s, 8 s | Over 30 each time | 1.4, 1.5, 1.8 |

On the real machines three cases at 30 Mbit/s, one a restart, had lasted 33.6 to 36.7 s, until the cap was lifted. They now take 2.1, 3.4 and 7.6 s.

## The leader's successor

A successor waited until etcd had shown no change for 0.5 s. If the lost machine also led etcd, the first read after that
election showed the last heartbeat, and the wait began again. Now hosts that hear a majority, none of which hears the leader,
take over at once. In 14 pauses of the leader's machine the gap between commits had a median of 1.26 s and a worst of 1.86 s
before (two over 1.5 s), and 1.16 s and 1.43 s after. The 18 faults of a random schedule then cost at most 1.43 s.

## `running` just before the first commit

A node says `running` only after it has read the new head, and the leader takes the commit's time before it sends the
transaction. So no answer can precede that time. The checker, though, compares the leader's clock with the client's. Without the
margin, and polling ten times as often, three total restarts and two partitions gave 6,726 answers:

| The client's times, set back by | Answers that break the rule | At most this early | Of those, without the next step in hand |
| --- | --- | --- | --- |
| 0 or 0.05 s | 0 | | |
| 0.1 s | 2 | 0.04 s | 0 |
| 0.2 s | 29 | 0.14 s | 0 |

The old failure, four answers under 0.1 s early, fits clocks that were 0.1 to 0.2 s apart. That cluster's offsets were not
recorded, so this is a cause by elimination. No margin helps against every clock, and it is gone. Instead a node now forms its
view before it reads the steps, so `running` comes with the commit that it rests on, and a client needs no clock to judge it.

Reading this code showed a real hole too. For the first 0.2 s after its start, a node could repeat the scheduler's `starting`
without a reason.

## A refusal that was never read

The guess was that machine 3 had started too slowly. Pausing it does fail the test. But a run without an end showed it never
being turned away at all. A nursery that refuses ends with the host's requests unread, so the host's next read is a reset, and
the refusal comes only after that. uvloop calls a reader just once after an error. A host that was busy at that moment stayed
up without workers and without a word, and it would have missed its nursery's death in the same way. The test was left as it
was. It still needs machine 3 to start within the 8 s for which a run waits.

## Where a returning host gets its state

A host that is over 8 steps behind takes another host's state, and otherwise asks the keepers. The basis, the parents' hashes and the list of the convicted come with that
state, on the other host's word.

On five machines or more, up to eight hosts then send it a packed share of each new aggregate, which it checks against the record.
Of keepers that send below 100 MB/s the quickest is asked first, and one is left in mid-file if another would be twice as quick.
