# Which wrong answers remain, and why?

## No fix is possible

| What | Why |
| --- | --- |
| A nondeterministic model is wrong alike in two processes | For any number of repeats there is a model that is wrong in just those. [More repeats](repeaters.md) only lower the chance |
| A paused attacker is left out, so the defense meets a weaker attack | Nobody can tell it from a dead one, and waiting for one worker gives up Live. The steps are counted and marked, and `late = "wait"` makes the other choice |
| A token file's unknown header of ordinary ids | The file is byte for byte one without a header |
| A job differs from a local run that its author could not make, or did not send | There is nothing to compare it with |
| A run of an earlier release goes on with its flaws | Mending them would change its bits, and it would no longer verify. Its summary names each flaw that bears on it |
| A diverged run is called `stopped` in its summary and its status alike | An interrupt just before that step leaves the same folder |
| Most keepers start on old disks | [They are byte for byte those of a cluster that stopped earlier](bugs/old-majority-takes-steps-back.md) |
| The time of a step in which all keepers' computers boot and have their dates set | [No clock has run on](bugs/restart-loses-steady-clock.md) |

## Open

| What | Tried | What a fix would take |
| --- | --- | --- |
| State that a plug-in keeps for a few steps | [Larger samples](#larger-samples) | A fork in every step, and for one worker's state a fork for every input |
| A large frozen file that rots while it is open | [Hashing after each call, or only once pages have left the cache](#files-that-rot) | Locking its pages in memory, for which users get 8 MiB. Not built |
| A processor that always gets one float32 distance wrong | [An exact check](bugs/distance-wrong-twice-alike.md), which only 8-bit inputs allow, and [sums of rows](#sums-of-distances) | A second machine with the same pieces, so twice the traffic. Not built |
| A variable that a copy of the environment is asked for | [A refusal by the names that files spell](declared-inputs.md#variables), and [stand-ins](bugs/copy-of-variables-gives-default.md), which broke sound plug-ins | A refusal of every copy. That would turn away `subprocess` and many libraries |
| What the real disk and native code tell a plug-in, and signals in native file calls | [The listener](file-calls.md), and [two additions to it](#native-calls) | [A mount namespace](sandbox.md), which containers and Ubuntu 24.04 refuse |

## Larger samples

[The sample in a fresh process](models-state.md) was widened in two builds. These are median steps of `run` with an MLP plug-in of 0.8M parameters, batches of 1,024 and 4 workers, on two cores of a very busy machine:

| A new fork repeats | Seconds a step | State of steps 15 to 17 |
| --- | --- | --- |
| One input in a tenth of the steps, as now | 0.75 | Missed |
| One input in every step (`SHARE = 1`) | 0.74, 0.73 | Caught, in the expected failure's `simulate` |
| Every input | 1.10, 1.09 | Not tried |

With 50,000 parameters the second cost between nothing and a third, within that machine's noise. It looks affordable, and is the next thing to try.
It is not in, since it has met neither the other tests, nor a large model, nor a GPU, where each new process starts slowly.

## Files that rot

Hashing a cached file of 128 MiB takes 26 ms, for each call. Asking `mincore` whether its pages are still cached takes 0.15 ms, so the plan was to hash only after some had left.
That failed. Once the pages were dropped and another process had read them back, `mincore`, `cachestat` and the process's own count of block reads were just as before. All workers of a machine read the same files.

## Sums of distances

A row's sum of squared distances also follows from the norms and the sum of all inputs, so from other operands. In NumPy, with 64 inputs of 50,000 values, the two ways differed by:

| Inputs | Difference, in honest distances |
| --- | --- |
| All alike in size | 0.0000006 |
| One is 100 times as large | 0.0006 |
| One is 10,000 times as large | 12 |

So one attacker's input blinds the check, in just the steps whose distances matter. Sums within each class of sizes might not be blinded, and were not tried.

## Native calls

- **Other inodes and times of change.** The listener sees calls by path, but no `fstat`. A preloaded library that changed only the former's answers made `cp` refuse the file, "as it was replaced while being copied".
  The real disk's answers for `outputs` got no new attempt.
- **Handlers that native code sets.** Giving every handler `SA_RESTART` after each call mended five of five runs that had all failed. But a library's handler may call the one before it, which is ours, and ours then calls the library's.
  In a trial that never ended. Nor would it help within the call that sets the handler.

## Scales that drift

A linear model whose first column becomes 1,000 times as wide after step 1 reaches 65% under the median in 8 bits, and 83% in float32.

The attempt was to repeat [the trial](encoding.md#the-trial) on trained models, and to take float32 or fail the run if it objects. With Fashion-MNIST, 16 workers, AdamW and the median:

| Model | The trial objects at steps | Accuracy in 8 bits, two seeds | In float32 |
| --- | --- | --- | --- |
| `mlp` of 128 and 64, 1,500 steps | 50, 300 and 1,500, but not 0 | 81.4, 82.7 | 81.1, 81.4 |
| Linear, with a learnt gain for each pixel, 400 steps | None of 0, 20, 100 and 400 | 81.1, 82.1 | 81.2, 82.0 |

So it would fail the plainest model, which 8 bits do not harm. Its rule on a parameter's smallest values does not hold for trained ones. The rule on half of all values might, and was not tried alone.
No trial before a run can know what its attack will do to the model, and the encoding cannot change in mid-run.
