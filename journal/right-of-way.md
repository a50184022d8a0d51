# Who gets the GIL while all cores wait?

From a step's last honest input to the first request for the next one, the *series*, 32 Zen 3 cores waited 86 ms. Its one long pass needs 15.
[head-start](head-start.md) had blamed the host's Python, and planned to replace the series by a few native calls.

## What a trace showed

The series has only about 12 ms of Python. But NumPy gives up the GIL in every operation on over 500 values, and so does each kernel. Beside a busy loop,
the step's thread had to win it back a hundred times, each after the switch interval and a wake-up. The loop was busy there with the owners' answers and the last step's commit.

So the loop now *stands by* while that thread is in Python, for at most 40 ms a step, and goes on during long passes and waits for frames (`system/right_of_way.py`).
That serves every defense and attack, where prepared native calls would have served one pair of them.

## Method

Variants took turns of five or six steps in one run, in random order. A figure is the median of 20 to 48 steps, and is good to about 5 ms. Each letter is another
computer of 32 virtual Zen 3 cores, so compare only within a cell. On A to C, changing the variant disturbed up to one counted step in four. Nothing was timed on Intel.

| Change | Median step, ms: without, and with |
| --- | --- |
| The right of way | B: 186, 173. The pass begins after 8 ms in place of 31 |
| ... with attackers who differ; four hosts; 32 workers and a small model | C: 224, 211; C: 217, 212; E: 32.7, 30.7 |
| Workers and the switchboard keep off two processors | A: 182, 170, with the host's Python pinned there. B: 173, 177. E: 157, 148 |
| 1.25 workers are woken for each core, and not 2 | A: 182, 179. C: 200, 196. D: 174, 170. E: 148, 142 |
| Both of those | B: 173, 160. C: 200, 193. D: 175, 162. E: 157, 142 |
| Turns of 0.3 ms for the host's threads, so that they get a core as they wake | D: 175, 168. E: 142, 142, and as means 149, 143 |

- **Five epolls** in place of one took the switchboard's time in the kernel from 135 core-ms a step to between 49 and 81. Its threads had spun on that epoll's mutex.
  The first guess was that the bell woke all threads. Ringing it for one at a time changed nothing.
- **A worker who waits for its turn is not watched.** On four cores, reading `/proc` for the attackers had taken the loop 32 ms a step. Steps of 180 ms were too short for that.
- Not timed alone: a lone host checks and measures before the seal, audits go to the head of the queue, and the held workers are asked before the next inputs.
  The first is 62a8ab37 again, without its cycle of references. A test now bounds a host's memory with the collector off.

## What lost

| Tried | Median step, ms |
| --- | --- |
| The kernels' threads spin during the series; spin and yield | C: 200 against 204; 189, but with a series no shorter |
| The switchboard's threads give way like workers | B: 173 against 176. D: 168 against 174 |
| A switch interval of 3 ms | D: 174 against 176, and the checks end 40 ms later |
| The checks' passes on all threads | D: 170 against 178 |
| Room for a second uncommitted step. It was [taken later](#room-for-a-second-step), for the p99 | E: 142 against 141 |

## Against 0.7.0

`bench/steps.py default --steps 150` on 32 Zen 3 cores, in turns, with the seeds 8842 to 8844. The other rows are one pair of runs each, of 25 or 50 steps.
Every run admitted all honest inputs, and its chain and first 12 steps verified. 764384e5 also has the entries as columns and the new pool of threads.

| | 0.7.0 | 764384e5 | Times, against a target of 1.75 |
| --- | --- | --- | --- |
| The main job, steps a second | 5.58, 5.83, 6.18 | 7.09, 7.42, 7.42 | 1.27, 1.27, 1.20 |
| ... p99 step, ms | 212, 230, 198 | 251, 239, 210 | |
| ... memory, GiB | 9.1, 9.0, 8.3 | 9.3, 9.4, 9.2 | |
| ... busy cores | 60 to 64% | 67 to 68% | |
| Attackers who differ | 5.20 | 5.50 | 1.06 |
| Three iterations with odd sizes | 4.60 | 5.58 | 1.21 |
| The median | 4.03 | 6.10 | 1.51 |

**The p99 and the memory were worse.** The same seeds were run again, with a log of each new block and each collection of garbage over 4 ms.
The two columns are two computers, and others took processor time from 0.7.0's third run and from the first two of 38240bf7. These runs were not verified.

| | 0.7.0 | 38240bf7 |
| --- | --- | --- |
| Median gap between commits, ms | 183, 174, 203 | 192, 151, 136 |
| ... p10 | 154, 150, 167 | 131, 107, 93 |
| ... p99 | 231, 246, 263 | 332, 252, 246 |
| ... p99 of the mean of two gaps in a row | 212, 235, 249 | 275, 220, 201 |
| Of the 7 longest gaps, those right after one of at most 60 ms | 0, 0, 0 | 2, 4, 4 |
| Input blocks made after step 2 | 11, 384, 385 | about 380, 43, 19 |
| Shared memory, GiB | 3.25, 3.95, 3.97 | 4.69, 4.07, 4.02 |

- **The longest gaps follow two commits that come together.** In the quiet run the four longest were 277, 248, 246 and 237 ms, after gaps of 54, 41, 60 and 33.
  The likely cause, not traced: the first of the two commits was late, so the host had no room for an early request, and the next step began from nothing.
  If so, room for a second uncommitted step would shorten these gaps. It was judged above by its median alone.
- **New blocks, checkpoints and the collector are not the cause.** None of those four steps made a block, had a long collection or was a 50th.
  Under 0.7.0, 384 new blocks at once did fall in one gap of 442 ms.
- **The memory is one more block for each honest worker,** 0.75 GiB. In a run of four steps, 1,281 blocks were prepared and 385 more were made at once.
  0.7.0 took its fourth in two runs of three, and the slowest run here seems to have taken a fifth. Preparing four would save no memory.

## Room for a second step

Six variants of 1166b651 each ran 200 steps of the main job in three turns, in random order, on 32 Zen 3 cores. All admitted every honest input. They were not verified,
and other tenants took processor time in the first two turns. A host is *behind* if it has no room for an early request when the series begins.

| Variant | Steps a second | p99 step, ms | Memory, GiB |
| --- | --- | --- | --- |
| Room for one uncommitted step | 6.31, 6.46, 6.57 | 281, 264, 272 | 9.8, 9.7, 9.7 |
| **Room for two** (chosen) | 7.19, 6.19, 6.82 | 222, 262, 228 | 10.1, 10.3, 10.2 |
| Ask early only if all steps before are committed | 6.30, 6.06, 6.65 | 269, 293, 268 | 9.3, 9.5, 9.4 |
| The checks take all threads while the host is behind | 6.53, 6.40, 6.64 | 261, 273, 267 | 9.6, 9.6, 9.6 |
| The loop does not stand by while the host is behind | 6.41, 6.44, 6.76 | 316, 277, 288 | 9.6, 9.8, 9.6 |
| The last two together | 6.49, 6.48, 6.45 | 289, 283, 278 | 9.7, 9.5, 9.7 |

Only the room shortens the p99, by a sixth in two turns, and it costs 0.5 GiB. So one of the two figures that were worse gains at the cost of the other. A host whose step
takes 400 to 1,200 MB now has room for two. Smaller ones were not timed so, and keep what they had.

The wrong guess was that a quicker loop would even the commits out. It cut the median to about 141 ms, but an eighth of the commits then came within 60 ms of the one before,
and the mean stayed. The checks still take about as long as a step, so in the second turn they used up the second step's room too.

**In turns with 0.7.0 the p99 is still longer**, by about a tenth: see [the figures](../docs/figures.md#against-070). With `--machines 4` it was half as long again, [for another reason](four-hosts-tail.md).

## What stands in the way

Busy cores on E, from `perf`, in a step of 143 ms with 3,100 core-ms:

| ms since the pass began | 0 to 20 | 20 to 45 | 45 to 60 | 60 to 115 | 115 to 143 |
| --- | --- | --- | --- | --- | --- |
| What runs | The pass | Short passes, and the first requests | The first inputs | Inputs | The last inputs, owners, and the Python before the pass |
| Busy cores | 19 | 8 | 20 | 30 | 19 |

- **The work alone is 97 ms on 32 cores,** and the target was a step of 100. The kernels are 2,170 core-ms of it. So the target needs less work, or hardly an idle core.
- **The series still takes 46 ms:** 6 before the pass, 15 in it, 15 in a dozen short passes and the Python between them, and 10 until the first request. Fused native calls could save about 10.
- **A step's checks take about as long as a step.** They may begin only once the step before has its record, and each of their five hops waits for the loop.
  In a fifth to two fifths of the steps the commit then comes too late for an early request.
- Not built: hashing the inputs after their use, which could fill the series with 320 core-ms, and one signature for a slice and an input, which would save about 70.

## Neighbours' means

`nnm` before a weighted mean made up to 512 inputs of float32, and each owner made its slice of them again. `defenses/unmade_means.py` gets their distances from those
between the inputs, and adds the inputs once. On C a step with `centered_clip` took about 500 ms in place of 900, in two runs of ten steps. The pairs are now half of it.
Where the subsets' spreads differ by over 2^24, a difference could lose its digits, and the means are made as before. Before a median or a trimmed mean nothing has changed.
