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
The check that repeated the last adding now compares the rehearsal with the true run, so that adding runs no more often. Python takes about 2 ms more.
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
A first `inputs.mean()` travels with the lab's moments. examples/nearest_mean.py takes 9 rounds, where by the same count it took 13. It has [since come to 7](defenses-on-inputs.md#between-machines).

## What went wrong

- `functools.cached_property` has one lock for all instances in Python 3.11, so hosts on threads waited for each other for ever.
- A test gathered its hosts' results with `Executor.map`, which cancels the calls that have not begun once one fails. It hung on one core.

## On real machines

Only separate virtual machines can say whether fewer draws shorten the wait, which one computer's cores never show. Sixteen of 8 cores is the size that the targets name.

The start of this work (e7147d67) and aa6817f5, which has other changes too, took turns on 16 virtual AMD machines: examples/main.toml with a Dirichlet split and seed 41, for 90 to 200 steps.
The links are tunnels that use the machines' cores. Plain sockets took 5 to 9 ms for an empty round, and 31 to 69 for 9 MB. 0.7.0 was not run. In brackets is the share of the wanted time that was withheld.

| Median step, ms | Before | After | Target |
| --- | --- | --- | --- |
| **The main job** | 170 (13%), 214 (18%), 173 (12%) | 152 (14%), 150 (15%), 231 (31%), 199 (25%) | 120, **missed** |
| ... its p99 | 284, 1,744, 291 | 355, 390, 2,002, 518 | |
| The median, once, for 30 to 40 steps | 352 (13%) | 254 (17%) | 210, **missed** |
| Krum, likewise | 471 (11%) | 362 (16%) | 300, **missed** |
| examples/nearest_mean.py, likewise | 534 (24%) | 454 (26%) | 1.5 times the built-in: it is 2 to 3, **missed** |

So **the main job gains about an eighth when equally robbed**, and the tenants move it by more than that. It takes three times the limit of 48 ms.
The main job admitted every honest input. The new runs of the median and Krum admitted 99.5%: a machine that ran for 26 to 41% of the time lost its workers within five steps of the start, and 24 inputs were missing for three steps.
The first new run's chain and first three steps verified, and the others were not verified. With `late = "wait"`, 12 steps of the main job and 8 of the median ended with `simulate`'s hashes.

The tables are of that first run: 186 steps, on 15.3 machines, with 9.1 MB from a host. The clock starts after the seal, so inputs have had a head start of about 25 ms.

| Median step, ms since the first host asked | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| Asks for inputs | 6 | 10 | 21 | 11 |
| Has its own inputs | 9 | 23 | 49 | 24 |
| Round 1: table | 56 | 60 | 62 | 2 |
| Round 2: sums | 96 | 100 | 104 | 3 |
| Round 3: crafted vector and result | 123 | 127 | 129 | 2 |
| Has the seal | 154 | 157 | 163 | 4 |
| Has the record | 336 | 340 | 342 | 1 |
| Commit | 389 | 392 | 395 | 2 |

| Request, ms | Typical | Slowest 1% |
| --- | --- | --- |
| From the record to the commit | 51 | 126 |
| The last frame of rounds 1, 2 and 3, from queued to taken | 5, 12, 9 | 14, 38, 25 |

| What a host's step waits on, up to the 90%, in mean ms | The first run before | After |
| --- | --- | --- |
| Computing: the host, between the rounds | 54 | 26 |
| Computing: inputs and the state, and waiting for the seal beside those | 27 | 40 |
| Sending | 33 | 26 |
| Waiting for a peer's table | 21 | 38 |
| Waiting for a peer in later rounds | 41 | 25 |

Cores were 19% in user code, 13% in the system, 5% withheld and 63% idle. No step waits for a disk. The last to send had its cores withheld in 39% of the rounds, computed for longer in 37%,
got the round before late in 14%, sent more in 9% and led in 1%. So sparing the leader was not built, nor spreading the copies.

### Each change alone

One run of 900 steps drew its variants anew for every five, and least squares gave each one's effect on the step. All are good to about 2.4%, so **none differs from nothing**.

| Variant | Step |
| --- | --- |
| Four rounds in place of three | −0.6% |
| The step before is checked once the sums are sent; once the table is | −2.4%; −2.8% |
| Passes on 4 threads; on 2 | +3.9%; +2.8% |
| The loop stands by for the step's thread | −2.0% |
| A switch interval of 2 ms for the GIL | +2.0% |
| Sums and results on the lanes for large frames | +2.0% |

- **A wrong guess: that a round less would gain 30 ms.** From the table to the last round takes 73 ms in place of 89. But the slowest host then has its next inputs after 72 ms in place of 54.
  By reading, the held workers, the seal and the checks of the step before had filled the fourth round's wait, and now share that host's cores with its gradients. So the gain above is probably that of the passes, which were not varied alone.
- **Sleeping cores are not shown to be the cause.** With a spinner of the idle class on every core, one run took 249 ms, just after one of 231.

## What stands in the way

**The slowest host's cores, from the last round to its next table.** That takes it 76 ms, and the median host 40. Four machines were that host in three quarters of the steps, and two of those lost only 3 to 4% of their time.
They seem to have slower cores, which relief does not see. So share the workers out by measured speed, and give each host less to do in that stretch. Next come the links: 9 MB need 31 ms or more.
