# How does a machine come back quickly, without holding up the others?

[The repeated check](fault-checks-repeated.md) left three misses and two failures unexplained. Hosts were traced on 8 virtual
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
