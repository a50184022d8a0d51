# Rejoining etcd without a stale vote

## The problem

An etcd member started on an old or empty disk votes, and committed writes are then lost: in 8 of 12 tries before
the design. A manual procedure lost none in 36. It had to become automatic, survive a crash or pause at any line,
and be quick, since every resumed run goes through it. Five members, torn writes and a crash during promotion had
not been tried.

## Choices

**Ranking disks.** The status call gives the commit index, not the last entry, and needs a running member. Starting
each member in isolation and reading its log messages would cost a start and depend on their wording. `wal.py`
reads the log itself, with checksums, so a torn tail is not counted. It decodes only the tail: 0.2 s for two
segments holding tens of thousands of entries.

**Who starts.** Exactly a majority of the voters, with the best log among them, so that every election needs that
log's vote. `--force-new-cluster` was not tried again; it had lost writes in 8 of 8. With the ranking reversed,
`test_a_bad_disk_and_a_lagging_one_cannot_outvote_the_only_good_one` finds the head at step 4 instead of 12.

**Who decides.** All keepers must be present anyway, so the first one decides and no election is needed. Tickets
make its late messages harmless.

**Two voters.** The procedure wipes a good disk at every restart, and for about 0.2 s there are two voters. If the
third is cut off just then and one of the two later loses its disk, the procedure as written stalls for good,
although only one disk failed. Both voters hold every committed write, so the other one goes on alone. Starting the lost one empty under
its old id was built first, but etcd's log names its address, which a replacement may not have.

**Ports.** Peer addresses are in etcd's log and change only with a quorum. Rewriting that log, or Unix sockets
between members, would let a local run move all its ports. I judged both worse than needing three ports free.

## Figures

With a load average near 58 on 32 cores: all three restarted, steps could commit after 0.9 s and all voted after
1.1 s. One keeper with an empty disk voted 0.6 s after its start. Under a load average near 100 an empty disk took
back some 7,000 small steps in about 22 s while steps went on.

A soak of 70 random faults on three keepers (`test_churn.py`, seed 1) lost no step.

## What went wrong

- Keepers exited, with status 0 and no message, after being paused. Python 3.11's `signal.sigtimedwait` returns as if
  a signal had come when a pause outlasts its timeout. Plain handlers replaced it.
- A member that failed to start three times first reported "no disk". Had all three failed for one cause, such as a
  taken port, that would have read as a new cluster. It now reports the disk and the failure apart.
- The first keeper could halt a healthy cluster if only its own probes timed out. It now asks whether any keeper sees
  a quorum.
- A rejoining member sometimes serves clients only after 5.7 s. That matches etcd's timeout for publishing its
  name; [the cause was confirmed later](late-steps.md#two-keepers-at-once-55-s-in-which-a-voter-served-nobody). Clients use the other members meanwhile.

After these fixes, soaks of 70 faults on three keepers and 42 on five, and 15 power losses, lost no step.

With 1,500 finished runs on each keeper and a load average near 135, the first commit came 1.8 s after all three
were started (median of five). Restoring all those runs onto an empty disk had not finished when that measurement
was cut off after about 20 s.

## Restoring a history

An emptied keeper of a busy pool needed 208 s. It asked for one file at a time, which is two or three round trips a step, while the runs
went on making steps. Now one answer holds up to 4 MiB of files of up to 1 MiB, so 32 small steps take two round trips.

`python -m bench.ledger history` restores 2,000 steps in 3.7 s and not 6.6, the keeper's start included. That is on loopback: no link with a delay was at hand,
and the 208 s were not measured again. Two live runs with aggregates of 0.4 MB on an overloaded computer gained little (22 against 24 s, and 8 against 11). There the
time is the bytes, 45% in writing and 35% in fetching. Overlapping the two was not built, because a restore should not take more of the link from the steps.

## The rarer cases

| Event | What happens |
| --- | --- |
| etcd is killed under a live keeper | The same, except that without a quorum it restarts in place, because the keeper has seen that the disk is the same |
| etcd fails three times to start on its disk | The disk counts as empty, if the others can do without it. `keepers` gives etcd's last words, and `up` fails with them if most keepers are so |
| etcd's database is corrupted | Every value has a checksum, and a reader that finds it wrong asks another member. A keeper checks its database before etcd starts on it. Members are compared before each rejoin and about once a minute, and a damaged one counts as empty |
| etcd's log is corrupted | A corrupt record, or a log that ends before what its database has applied, makes the disk count as empty, and `keepers` says why. Only the torn last write of a crash is cut off. A sole keeper waits for a restore |
| One of two voters loses its disk while the third rejoins | The other has every write, and goes on alone until they have joined it |
| A host on its machine is behind too | A keeper that lacks more than a step or two fetches nothing large while that host gets its job's files or catches up. It waits at most 10 s in a row, and after that a fifth of its time |

A keeper that starts acknowledges nothing until its member votes. It may show as ready up to 6 s later, once its etcd serves clients.
Every start and clean stop raises the keeper's incarnation. A commit names the incarnations that acknowledged its
step, so an acknowledgement does not outlive the process that gave it.
