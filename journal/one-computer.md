# What lies in series on one computer, and what shortens it?

With [group sums](group-sums.md), [one host](one-host.md) and [the switchboard](switchboard.md), the main job's cores were still idle for a third of the step.
Samples of all cores, folded over the step, showed where. While the inputs are computed they are 85 to 95% busy. From the last input to the first request of the next
step they are about 40% busy, and that is 55 of 141 ms on 20 Zen 5 cores. Only 19 of those are the two long passes. The rest is Python on cold caches, and 19 short passes.

## Method

As in [step-order](step-order.md#the-method-mattered-more-than-any-idea), options were drawn at random for every step or two of one run, and fitted by least squares. Runs had 300 to 400 steps on 16 or 20
cores, while the computer's other cores were busy. Errors are about 1 ms with one host, and 1.5 with four. Steps took 134 to 162 and 163 to 181 ms.

| Option | One host, ms | Four hosts | Kept |
| --- | --- | --- | --- |
| **Combine and build on a guess, before the seal.** A quarter of the model on 8 cores, medians of alternate stretches | −4 of 192 | −10 of 173 | Yes |
| **Ask the held workers only once that guess is in its long pass** | −3.8 | −3.4 | Yes |
| **Two workers awake for each core**, in place of all | −2.0 | −2.2 | Yes |
| ... 1.25 | −3.0 | +2.9 | |
| ... 3 or 5, in place of two | +0.4, +1.2 | +1.5, +2.8 | |
| **At most 6 threads for a short pass**, or 10 | −4.3, −3.1 | | Yes, as the root of twice the runs |
| Threads wake each other, by threes or sixes | +1.0, −0.4 | | |
| One broadcast wakes all threads | +1.5 | +2.0 | |
| Threads spin for 0.3 ms before they sleep | +2.8 | +2.6 | |
| Threads yield between runs, so that the held can sign | −0.9 | −1.7 | |
| A switch interval of 0.3 ms for the GIL | +2.2 | +2.6 | |
| Owners are asked after the build; with their next input | −0.5; −0.9 | +1.7; +3.1 | |

Not timed alone: the lab's measurements and the hosts' second computations now run after the build, beside the next inputs. A lone host reads pieces where they lie.

## On 32 idle cores

Steps a second, three turns for each pair, on Zen 3 unless the first pair's was Zen 4. Different pairs had different computers. [The figures](earlier-figures.md#060-against-050) have the result against 0.5.0.

| Change | One host: before | After | Four hosts: before | After |
| --- | --- | --- | --- | --- |
| Group sums and fingerprints (6444535) | 2.35, 3.33, 3.15 | 3.46, 3.51, 3.68 | 3.21, 3.82, 3.71 | 4.45, 4.28, 4.42 |
| Then the switchboard, hashing while encoding, the commit and the guess (fce473b), not in turns with the row above | | 5.16, 5.05, 5.18 | | 4.91, 5.20, 4.95 |
| Two awake for each core, and the held asked later (6fbd888) | 5.00, 6.01, 5.50 | 4.87, 5.94, 5.65 | 4.63, 4.96, 4.95 | 5.05, 5.26, 5.15 |

So the last pair gained nothing with one host there, whatever the trials above say. The floor's stages on Zen 3 were, in ms: inputs 48, intake 22, the attack 13, the defense 11, signatures 7, audits 6, wake-ups 6 and states 2.

**The send phase has not become shorter.** It takes 105 ms against 0.5.0's 100, and about 125 with the median. It now holds the fingerprints and the owners, but cores are idle in it too, and why is not known.
On 32 Zen 5 cores of the development machine, 0.5.0 made 5.7 to 6.1 steps a second, one host 7.4 to 8.6, and four hosts 8.6 to 8.9. Their send phases took 52, 68 and 59 ms. So one host is not better everywhere. Look there first.

## After the four rounds

Steps a second on 32 Zen 3 cores, in turns. Neither change gained anything on one computer.

| Change | Before | After |
| --- | --- | --- |
| [Four rounds](four-rounds.md), with both sums in one pass, and [early seals](trailing-commits.md) (6a916d7). I had estimated 5 to 10% | 5.44, 5.69, 5.88 | 5.56, 5.84, 5.53 |
| ... with four hosts | 5.23, 5.33, 5.15 | 5.24, 5.44, 5.01 |
| Owners and checks wait for the next step's pass (22113d0, taken out). Only the last pair had its cores to itself | 4.53, 3.34, 5.43, 6.27 | 3.70, 4.07, 5.47, 5.90 |

In that last pair the send phase took 94 and 95 ms, and the floor's stages that lie in it add up to over 80. So it has little to give. The other 65 ms have about 26 of kernels.
A trace on 12 busy Zen 5 cores splits them so: 12 ms before the pass, 19 in it, 9 to the crafted vector, 25 in which the combine and the seal take turns at the GIL, and 5 to the first request.
Outside the pass no call takes over 3 ms of processor time.

**That series is bound by the GIL, and not by waking threads.** On 23 Zen 5 cores it took 70 ms of a 136 ms step, and 68 to 70 with 4, 8 or all kernel threads kept awake throughout.
In a quieter run's 58 ms the job's threads used 32 of processor time, their share of the kernels included, and the loop 17: 6 of those for the last step's report and commit, and 7 for the seal.

## The commit in the series

A step's commit ends 25 ms into the next one's series, and in about one step of seven the candidate waited for it. 600 steps of 177 ms on 14 Zen 5 cores, drawn as above, with an error of 1.3 ms:

| Option | ms | Kept |
| --- | --- | --- |
| A lone host runs one step ahead of its commits | −1.2 | Yes, for slow syncs. It takes half a GiB more |
| No check of the moments before the held are asked, as a bound on what deferring it could gain | −1.1 | |
| Running ahead, with owners and checks waiting for the next step's pass | +5.8 | |

With [the input's kernels](worker-input.md#the-first-cache), 32 Zen 3 cores went from 3.50, 4.22, 4.51 and 4.76 steps a second to 4.47, 4.62, 4.81 and 5.39, in turns. Other tenants took
much of those cores, and less from run to run, so that proves no gain for the whole step.

The processor time is spread out by now. On those 14 cores 23% is idle, 15% the encoder with its hash, 11% the intake, 10% the two passes, 11% Python in all processes, 9% the kernel, 8% the sums and 4% signatures.

## Wrong guesses

- **The guess would hide the extension.** At first it hid almost nothing. Its first 5 ms of Python took turns at the GIL with the loop, which was asking and hearing the held, and so took 20.
- **Any loop would hide the intake's streaming stores.** In the fingerprints' loop they gained nothing, nor did fetching the point earlier. In the hash's they gain 0.12 ms an input.

The intake's core-ms for each input before that, with AVX-512 and AVX2:

| Copy, norm and hash | ... and the sums' keys | ... and the squares' | ... and the distance | ... by a second kernel too |
| --- | --- | --- | --- | --- |
| 0.42, 0.88 | 0.43, 0.89 | 0.49, 1.01 | 0.58, 1.07 | 0.66, 1.19 |

## What is left to try

All are estimates.

| Change | Gain | What it takes |
| --- | --- | --- |
| The moments of complete groups while the last inputs come in | 4 to 7% | The largest weight rounded to a power of two, so that few slices are added again |
| Arrays in place of objects for each worker in protocol/ | 5 to 8% | The loop has 45 to 55 ms a step, about 12 of them in series |
