# Can a step wait less often for its slowest core?

[On 16 machines](where-the-time-goes.md) hosts waited for the last sender for 46% of a step, anew in each of four rounds, and that sender's virtual cores had mostly been withheld.
A core that sleeps must be scheduled by the hypervisor again. So each pass that forks and joins, and each round, is a draw that the slowest of 8 cores or of 16 machines loses.
This work takes draws out. It keeps every bit, and needs no new arithmetic.

## Passes

One of 16 hosts of the main job, from its last input to the next state. These are counts and processor times of the step's thread, on four shared Zen 5 cores, over 6 to 11 steps each.

| | Rounds | Calls of kernels | ... for the sums | Calls in Python | Python, ms | Kernels, core-ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4 | 66 to 90 | 33 to 43 | 10,400 | 18 to 24 | 38 to 52 |
| Native parcels | 4 | 28 to 29 | 2 to 3 | | 9 to 12 | 32 to 42 |
| ... and three rounds, on busier cores | 3 | 30 to 33 | 2 to 3 | 5,300 | 11 to 18 | 32 to 46 |

- **One pass makes, checks, sums and packs** each slice while it is in cache, for all 15 holders. Whoever ends a parcel joins it. Another pass unpacks and checks.
- **A frame's checksum** was BLAKE3 of each part, through a library that gives the GIL up for all but small ones, for 78 frames a step. It is now two passes of NH in one call that keeps the GIL. A parcel's is made the same way. Both still have 64 bits.
- **The pool's caller slept in three passes of four**, until a helper's last run was done. It now spins for up to 0.2 ms, runs are taken without a lock, and helpers sleep on a bare futex.
  By glibc's source before 2.41, `pthread_cond_signal` may wait for a thread that an earlier signal has woken. No measurement here shows that alone.

| 20 short passes on 4 threads | Mean ms | The caller slept |
| --- | --- | --- |
| Old pool; new | 4.3; 3.8 | 15 times; never |
| ... while real-time bursts of 3 ms take a quarter of each core | 7.3; 6.7 | 13 times; 0.6 |

So the pool gains a tenth of such passes, and no more when cores are taken. Bursts are a poor likeness, since Linux sees them and moves threads away. It cannot see a hypervisor.

## Three rounds

A holder has its slices of the crafted vector and of the foreseen sum. It lacks only the vector's distance, on which no weight depends within the radius.
So it [rehearses](../src/turncoat/exchange/rehearsal.py) the defense, and sends the result with the vector. The true run follows as before, and takes that result only if it asks for the same sum.
The check that repeated the last adding now compares the rehearsal with the true run, so no kernel runs more often. Python does, for about 2 ms.
The seal's trip runs beside the next inputs, which are [asked on the guess](head-start.md).

| Not built | Why |
| --- | --- |
| Two rounds: the sums with the table | A clipped input weighs radius over length, and the radius is the median of all hosts' lengths. Sums of the clipped and the unclipped apart would do, if the inputs near the radius were known. A radius from the step before is another rule |
| The moments at once | Their units follow from all hosts' scales, so it needs new arithmetic. The defense's sum would still wait for the table, and the slowest host, which has the table already, gains nothing |
| Moving the true run behind the next state | 2 ms |
| Sending from the thread that packs | The lanes' threads own their sockets and both twins' state |

## Pieces on a guess

The median and Krum waited for the leader's preview, an announcement, the seal and another announcement, and sent the crafted vector's pieces from every host.
Packed pieces now leave as soon as a host has its own inputs, with the announcement. Each holder adds the copies from the crafted vector that it has.
If the announcements show that hosts have kept different things, all begin again with an empty matrix. That makes a gather safe to abandon at any frame, which is what had ruled guesses out.
It holds up to 400 MB of pieces for a host. Sending each input as it is checked would start the links about 15 ms sooner, of the 120 that 33 MB need, and was not built.

## A defense on `inputs`

Hosts took a round to agree on each request. Now the request's first frames leave with the agreement, and none is taken until that is in.
A first `inputs.mean()` travels with the lab's moments. examples/nearest_mean.py takes 9 rounds, where by the same count it took 13.

## What went wrong

- `functools.cached_property` has one lock for all instances in Python 3.11, so hosts on threads waited for each other for ever.
- A test gathered its hosts' results with `Executor.map`, which cancels the calls that have not begun once one fails. It hung on one core.

## On real machines

Only separate virtual machines can say whether fewer draws shorten the wait, which one computer's cores never show. Sixteen of 8 cores is the size that the targets name.
