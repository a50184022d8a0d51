# A file for each thing, named by its hash

## The problem

A step cannot commit until two keepers have synced about 8 MB, eight times a second, and on one computer all three
share a disk. The measurements before the design had synced writes at 120 MB/s into a growing file and 1 GB/s over
old blocks, which would put 65 ms or more on each step. The same files must also be repairable one by one, and
`verify` must tell an edit from a crash.

## Writing a step

Three threads each wrote 8 MiB, 56 KB and 1 KB to scratch files, synced them, renamed them and synced the folder.
Median ms of 12, on ext4 without a journal, on a virtual disk, with other work on the machine:

| Aggregate's file | Plain | Write-back started with `posix_fadvise` | `O_DIRECT` | `O_DIRECT` and `fallocate` |
| --- | --- | --- | --- | --- |
| New | 41 | 16 | 20 | 19 |
| A thinned one, written over | 13 | 13 | 17 | |

We write over thinned files and start the write-back of every file before waiting for any. I expected `O_DIRECT`
to win, and expected to need a thread that prewrites blocks for a run's first 128 steps. Neither held, so neither
was built then ([`O_DIRECT` is now](commit-cost.md#at-20-steps-a-second)). Since four syncs cost 13 ms, I also did not build the append-only log that would have saved two of
them: restoring one record in the middle of a log is much harder than writing one file. The price is two small
files a step.

Through the client, with hashing at both ends (`python -m bench.ledger steps`, load average above 50 on 32 cores),
a majority acknowledged in 32.5 ms with new files and 24.0 ms with reused ones. The commit took 4.7 ms and a read 3.2.

Reuse has a trap that I found by reading, not by a test. Syncing overwritten blocks need not sync the rename that
came before, so after a power loss the old name could hold new bytes and look like tampering. The folder is now
synced before a thinned file becomes a spare.

## A crash or an edit

A missing file is normal on a keeper that lagged and an offence on one that stopped cleanly, so the copy has to say
which it is. Its label does, with `closed`. To close, a keeper must remove uncommitted records, and it may not
while a leader could still commit one on its earlier word. It therefore raises its incarnation first, reads the
head, and only then removes them. Without a quorum it cannot, and leaves the copy open.

`test_power_loss.py` copies mounted ext4 images, which drops the page cache. With the syncs taken out it fails.

## etcd holds no steps

The chain of hashes makes the head enough to say which record won every step. Only the commit times needed a home:
etcd keeps the last 32, and no keeper acknowledges a step more than 16 ahead of its own synced log. So there is no
trimming job. Under 200 writes of 3 KB a second, far more than runs make, the database levelled off at about 100 MB
after two minutes (watched for five and a half).

## What went wrong

- The check that a copy had not vanished read the log's size and then the count in memory. A concurrent append made
  a healthy copy look lost, once in the first 42 faults of a soak. It now reads them in the other order.
- The scrubber fetched files one at a time that the restorer was about to fetch in batches, and each finished run
  that it opened counted as "restoring".
- etcd reserves 128 MB for its log, so a small stopped run's folder was mostly zeros. A clean stop now frees that.
- Named blobs for the queue were built (c6be945) and removed (3f7c1be), because the queue keeps hard-linked files
  of its own.
