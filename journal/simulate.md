# Simulating a run

`simulate` must end with the bits of `run`, be at least as fast, and be safe to call from a notebook. All figures
are for headline.toml (512 workers, 2M parameters) on a 32-core machine that other work kept at a load of 50 to
110, so trust processor times over wall times.

## One step for `run` and `simulate`

At first `simulate` had a driver of its own (up to 55f8919). It shared the leader's `Case` and the hooks, but said again when
to preview, seal, ask owners, reseal and make the record, and the two had drifted apart in how they dealt slices.

| Option | For | Against |
| --- | --- | --- |
| Both drivers call one set of step functions | `simulate` stays a plain sequence | The order of a step, which is what drifts, is still written twice |
| `simulate` provides `Ports`, as a cluster of one machine (chosen) | The leader and the host decide everything, once | Python for messages, and a few ports with nothing to do |

The first is built too, for the arithmetic alone: `host/aggregation/step.py` crafts, combines, builds and notes for hosts, `simulate` and
replays. So `simulate` holds only what a process pool does in place of workers. Three things needed care:

- **The clock stands still**, and the run waits for everyone. A silent worker therefore gives an answer that cannot be used. When
  nothing is left to do the clock jumps once, and the leader looks into the stall as it would on a cluster.
- **A host asks for the next inputs before its audits end**, but the engine has two slots for a worker, so they would overwrite
  parents that a referee needs. A third slot would cost 1 GB. They start early only in a step that has wanted no second opinion.
- **A worker's first conviction is the one recorded**, so answers come in a fixed order: owners, peers, referees.

A wrong guess: that a preview always follows the first inputs. If the lab holds every worker, it comes before any draft exists.

29 small specs (every kind of lie, several in one worker, reseals, marks, stalls, overflows, memory) end with the record hashes of the
old driver. One thing can differ: a silent worker's input may now be among the two that referees test for an overflow.

The messages cost less than two things gain: an input is signed in the job that writes it, and the state is built and hashed while
the pool runs the owners. Median ms of a step, whole runs in turns, at a load of 90 to 200 on 32 cores:

| | Old driver | Ports |
| --- | --- | --- |
| first.toml with `expel = false`, 4 cores, nine turns | 20.3 (15.5 to 31.2) | 19.9 (13.6 to 27.2) |
| headline.toml, 12 cores, five turns | 277 (164 to 324) | 217 (170 to 384) |

A wrong guess: that an attacker's `speak` hook only adds junk and delay, so `simulate` could skip it. An
equivocator who first commits to bytes that it never sends is absent on a cluster, and would have been admitted
here. So `simulate` takes the first frame that answers, as a host does.

## A clean process for everything that computes

PyTorch reads the settings that decide its bits when it is first imported. A notebook has usually imported it
already, and may have threads, which makes a fork unsafe.

| Option | For | Against |
| --- | --- | --- |
| Pin and fork in the caller | No start-up | Other bits in a notebook, with no error. A hanging plug-in hangs the caller |
| A fresh interpreter for each call (chosen) | The same bits from any caller. It can be killed | About 2 s to load PyTorch |

The first was not built. A 60-step run of 16 workers takes 3.1 s, of which 0.6 s are steps. `check_spec` and
`prepare_bundle` can share one process, so `run` pays once.

A hang is ended by an interval timer whose signal `faulthandler` catches, so the reason has the line that hung
even if that line holds the GIL. `faulthandler.dump_traceback_later` would be simpler, but its watchdog is a
thread, which a fork does not copy. The timer is off unless the run has a plug-in: a heavy defense on two cores
is slow, not hung.

At first a pool process that hung took the clean process down too, and the caller then started another to score
the run. That one loaded the same model and hung again, for five times the limit (34 s against 9 s in the test).
Now the process that has a working evaluator writes the summary.

## A pool of one process for each core

Worker processes cost a cluster memory and wake-ups, and buy isolation, which a simulation does not need. Any
process computes any worker's input, in anonymous shared memory, which has no name to leave behind. A batch is
one message to each process, and they take jobs from a shared counter, so a slow core takes fewer.

A peer and the first referee of an input share one recomputation. The second opinion that a conviction needs is
sent to another process.

Where a step went on 6 cores (medians of 12 steps, in ms):

| Part | Wall | Processor time of the main thread |
| --- | --- | --- |
| 384 honest inputs | 213 | 2 |
| Crafting | 45 | 10 |
| 128 attackers' inputs | 34 | 1 |
| Signing, in the pool | 8 | 3 |
| Combining, beside the drawn audits | 73 | 13 |
| Owners, peers and second opinions | 13 | 5 |
| Applying | 6 | 2 |
| Measuring, hashing and the record | 18 | 15 |

That table is of the old driver. The right column does not shrink with more cores. Its largest part now runs while the pool computes the next
step's inputs, which took the main thread's time on the step's path from 57 ms to 42 (before: f10d4ae). The
store's 20 ms were in a thread from the start. Combining by stripes in the pool would save up to 13 ms more, but
needs a second path for `scope = "whole"`, and was not tried.

## Doing less in the pool

These change no bit, and replays and `verify` share all but the owners. Shares are of profiles on 4 busy cores.

| Change | What it removes |
| --- | --- |
| Attackers who repeat a crafted vector share one slot | 128 copies and hashes of 2 MB, and a quarter of what the defense reads from memory |
| The encoder gives the digest and the norm | A second reading of every honest input, 5% |
| Slots lie in huge pages | A fault for each small page in each process of the pool, so it grows with the cores |
| Owners of neighbouring slices run a built-in defense in one call, on their own slices' scales | For first.toml the wait for owners fell from 4.4 ms a step to 0.7 |
| The pool is in the batch class, and full collections are rare | A woken process took its caller's core before the others had their batch. First.toml: 16.3 ms a step to 14.2 |
| `verify` reuses the distances for the honest-only aggregate | One pass over the honest inputs |

Seconds from start to end on those cores, in turns, with every other change to the step:

| | 0.5.0 | Now |
| --- | --- | --- |
| `simulate` of 50 steps of the headline, evaluated every 10 | 29.1 (472 ms a step) | 18.9 (267 ms) |
| `verify` of all 50 | 28.1 | 18.9 |
| `simulate` of first.toml | 6.7, 8.4, 9.5 | 8.0, 7.1, 7.2 |
| `run` of first.toml | 26.9 (65 ms a step) | 15.7 (32 ms) |

The aim was twice the speed, and it is missed. Start-up takes 2.5 to 3.7 s, of which importing PyTorch is 1.1 to 1.6. Over half of the headline's step is
the inputs themselves. Measuring distances as an input is encoded would save about 7% more. First.toml is bound by the Python of one process, where the
step, the store and the scorer share the interpreter's lock.
## Evaluation

Evaluating every k-th step is too dear for one model and too sparse for another. So the scorer measures what an
evaluation cost and waits, by commit times, until that is 2.5% of the machine. It picks only multiples of 5 and
always every tenth of the run, so that the curves of different seeds share steps. The price is that two runs of
one spec may evaluate different steps between those.

## Against `run`

One pair of 40 steps with `late = "wait"`, at a load of 115 to 157: the median step took 265 ms in `simulate` and
509 ms in `run`, with one model hash. `verify` replayed the cluster's steps in 173 ms each. None of these has been
measured on a quiet machine.
