# Where does a fault's time go on real machines?

[The check on 2b5f5af](fault-gaps.md) left two gaps unexplained: 3.9 s when the leader was paused on the stripes exchange, and
1.8 s when a keeper lost power. Its logs timed only a start. A third, of 4.4 s, was put down to a keeper that was still copying.

## Seeing it

`phases.jsonl` could not help, since it keeps each phase's first end and a fault repeats phases. Each host now notes what it does and
hears between two steps, and logs that if the step came late (`exchange/timeline.py`). etcd logs at the level that shows elections. With
those, on 16 machines of 8 cores, the first fault dealt showed the first cause.

The old gaps themselves cannot be traced any more. Each was reproduced in kind, and the cause below is that of the reproduction.

## Stripes: fresh memory, taken on the host's loop

With one machine of 16 away, four hosts hold five stripes instead of four, so their matrix no longer fits its block. An abandoned
matrix also stays in use for as long as a frame for it is under way, which from a paused sender is long. So a change of members took
a fresh block. Touching 100 MB for the first time cost these virtual machines 0.5 to 0.6 s, and the block was taken on the loop's thread.

Hosts stood still for 0.2 to 0.6 s. One that passed 0.5 s was taken for lost, and that step went through three attempts.

Now a host reserves two blocks at its start, each large enough for its share with any one machine away, and takes a matrix only on
the job's thread. The leader's host was paused twice in each of six fresh runs, in turns. A calm step took 0.9 to 1.2 s, since one
machine lost up to 60% of its processor time to other tenants.

| | Before, 59a0937 | After, fc83d2c |
| --- | --- | --- |
| Gap at a run's first fault, s | 2.36, 2.55, 2.42 | 1.73, 2.51, 2.10 |
| ... and at its second | 1.96, 3.03, 3.00 | 2.57, 1.96, 1.77 |
| Faults at which another host stood still for over 0.2 s | 6 of 6 | 0 of 6 |

What is left is the part of the step that was lost, 0.5 s to notice, and the step again. With a calm step of 0.62 s the gaps were 1.4 to 1.6 s.

**It has a price.** Four hosts on one computer hold 12.3 GiB instead of 10.3. Their calm step took 379 to 398 ms against 366 to 393 in
five turns, and 408 to 429 against 381 to 397 in three shorter ones. That was not traced. The sums exchange is as it was: 259 to 280 ms against 265 to 285.
A host reserves nothing if the two blocks would take over a thirty-second of the free memory.

Moving only the lost machine's stripes was weighed and not built. Members hold runs of stripes, so its two neighbours would take all
four, and each receive half as much as in a whole exchange.

## A returning machine wasted an exchange

The leader began the next preview ahead of the commit at which it then admitted the machine. It also admitted one between a preview and its
seal. Either way 1 GB travelled twice. Now it does not look ahead when it knows that the members will change, and admits nobody
while the previewed step is about to close. A machine that becomes ready between the look-ahead and the commit still costs an exchange.

## The 1.8 s: a blocked connect doubled etcd's election

The old record held more than had been read from it. A client's read of etcd had hung for 1.03 s, and the commit in flight for at least as long.
A step of 0.65 s followed. But an election takes 0.25 to 0.5 s.

The client connected to each member in turn with a blocking call, for as long as the call had already taken. A frozen member accepts
the connection and never answers the handshake. So a call that reached it 0.6 s into an election ignored all other members for 0.6 s more.

Connecting is now part of the same poll as the answers. Under the headline's load, etcd's leader was paused 105 times, with both
clients writing through each election from three machines:

| Seconds from the pause | Median | p90 | p99 | Longest |
| --- | --- | --- | --- | --- |
| A new leader is elected | 0.33 | 0.42 | 0.47 | 0.64, the one split vote |
| The blocking client has its answer, 751 calls | 0.49 | 0.81 | 0.94 | 1.27 |
| The new one as of e1b5035, 676 calls | 0.44 | 0.54 | 0.63 | 0.71 |

The first version kept three attempts at a member, and so closed each before a handshake over a round trip of 160 ms could end. It
could also take twice its timeout. A review by someone who had not written it found both. With six it gets through an election at 300 ms, where the blocking client failed from 200 ms.

## Two keepers at once: 5.5 s in which a voter served nobody

A rejoining member votes after 0.4 s, and mostly served clients only after 5.8 s. etcd opens its client port once it has seen its own name
pass through the log. A new member that gets a snapshot finds the name in there, never sees the entry, and waits out a timeout
of 5.5 s. Its log shows just that: promoted, "failed to publish", and published 12 ms later.

The keeper acknowledged nothing until its own member answered, and meanwhile turned away the very steps that it then had to fetch. A
second keeper's fault 5 s after the first one's start stalled the run for 3.5 and 6.1 s.

The reason for waiting is that no commit should rest on one member's disk. etcd's answer to the promotion proves as much, so the keeper
acknowledges from then on. In `python -m bench.ledger rejoin`, three times in turns, the slowest of five first acknowledgements
came after 0.9, 1.0 and 1.0 s, against 6.2, 1.1 and 6.5 s. Restarting the learner to publish again was not tried: nothing says when its snapshot is in.

## Wrong guesses

- That the keepers' "etcd has no quorum" showed a long election. They log it after an ordinary one too.
- That a restoring keeper's writes slowed etcd's syncs, and so the vote. No election beside a restore was slow.

## Left

A leader that can send but hears nobody is replaced up to 0.35 s later than a dead one. The first guess was that the others wait for it to
resign. The logs say otherwise: its pings go on arriving until TCP, which gets no acknowledgements, stops sending, and the 0.5 s of silence
begin only then. So believing a leader that reports itself deaf would gain nothing, since that report is made after 0.5 s and never leaves.

## Every time limit

| What | Limit |
| --- | --- |
| The deadline for inputs | 2.5 times what the first two thirds took. At least 0.2 s, or 3 s* in a machine's first 6 steps. At most 5 s* after those two thirds. [Epochs on unequal shards](../docs/reference/federated.md#unequal-shards) stretch it |
| The deadline for owners and peers | As long again, or 2.5 times what the defense took if that is more. Then the host or a referee stands in |
| A worker who keeps missing deadlines | Is not awaited for 16, 64, 144 ... up to 512 steps. It is admitted whenever it is on time |
| A call that hangs | Fails the run after [`TURNCOAT_HANG_LIMIT_S`](../docs/reference/plugins.md#rules-for-all): 120 s, and 120 s* in a referee |
| A silent referee | Is replaced after 20 times its usual job, and at least 0.3 s |
| A starting run | Waits 8 s* for silent machines, and 30 s* for those that are starting. A resumed run waits 8 and 30 s |
| A silent host | Is evicted after 0.2 to 0.5 s*, or 2.5 s on lossy links. A broken connection evicts it at once. One that is getting memory for its inputs is not silent |
| A host that alone cannot read etcd | Is evicted within about 5 s* |
| An absent machine's workers | Restart on the others after 5 s, or [at once](../docs/concepts/momentum.md#the-quick-replay) |
| A leader that writes nothing to etcd | Is replaced after 0.5 s*, or 2 s* if hosts still hear it |
| A returning host | Catches up while the others go on, and joins once it is within 0.6 s* of them and [has its workers' momentum](../docs/concepts/momentum.md#planned-moves) |
| A host or leader on crowded cores, where most hosts keep standing still | Gets up to 2.5 s more for a ping, a read or write of etcd, and catching up. One whose machine is off or cut off gets none |
| The only host of `run` | Is replaced after a pause of 5 s* |
| A check that is killed before a local run or a sweep | Is started again twice, unless the spec has plug-ins |
| A paused fork server or process of a simulation | Is woken after 5 s |
| A sealed step that does not end | Is tried again after 10 s* in which no host computed for it, and twice as long each time |
| A late step | Shows as a stall after 2 s or five usual steps. A leader's first steps get longer. Too few workers show at once |
