# The queue's decisions hold in the ledger at once

The queue and the ledger share one etcd, but the queue's decisions used to reach a run only by way of the nodes: each read the job, and stopped its host.
A node that is paused, or that cannot read a large answer, never does. Its host then went on leading a job that was cancelled, paused or moved.

So each such change now writes to the run's own keys in the same transaction, and a leader's writes have those among their conditions.

| Change | Key | Effect |
| --- | --- | --- |
| The job ends | `lead/end` | Nobody commits or leads |
| It is paused, or leaves a machine | `barred/K` | That machine's host neither commits, beats nor takes over |

A spare that simply took over from a leader outside its machines would not do. To the old host the spare is just as much an outsider, and they would depose each other for ever.

It costs one more comparison in each commit and heartbeat.
