# A keeper's memory, its page cache, and fetching

The computer was shared while these were measured, so times are rough, and sizes and processor times are better.

## Memory that grew in jumps

In [the long run](long-run.md) the keepers grew from 0.3 to 0.8 GB. Three keepers alone showed the same in 20 s: steps of
8 MB, and three times a burst of inputs and then a pause of one keeper for 25 steps. Each began with 25 MB of private memory.

Nothing leaked. After it frees a large block, glibc serves blocks of that size from the heap of the thread that asks, and a
keeper has a thread for each connection. Every heap stayed near its peak. Each connection also kept a buffer of its own.

| Option | MB at the end | Why not |
| --- | --- | --- |
| 0.2.0 | 170 to 209 | |
| Two buffers for all connections | 129 to 164 | The heaps remain |
| Map every block of 128 KiB or more | 42 | |
| Both (51ba89f) | 34 | Every read takes fresh pages: 1.8 to 2.7 s of system time for a GB, against 0.6 |
| One heap, trimmed every 5 s, and no buffers kept (chosen) | 25 | |

The last figure is after a trim. A busy keeper also holds the blocks of the last 5 s. Nodes do the same.

A job of 12 workers was watched from step 2,250 to 8,250 for what grows with the steps. Hosts, workers, referees, keepers
and nodes stayed within 5%. The scorer keeps a line for each step, about 0.4 kB. Each etcd went from 49 to 58 MB, with
compaction on; [a heavier load](keeper-files.md#etcd-holds-no-steps) levelled off.

## Fresh pages

A profile showed keepers in the kernel, clearing pages for the cache. Until thinning begins, each step's file takes pages that
the virtual machine has never touched. Median ms until a majority has synced 8 MB, in two runs each:

| Steps | All files stay cached | Only the newest 256 MiB |
| --- | --- | --- |
| 1 to 40 | 41, 46 | 26, 30 |
| 41 to 120 | 43, 52 | 27, 35 |
| 121 to 200, over thinned files | 22, 26 | 27, 32 |

Each wins in one part. So the allowance starts at 128 MiB and grows by an eighth of what is written, until it covers the kept
aggregates. Whether that regains the 5 ms was not shown: its one long trial gave 28 ms on a busy computer.

## Fetching

A node used to write a whole store on its own disk, synced, and then send it. Its check for room did not count other copies.
Counting them would have made clients wait for each other. Now the files go from the keepers straight into the stream, newest
first, and the log and the label last, when it is known what was thinned. A client asks a keeper's node at random.

| A run of 1 GB, on 8 busy cores | One fetch | Six at once | The node's processor time for each |
| --- | --- | --- | --- |
| 0.2.0 | 11 s | 38 s | 4.4 to 5.3 s |
| Streamed, all from one node, mapping every block (79be993) | 13 s | 54 s | 5.6 to 6.0 s |
| Now | 7 s | 19 s | 2.1 to 2.4 s |

A stream that breaks off starts again from the beginning.

## Seen on real machines

In [the check](checking-from-outside.md) on 17ba523, each keeper went from 145 MiB to about 900 MiB at the first step that stores inputs, and stayed there. A connection kept
its largest receive buffer up to 64 MiB, and each of 16 hosts sends about that much. After 5203872, keepers held 280 to 375 MiB after two such steps.

`fetch` copied a whole store on a keeper's disk without checking for room, which bc4894d fixed. On a4ce8ca six `fetch`es at once were slow, and printed nothing
meanwhile. Three got the 3.4 GB in 4.3 to 5.6 minutes, and the other three were stopped after 5.3; 75 small jobs were running then. The check for room did not count copies in
progress: a node with 7.9 GB seemed to be packing three. No full disk was seen. That is why runs are [streamed](#fetching).

## The limits

A keeper gives freed memory back within 5 s. It writes a run's large files past the page cache, unless an aggregate was read from it in the
last 10 s. Then it leaves at most 128 MiB more than `storage.aggregates_mb` there.
