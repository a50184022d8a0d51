# Stripes or sums

Across machines the n·d bytes of the inputs are the limit. Two exchanges were built behind one interface, `Pieces`, so
each defense and attack is written once. Both stay, because only weighted means of 8-bit inputs can use the second.

- **Stripes**: each piece goes to the host that holds its stripe.
- **Sums**: pieces stay. The holder gets their distances, returns 16-bit integer weights, and adds up one 32-bit partial
  sum from each machine.

## Measured

The headline job on 16 real machines of 8 cores, joined by tunnels that use those cores, with a round trip of 3 ms.
`bench/raw_exchange.py` gives the floor for the same bytes.

| Exchange | Sent by a machine | Raw exchange | Step, first version | Step, after [the latency work](step-speed.md) |
| --- | --- | --- | --- | --- |
| Stripes | 73.5 MB | 221 ms | 750 ms | Not measured again |
| Sums | 36.2 MB | 126 ms | 512 ms | 322 ms |

Both gave the model hash of a run on one computer, after 40 and after 60 steps. So `auto` at first took the sums wherever they
served.

For 0.2.0, on other machines of the same kind, stripes travel in large frames and identical inputs once:

| Exchange | Sent by a machine | Raw exchange | Step |
| --- | --- | --- | --- |
| Stripes | 60 MB | 242 ms | 435 ms |
| Sums | 36 MB | 140 ms | 311 ms, and 300 ms in a second run |

All that made the step faster on one computer did little here, and one host's timeline says why. In ms:

| Part | Time |
| --- | --- |
| Moments for the attack, 15 MB | 64 |
| The crafted vector, 2 MB, while a keeper's machine also commits | 28 |
| Partial sums, 7.5 MB | 40 |
| The aggregate, 7.5 MB | 52 |
| Four small exchanges; two of them share the links with 4 MB of lent parents | 42 |
| Waiting for the slowest machine's inputs, and the leader's two round trips | 30 |
| This host's own work: 24 gradients, two passes, the new state | 35 |

Each exchange ends with its slowest of 240 connections, so eight in a row take 1.6 times one exchange of all their bytes.
Five steps a second would need them to overlap, and each depends on the one before.

## What was wrong in the guess

The sums were expected to send "about d numbers instead of d for each worker", a thirtieth. But those numbers are four
bytes wide where an input's are one, and they travel several times: 7.5 MB of partial sums, 7.5 MB of aggregate, and
15 MB for the means and variances that ALIE needs. With 32 workers a machine the saving is only a half. Each further
iteration adds 15 MB, so with three iterations and under about 20 workers a machine the stripes should send less. The
sums have since [shrunk](short-sums.md), and `auto` [knows of the crossing](#where-they-cross).

## Fewer bits

Tried on real inputs, and not built. One machine's partial sums over 32 inputs, after 12 steps of momentum, need 27 of
their 32 bits if each slice picks its own width. That would save a sixth of 22 MB, about 14 ms of 300. zlib at its
fastest saves 21% of the sums or of an input, and takes 150 ms of a core for the 8 MB that travel in 40. Rounding a partial sum
would make the bits depend on the placement, but [rounding its terms](short-sums.md#rounding) does not. Inputs of 4 bits lost 0.4 points of accuracy in the first measurements, and
save nothing on the sums exchange.

## Larger runs

- 60M parameters on the same 16 machines: 7.4 s a step, which is 0.77 times the 2M step for each parameter, since the
  barriers weigh less. A machine sent 1,075 MB a step and used 11 GB of memory.
- 2,048 workers were placed on 32 machines, of which 30 started, so 1,920 inputs were admitted: 1.4 s a step, with the
  leader at about a tenth of a core. That is slow for its 43 MB. Every barrier waits for the slowest of 30 machines, and
  the craft and the combine took 390 and 400 ms. It was run once and not profiled.
- For 0.2.0 all 32 machines started and all 2,048 inputs were admitted: 911 ms a step, of which send 190, craft 275,
  combine 262 and build 90. The leader took 152 ms of processor time a step.

## On the machines of the fault checks

These are the 16 machines of 8 Zen 5 cores of [two checks](checking-from-outside.md). The headline, for 100 steps, from step 11. All inputs were admitted, and both commits and both exchanges ended with the same model
hash. The floor is `bench/raw_exchange.py` for the same bytes, taken minutes later. It drifted, so only the turns compare the commits.

| Median step, ms | ed0c87e | f8d259e, 45 minutes later |
| --- | --- | --- |
| Sums, 36 MB from each machine | 201, 213, 199 | 220, 223, 232 |
| ... steps a second; the target of 5 is **missed** | 4.78, 4.48, 4.76 | 4.42, 4.26, 4.08 |
| ... floor | 98, 81, 76 | 138, 131, 106 |
| Stripes, 60 MB | 288, 284, 291 | 314, 340, 327 |
| ... floor; the target of 1.4 times that is **missed** | 134, 129, 133 | 198, 176, 184 |
| 200 steps, with a keeper's machine off for 10 s: median, p99, longest | 204, 380, 777 | 238, 553, 710 |
| Sums in turns, 40 minutes later again, over 51 to 70 steps | 265, 251, 331 | 267, 266, 262 |
| ... floor after each turn, on one machine | 117, 116, 140 | 117, 111, 112 |

With 60M parameters, on ed0c87e, a step took 4.27 s, which is 0.70 times the headline's for each parameter. The median machine used
12.2 GB and the fullest 16.4 GB, against 1.4 and 2.2 GB. With 2,048 workers on 32 machines, on f8d259e, steps 11 to 40 took 770 ms
(472 to 1,157), and the leader 12.5% of a core.

## One level or two

An all-to-all waits for the slowest of m² connections. In two levels a sum is first added within groups of about √m machines, and then across
them: the same bytes, over 2√m connections from each machine in place of m, but in two rounds. `bench/raw_exchange.py --two-level` times both in
turns over plain sockets. Median ms on real machines:

| MB sent by each machine | 0.1 | 1 | 3 | 8 | 16 | 36 | 60 | 90 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 machines of 8 cores, flat | 6 | 9 | 14 | 25 | 61 | 153 | 281 | 337 |
| ... in two levels | 5 | 11 | 22 | 58 | 117 | 259 | 430 | 660 |

| MB sent by each machine | 0.1 | 3 | 16 | 28 |
| --- | --- | --- | --- | --- |
| 64 machines of 4 cores, flat | 17 | 25 | 77 | 118 |
| ... in two levels | 7 | 20 | 75 | 127 |

On 16 machines two levels take 1.5 to 2.3 times as long from 3 MB on. Three connections probably fill less of a tunnelled link than fifteen. On 64 they
draw level for large exchanges, and save 10 ms of each small one. Relaying the small rounds would so gain some 50 ms of 284 there. That is not built: the
exchanges are flat.

## Where they cross

This is the rule of 0.5.0. Sums have since [halved](four-rounds.md), and win on 64 machines too.

`auto` compares what only one of the two sends, in `exchange/choice.py`. For each parameter, stripes send a byte for each distinct input on a
machine. Sums send 1.5 bytes for each iteration and each of the lab's moments, and 1.3 for each point between iterations. All members know the same
numbers, so they choose anew in each step, and a test has a run change over midway. The headline on real machines, in ms:

| Machines × cores | Iterations | Sums | Stripes | `auto` takes |
| --- | --- | --- | --- | --- |
| 16 × 8 | 1 | 201 to 208 | 301, 428, 355 | Sums |
| 16 × 8 | 3 | 291, 274, 323 | 340, 388, 454 | Sums |
| 32 × 4 | 1 | 211 | | Sums |
| 64 × 4 | 1 | 357, 405, with 13 MB | 284, with 17.7 MB | Stripes |
| 64 × 4 | 3 | 505, with 22 MB | 379 | Stripes |
| 64 × 4, with 2,048 workers | 1 | 406 | | Sums |

I first counted the rounds in the code, and priced them by the probe. That kept sums on 64 machines with one iteration, since they have fewer bytes and
no more rounds. It was wrong, for a reason not found. So the rule is fitted: sums cost three rounds more and one for each iteration, and a round costs as much as
75 kB for each peer. That puts the crossing near 40 machines, or 26 with three iterations. Nothing was measured between 32 and 64.

The bytes were checked on 8 machines in network namespaces, with 3 iterations.

| Workers a machine | MB on each link: sums | Stripes |
| --- | --- | --- |
| 8 | 19.3 | 19.9, where 17 were expected |
| 16 | 22.0 | 28.7, where 27 were expected. With the links capped, **36 and 56** |

The links were capped at 300 Mbit/s but for the 28.7, and the computer was busy. The run that sent 36 logged several attempts, each of which sends
all pieces again. Why they ended was not looked into.

## Room for pieces

With `path = "stripes"`, or where sums cannot serve, a host reserves room for its pieces twice over, as large as with one machine away. It does not if that is over
a thirty-second of the free memory, and a fault then costs more time.

## What travels today

Both give the same bits, because the sums are integers and add up alike in any order. On one computer, `auto` takes `sums` wherever that works.
Between computers it takes `stripes` if each machine has few workers and the defense has many iterations.
Between computers, sums, 8-bit pieces, aggregates and the attack's vectors also travel packed, with no bit lost, as differences from the last step's. A run is on one computer if all of its machines have one address.
The leader says whether that is so as it begins an attempt, so all hosts agree.
To pack pieces so, a host keeps the last step's, if they take at most an eighth of the memory that was free at its start.

On `sums`, each iteration takes three rounds of messages:

1. Every host tells all others its inputs' scales and distances from the last aggregate.
2. It sends its partial sums to each stripe's host.
3. It sends its stripes of the attack's vector and of the aggregate to all.

The aggregate takes a round of its own if the attack's vector lies beyond the defense's radius, since its weight then depends on all stripes.
