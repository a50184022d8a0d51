# How soon can the next inputs begin?

On 32 Zen 3 cores a step of the main job took about 175 ms, and the cores were idle for a third of it. From the last honest input to the first request for
the next one, the *series*, took 97 ms, of which the one long pass needs 15.

## One module

The step's order lay in six objects. Now `take_step` in `host/aggregation/step.py` has it, `Runner` starts it, and both exchanges lie behind `Exchange`.
That commit (9a6f26ab) gave the same transcripts as its parent for 934 seeds of the simulator, and took 33 lines out. Splitting `RealPorts` put 160 in.
`Foresight`, `Lull`, early seals and running ahead of the commits are still mechanisms of their own.

## Asking on the guessed seal

A basis holds no signature, so a host knows the next one as soon as it has the guessed state, the crafted vectors' hashes and the preview's entries.
It then asks one worker for each core, then the held workers, and then the others. The answers are kept back, and the protocol takes over only the
requests that it would have made itself. Plug-ins in workers, attacks that learn and scripted faults turn this off.

- **The deadline must know of the head start**, or the first two thirds seem quicker than they were. It counts only until half of the early answers are in.
  Otherwise a held worker who answers late would lengthen the next step's patience, and so its own next delay.
- The simulator has three planted bugs for it. `tests/host/test_early.py` kills the host, and kills and pauses the workers, while answers are kept back.
- The simulator's new timings showed two older bugs. A retry doubled a limit that was not the one in force, and a guess could outlive its step.

## Method

Variants took turns of five steps within one run, in random order, and a turn's first step was left out. Each figure is the median of 12 to 36 steps, and
is good to about 5 ms in 175. Each column is another computer of 32 virtual Zen 3 cores. The second had other tenants, and faster kernels. Nothing was timed on Intel.

| Median step, ms | First computer | Second |
| --- | --- | --- |
| The main job; asking early | 181; 179 | 191; 179 |
| ... with four hosts | 195; 180 | 218; 206 |
| ... with 2,048 workers | 574; 546 | 575; 622 |
| The median; asking early | 252; 244 | |
| ... and its kernel on native threads, not in turns | | 198 |

Python's threads had taken 65 ms over the median's 256 runs, since each run hands the GIL over twice. Native threads take 22.

## What failed, and wrong guesses

**Asking early would gain a tenth.** It gained a hundredth at first. The series fell from 97 to 75 ms, and the inputs' phase grew as much. Among busy
workers the host's Python runs at under half its speed, so the seal, the owners' requests and the checks, which came one after the other, reached into
the next series. There they took the GIL, and the pass began after 20 ms and not after 5.
So a lone host was made to check and measure while its seal was still to come, with the loop delivering its reports (62a8ab37). **That lost, and is taken out again.**
On 12 shared cores it changed nothing. On 32 Zen 3 cores the main job took 18 to 21 GiB in place of 8, and in two of three runs its p99 was over 2 s. By reading, a callback of the seal's future
referred to that future, so each step's inputs stayed until a garbage collection. All tests passed with it: none bounds a run's memory.

| Tried | Main job, ms | |
| --- | --- | --- |
| Wake each worker on the core with the fewest | 177 against 179 | Fewer idle cores in the inputs' phase, but not beyond the noise |
| Count a woken worker for 30 ms and not 6, so that fewer are awake | 172 against 179, and 177 against 179 | |
| Pin one worker at a time to each core | 162 against 179, and 175 against 179 | It had the only steps of over a second |
| Pin the kernels' threads | 167 against 163, and 185 against 171 | |
| 8 to 31 of them spin during the series | 167 to 174 against 163 | As in [one-computer](one-computer.md) |
| Audits wait for the last inputs, to fill the series | 183 and 184 against 179 | |
| The loop takes no message while the series is in Python | 167 against 179, 166 against 172, and 182 against 184 | It blocks the loop, so it was not kept |

Not built: one signature for a worker's slice and its next input. It would save about 70 of 3,500 core-ms, and needs a new format of the record.

## With the kernels' changes, against 0.7.0

`bench/steps.py default --steps 200 --seed 5531` on 32 Zen 3 cores, in turns. Every run admitted all honest inputs, and its chain and first 12 steps verified.
A star marks a run in which the cores together waited over 80 s for their host, where the others waited under 2 s.

| | 0.7.0 | 1d7ac35d |
| --- | --- | --- |
| Steps a second | 4.99\*, 4.43\*, 5.76 | 4.95\*, 6.31, 6.37 |
| p99 step, ms | 306\*, 302\*, 218 | 358\*, 215, 223 |
| Memory, GiB | 9.2, 9.2, 8.5 | 9.2, 9.2, 9.1 |

By the undisturbed runs that is 1.1 times, against a target of 1.75. The cores are still only 60% busy.
