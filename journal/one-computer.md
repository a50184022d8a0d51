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
| The weighted sum in the pass for the moments, on a guess of the attackers' side of the radius | 5 to 10%, and two rounds | Repeated inputs as a term of their own, and units that do not depend on them |
| The moments of complete groups while the last inputs come in | 4 to 7% | The largest weight rounded to a power of two, so that few slices are added again |
| Owners, audits and the keepers' writes of one step within the next step's series | Up to 13% | A preview before the record, and that series out of Python, or they contend for the GIL |
| Arrays in place of objects for each worker in protocol/ | 5 to 8% | The loop has 45 to 55 ms a step, about 12 of them in series |
