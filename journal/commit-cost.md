# What a commit costs

## The problem

etcd and the keepers used 0.32 core-seconds in a step of 205 ms, and a record took 35 to 85 ms to commit.

## Where it went

I had guessed at fsync and the 8 MB. But in a virtual machine one request to etcd's JSON gateway costs the three members
5 ms of processor time if it reads and 10 ms if it writes, and half of that is the kernel waking threads. Four local
machines made about 120 requests a second, of which five were commits.

| Change | Requests a second that it saves on four machines, by count |
| --- | --- |
| A host that has just adopted a commit reads once a second | 22 |
| A keeper's sweep is one read. It was four: heads, commits, commits again, and its incarnation | 36 |
| The reads that follow a run bring its new commits along, so the scorer does not have a keeper ask | up to 10 |
| One heartbeat a second while steps commit and the status stands | 6 writes |

| etcd's environment | Idle, ms a second | Read, ms | Write, ms |
| --- | --- | --- | --- |
| `GOMAXPROCS=4`, as before | 317 | 5.2 | 9.7 |
| `GOMAXPROCS=2`, `GOGC=400` | 257 | 4.4 | 9.4 |
| `GOMAXPROCS=1`, `GOGC=400` | 238 | 3.8 | 7.6 |

One run each, with all three members added up, and before the changes above. Up to 8 machines etcd now gets one thread.
`GOGC=400` cost up to 38 MB for each member, so it is 200. A native gRPC client would skip the gateway, and was not tried.

## The aggregate goes ahead

It is known once the candidate is built, while the audits still run. So the host that served a keeper last sends it then, and
the step that follows leaves it out. The keeper acknowledges only if that very process has synced a file with the record's
hash, and otherwise asks for it. Nothing is sent ahead to a keeper that is still busy with the step before.

`python -m bench.ledger ahead`, with 8 MB: the record is on every keeper after 4.7 ms, and etcd has it 5.6 ms later.

## Together

The headline with 128 workers on four local machines, steps 15 to 54, three turns with 0.3.3. Zen 5, 16 cores at a load of 55 to 70.
Processor time is that of all three keepers or members, in ms for each step.

| | 0.3.3 | Now |
| --- | --- | --- |
| etcd | 114, 227, 191 | 36, 57, 59 |
| Keepers | 79, 117, 111 | 79, 83, 99 |
| From the record to its adoption, median ms | 41, 62, 60 | 21, 30, 33 |

The steps were also shorter, which by itself takes a fifth to two fifths off etcd's polling for each. The keepers gained little. In
a run's first 130 steps, 40% of their time is `pwrite` into pages that the virtual machine has never touched. Once they write over
thinned files they take 34 ms, a fifth of it BLAKE3.

## At 20 steps a second

main.toml with 16 workers has the main job's commits at that pace, on 4 shared Zen 5 cores. Steps 20 to 370, three turns, in ms.

| | One host, before | Now | Four hosts, before | Now |
| --- | --- | --- | --- | --- |
| Keepers' processor time | 49, 55, 44 | **25, 29, 31** | 54, 61, 52 | **37, 38, 34** |
| etcd's | 14, 16, 13 | 12, 12, 14 | 23, 31, 32 | 26, 33, 24 |
| From the proposal to the commit, median | 24, 25, 20 | 16, 16, 21 | 22, 26, 20 | 20, 19, 18 |
| A step with a snapshot takes longer by, median of 24 | 46 | **26** | 58 | **31** |
| Median step | 48, 50, 44 | 41, 40, 45 | 85, 109, 93 | 89, 113, 84 |
| p99 | 112, 101, 105 | 70, 128, 77 | 150, 282, 274 | 119, 277, 127 |

| Change | Its own gain |
| --- | --- |
| `O_DIRECT` for files of 1 MiB or more, on keepers and for copies of parents | Keepers 57 to 38 ms, in one run each, and the table below |
| No tag on a payload that is stored under its own hash | Keepers 38 to 31 ms, likewise |
| The snapshot goes ahead too, beside the aggregate, on the guess that nobody is convicted | Not timed apart from the next. Every step in the slowest 2% had been one with a snapshot |
| Thinned snapshots are written over | 7 ms of the disk, and 6.5 for not deleting one |
| A leader that is the only host reads etcd once a second while steps commit | 7 reads a second, of 1.4 ms each in the host |
| Four hosts on one computer spread their copies over 45 steps, not 12 | Not timed. The main job's 64 MB in a step become 17 |

| Three threads each write and sync: ms, and processor ms | 8 MB, new | ... over an old file | 16 MB, new | ... over an old file |
| --- | --- | --- | --- | --- |
| Through the page cache | 27, 54 | 8.7, 6.1 | 49, 113 | 15.6, 10.3 |
| `O_DIRECT` | 9.9, 2.2 | 7.1, 1.6 | 20, 3.4 | 12.7, 2.5 |

[keeper-files](keeper-files.md) had turned `O_DIRECT` down by the time on the clock alone. A keeper from which aggregates are being read still
writes through the cache, or a scorer that walks them would read 8 MB a step from the disk.

**What is left.** From the proposal, the record takes 3.2 ms to a keeper and etcd 5.2. The rest is the wait for a core and for the aggregate, which
takes 16 ms from the candidate, half of it in the disk. A keeper spends 2.2 ms receiving it, 2.7 hashing and writing it, 1.3 on the record and 1 on following
and thinning. The host spends 2.9 ms on each keeper, of which `sendfile` might save half, and 1.2 on etcd.

**Bytes.** By count, a step of the main job writes 37 MB with one host: 24 of aggregates, 8 of parents, 4 of the crafted vector and 1 of snapshots.
With four hosts it is 44. So a disk of 300 MB/s holds it to 8 steps a second, and its aggregates alone to 12. `pack` did not shorten the aggregate that was tried.
Only a format that logs the rounded sums in its place would change that.
