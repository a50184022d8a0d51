# Late state, kept views and threads

**The problem.** Each trial before step 1 found one more kind of state, and left the next. A step that began to remember at step 13, a cache of biases that start
at zero, and a NumPy view that only a rare batch reads all gave finished runs with wrong numbers.

## A process without a past repeats a sample

| Option | Verdict |
| --- | --- |
| Try `send` at more made-up steps | 19 periods miss step 13, and know nothing of models. They stay all the same: without them a step with a usual period committed up to 12 steps that do not verify before its run failed |
| Verify each run at its end | It replays up to 4,000 steps |
| A second process that loads the model anew | One more load, of seconds for a language model |
| A new fork of the process that loaded it | Chosen. Its past is the probe, as is that of `verify` |

The first plan was every tenth step. But an anchor that is renewed whenever `step % 10 == 0` is renewed in the new process too, so that sample never sees it.
The steps are now those at which the fraction of step × 0.618... is below 0.1. No period lines up with these, and no gap exceeds 13.

Under `run` the first honest worker of a machine to reach the step is the sample, since no worker knows who else is honest, and the first has most time to spare.

## Nothing else holds a parameter's memory

| Option | Verdict |
| --- | --- |
| Watch each operation for a stale view | 0.7.0. NumPy has no hook, and each pass paid for it |
| Count a storage's references | The count includes garbage and saved graphs, so it refuses sound models. It misses the array behind `from_numpy` |
| Move the parameters, make the trial passes, and walk all that the model and the loss can reach | Chosen. It depends on no count and no collection |

The walk does not enter the globals of Python's library, NumPy, PyTorch or Turncoat. It cannot see what only native code holds.

The trial of other weights moves every parameter. Tests that plant a fault for after step 1 exclude that trial by name (tests/trained.py), so they strike in the same calls as before.

## Threads

A model that called `torch.set_num_threads(2)` in `forward` ran the first half of one pass on one thread, and later passes on two. Where a matrix library splits its sums
by threads, that looked like state. The call now sets one thread, whatever it is given. Stored runs lack `has_one_thread` in their description, and keep their bits.

## Open copies that rot

Hashing all frozen files after each call would cost a language model a third of a second for each gradient. So a process hashes only files that it has opened: after each call
if they are few and small, and else once a minute for all of its forks.
