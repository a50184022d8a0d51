# Moving frames between hosts

## The problem

A host had two sending and two receiving Python threads for each peer, and sent an empty frame on each idle lane four times
a second: 250 threads on 64 machines. Every call of the system and every hash gave up the GIL, and a step has about ten
all-to-all exchanges in series.

## Options

| Option | Verdict |
| --- | --- |
| One Python thread with `epoll` | Few threads, but still a turn at the GIL for each call, and no I/O while it waits for one. Not built |
| One native thread | On one computer a host sends and receives 12 MB at once, at 0.55 ms of processor time for each. Not built |
| Native threads behind cffi | cffi drops the GIL in every call, so each send could lose it. Not built |
| **A few native threads behind Python's own API** | Chosen. Two serve the main lanes, and up to six the large ones |

Sending queues an item and keeps the GIL. Frames of up to 384 KiB are read and checked whole, and then copied to their
place, which costs less than stopping the lane to ask Python for it. One thread delivers all that came while it waited for
the GIL. `epoll` reports a reset or a timeout on an idle socket, so the empty frames went. The handshake stays in Python, on
a thread that ends with it.

A host that calls says where it listens. Announcing and looking up are one transaction, so of two hosts the later always
knows the earlier. A host announces again every 10 s only while it lacks a peer.

## Figures

One all-to-all between processes on one computer, in turns with 0.3.3. Zen 5, 16 cores at a load of 60 to 110, so the processor
time says more than the latency. Two turns on 4 machines, one on 16:

| Machines × kB to each peer | 0.3.3: ms, and processor ms | Now |
| --- | --- | --- |
| 4 × 1 | 0.48 to 0.91, 0.35 | 0.26 to 0.45, 0.22 |
| 4 × 250 | 1.2 to 2.7, 1.1 | 0.8 to 2.3, 0.95 |
| 4 × 3,000 | 6.8 to 17.3, 9.1 | 6.8 to 17.9, 10.6 |
| 16 × 1 | 4.1, 2.2, 62 threads | 1.6, 0.83, 7 threads |
| 16 × 60 | 7.0, 3.7 | 3.3, 1.55 |

Large frames gained nothing, and cost a sixth more: they were never bound by the GIL. 37% of their time is BLAKE3, and most of
the rest the kernel's copies and wake-ups. I expected OpenSSL's GHASH to halve the hashing, and measured 6.7 GB/s against
BLAKE3's 7.0. A universal hash such as NH would be several times faster, but would be cryptography of our own, for
about a millisecond of a step. That held for AVX-512. Without it the hashing costs four times as much, so
[NH was built after all](data-plane.md#what-each-change-gained).

## Beside plain sockets

All-to-all rounds, as median ms, and processor ms where known. Plain sockets neither hash nor keep what they read.

| | Plain sockets | The mesh |
| --- | --- | --- |
| 16 machines of 4 cores: an empty round | 5 | 4.5 and 5.9 |
| ... four rounds of 10.7 MB in all | 73 | 57 and 58, at 12 to 13 of processor time |
| ... one of 90 MB, in frames of 6 MB | | 263 to 301 |
| 16 of 8 with much time stolen, and [twin connections](packet-loss.md): empty; four rounds | 7; 154 | 12; 163 |
| Processor ms in 16 namespaces: empty; four rounds | 0.6; 13 | 0.9 to 1.1; 19, and 0.5 to 1.0; 16 to 20 without twins |
| ... in 64, which share four cores | 2.6; 19 | 3.6; 30, and 3.3; 25 without twins |

The links set the pace. Of the mesh's processor time, hashing takes 9.5%, the copy of small frames 4%, and the kernel most of the rest.
Hashing a payload once for all peers would be sound, with one NH key for each sender, since its hashes stay hidden under BLAKE3. It would save about 2%, and was not built.

## The background

Lent parents, copies and stored steps write only while under 128 KiB of the step's own bytes are unacknowledged, or else a sixteenth as much as those.
The kernel's priorities were no option: they depend on the queueing discipline, and can starve a connection until it times out.

With 3 MB beside a round of 40 MB, that round took 339 ms against 345, and 326 alone. With 4 MB beside four rounds of 10.7 MB, on a link with
no idle time to move them to, there was no gain: 124 to 131 ms against 125 to 130. Each connection may have 1 MiB in the kernel that can no longer yield.
