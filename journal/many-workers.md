# Tens of thousands of workers

Three things grew with the n workers on every host or on the leader: a scale and fingerprints for each of n slices, a Python object for each entry, and sets of all
workers in messages. A figure that was not taken alone is from a loaded computer.

## At most 1,024 slices

An input costs a host 4.8 core-ms with 1,024 slices, and 13 to 14 with 32,768 of 64 values each.

| Option | Verdict |
| --- | --- |
| Blocks of slices share a scale, and each worker owns its own few columns | Not built. A result is rounded at random by a hash of its whole row, and a group's dither follows the column. So no part of a row can be recomputed alone without another arithmetic |
| 1,024 slices for every defense | On `stripes` each of the n / 1,024 owners would run the defense on the whole slice: eight times the owners' work at 8,192 |
| 1,024 slices for weighted means only, and every owner signs a whole slice (chosen) | An owner only adds the machines' sums, which is 1 MB on 128 machines. Other defenses keep their bits, and their limit of 8,192 |

The record keeps one true signature for each slice, so it takes 114 bytes a worker in place of 182.
The price is `audit.slices`: a drawn slice brings its holder 32 MB at 16,384 workers, where it was 2. It travels beside the next gradients, and only one owner combines it.

A simulated step of the main job with 8,192 workers takes 2.4 s, and 9.6 to 10.1 with a slice for each (alone on 32 cores, on bec13aac, steps 3 and 4 of one run each).

`simulate` at first recomputed a slice from the pieces for each of its 32 owners. Sharing that took a step of a small model at 32,768 from 28.7 to 5.5 s on four cores, with the same hash.

A run of 1,100 workers that 0.7.0 made on three hosts was extended, ended with the hash of 0.7.0's simulation, and verified.

The outboxes, the arena and the notes were to be sized by a machine's workers. They are only address space until they are touched, so the arena's is merely capped.
Lanes are still all opened at the start: 18 descriptors for each peer, which the check of a run now counts.

## Entries as columns

`python -m bench.control_plane 32768 256 --lies` has false inputs, convictions in each step and the lab's notes. The record's bytes are as before.

| Change | Its own gain at 32,768 × 256 |
| --- | --- |
| Reports, seals and the record are columns; the leader reviews its members every 90 ms and not every 10; notes are compressed | Down to 92 ms. The review alone was a quarter of the profile after the columns. The lab's file went from 3.7 to 0.9 MB |
| Parents are one string; senders are marks; a report that leaves others awaited is only noted | 92 to 80 ms, and a host's 8.0 to 6.7 |
| A guess reuses the last step's `Forecast` | A dozen passes over all workers in Python leave each host's step |
| The convicted are a bitmap in a proposal | 6.3 MB become 1.0 |
| `Found` goes to nine hosts, with each abandoned seal once | 483 MB become 17 for a quarter convicted at once. Each false slice had carried its whole seal, in the record too |
| An escalation judges only what has news, goes out 1,024 at a time, and is answered in batches | It was quadratic. In one piece it would also silence the leader for longer than hosts bear, and then its successor |

Alone on 32 cores, on bec13aac, one run of 20 steps each. The leader took 249 ms without lies in 0.7.0, on another, busy computer.

| Workers × machines | The leader's ms a step | Its MB | Another host's ms |
| --- | --- | --- | --- |
| 16,384 × 128, `--lies` | 40 | 7.5 | 5.2 |
| 32,768 × 256 | 65 | 14.3 | 6.2 |
| ... `--lies` | **65: the aim of 50 is missed** | 17.1 | 6.0 |
| ... `--expel`, with one step that convicts 8,192 | 120, so about 1.2 s for that step | 15.9 | 7.6 |

The workers are no longer what it spends most on. In the last split, of 80 ms, joining, hashing and recording the entries took at most 25, with 1,000 sends. 800 reports took 15.
Pings, vitals and ticks took 30, and follow the machines and the clock. The next gain is fewer pings, or hosts that report through others.

Three sets of all workers still go to each host, as bitmaps: the shown, the held and the convicted, 3.2 MB in all. So do the digests, down the tree, since any host may take over any worker's parent.
Dropping those needs a way to ask for a parent's digest after a fault, and was not built.

## The question for real machines

Does a step of the main job with 16,384 workers take 500 ms on 128 machines of 4 cores, with every honest input, and does its folder verify on one of them within 8 GiB?
One computer holds about 2,000 worker processes and a few hosts, so it shows neither a round among 128, nor their slowest, nor a leader beside 128 workers.

**It takes 1,281 ms, with 99.8% of the honest inputs.** That is one run of 38240bf7, of 60 steps with a Dirichlet split, on 128 virtual machines of 4 cores. Its mean was 1,540 and its worst step 5,359 ms, both without the first ten.
The first commit came after 30 s, and steps 2 and 6 stalled for many seconds. A second job of three steps began after 14 s and lacked nothing. **It verified on one of those machines, in 100 s and 2.7 GiB.** The longer one was not verified.

The limit is about 155 ms: 96 inputs of 4 core-ms on 4 cores (96), the host's passes (16), five hops (5), and 11 MB at 3.4 ms each (37). Plain sockets took 86 ms for an empty round of all with all, and 166 for 9 MB.
Rounds 1 and 2 below are the table's two levels, and 4 and 5 those of the result. Hosts ask early, so most inputs are made before "asks", and fall into the step before.

35 of 50 steps, on 122.1 machines on average.
A host sent 11.1 MB in the median step, and 12.9 on average.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 30 | 42 | 204 | 175 |
| Has its own inputs | 36 | 58 | 280 | 207 |
| Round 1: table | 104 | 193 | 353 | 106 |
| Round 2: table | 351 | 359 | 413 | 42 |
| Round 3: 3 sums | 591 | 601 | 686 | 52 |
| Round 4: 2 joins | 640 | 689 | 812 | 89 |
| Round 5: 2 joins | 750 | 792 | 868 | 62 |
| Has the seal | 971 | 976 | 1151 | 86 |
| Has the next state | 972 | 979 | 1198 | 164 |
| Has the record | 1920 | 1926 | 2008 | 70 |
| Commit | 2049 | 2054 | 2135 | 80 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| A worker's input | 2 | 56 |
| From the record to the commit | 92 | 301 |
| The last frame of round 1, from queued to taken | 6 | 75 |
| The last frame of round 2, from queued to taken | 5 | 74 |
| The last frame of round 3, from queued to taken | 24 | 165 |
| The last frame of round 4, from queued to taken | 7 | 154 |
| The last frame of round 5, from queued to taken | 8 | 113 |

| What a host's step waits on, up to the 90% | Mean ms | Share |
| --- | --- | --- |
| Computing: its workers' inputs | 11 | 1% |
| Computing: the host, beside a round or unpacking it | 9 | 1% |
| Computing: the host, until it has sent round 1 | 3 | 0% |
| Computing: the host, until it has sent round 2 | 1 | 0% |
| Computing: the host, until it has sent round 3 | 42 | 4% |
| Computing: the host, until it has sent round 4 | 10 | 1% |
| Computing: the host, until it has sent round 5 | 1 | 0% |
| Computing: the host, until the next state | 2 | 0% |
| Sending: round 1 is on the links | 11 | 1% |
| Sending: round 2 is on the links | 8 | 1% |
| Sending: round 3 is on the links | 43 | 4% |
| Sending: round 4 is on the links | 13 | 1% |
| Sending: round 5 is on the links | 14 | 1% |
| Waiting: a peer has yet to send round 1 | 81 | 8% |
| Waiting: a peer has yet to send round 2 | 216 | 22% |
| Waiting: a peer has yet to send round 3 | 164 | 17% |
| Waiting: a peer has yet to send round 4 | 35 | 4% |
| Waiting: a peer has yet to send round 5 | 92 | 9% |
| Waiting: for the leader's seal | 236 | 24% |

| The cores' time | user | system | disk | steal | idle |
| --- | --- | --- | --- | --- | --- |
|  | 14.5% | 17.4% | 0.3% | 7.5% | 60.4% |

| Why the last to send was last | Rounds |
| --- | --- |
| A slower machine: its cores were withheld | 67% |
| Waiting: it got the round before late | 31% |
| Its own computing took longer | 2% |

| Machine | Was last | Its cores' time withheld |
| --- | --- | --- |
| 76 | 15% | 27% |
| 41 | 5% | 48% |
| 57 | 4% | 39% |
| 23 | 4% | 31% |

What stands in the way:

- **The leader's seal comes 220 ms after the median host has the result.** Its round trips for the preview and the held workers are the longest wait. The leader also hosts workers, and in one slow step had 44% of its time withheld.
- **Members keep changing.** Among 128 such machines some are always robbed. The run took 84 attempts, over 60 of them in its first six steps, and each begins the uncommitted steps again. 15 steps lacked inputs, mostly one machine's.
  Changes of members should be gathered and made seldom where machines are many. That was not built.
- **The table's second level waits 216 ms** for the slowest of the first.

## What changes at size

Each worker still recomputes and signs a whole slice, and the record keeps one true signature for each. A branch keeps the slices of its origin.
On a slice that `audit.slices` draws, one of its owners gets all pieces, which are n / 1,024 inputs' worth of bytes.

Entries travel and are recorded as packed columns. The leader sends convictions that are not yet committed to the first nine hosts, and an escalation goes out 1,024 inputs at a time.
From 48 machines on, a host looks at all the others only every few ticks, so a silence is noticed up to 0.1 s later.
