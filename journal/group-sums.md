# Sums that are rounded once for each group

Workers are cut into groups by id. A group's weighted sum is exact and checked by fingerprints, and is then rounded once, at random. The rounded integers add up
alike on any machines. The first section is about the code as first built, which [four-rounds](four-rounds.md) then changed. The others are the design that came before it, from NumPy models and a prototype in C.

## What was built

| The design had | Built | Why |
| --- | --- | --- |
| One unit for the vector, from the last result's length | One for each slice, from that slice's | An owner then needs nothing from other slices, and quiet layers need no cap |
| A cap from the median scale | A quarter of the largest weight | A maximum can be merged from one number for each machine and slice. The table of all scales no longer travels, and no Python touches it: at 2,048 workers it has 4M entries |
| Summing again with a finer unit | Combining again exactly, if the result is under 0.4 of the last | One comparison, and no account of errors |
| A unit for each group's weights, and a second pass where 15 bits are too few | 20 bits of the slice's largest, always | The pass waits for memory, so the second product is nearly free |
| A random dither for each group | Evenly spread ones | Random phases of one sawtooth add up to an error with few degrees of freedom. With four slices it came out 1.22 times its expectation, and passed 0.1% |
| Rounding twice, to check it | What rounding left over is added up too, and the fingerprint is taken of both | Cheaper. The rest is taken against a second copy of the random numbers: with one, a wrong number passed |
| Keys as long as a slice | 1,024 columns, and a factor for each span, modulo 2⁶¹ − 1 | They stay in the first-level cache at any width |
| Moments about the last mean, in 8 + 10 bits | About zero, in 17 + 16 | Not yet done: one computer gains nothing by it |

Letting each group choose its own power of two would need no round for the units. It was dropped on paper: behind dead units, momentum decays over 100 binary orders,
and no integer holds such groups' total exactly. So one small round remains before each sum.

Steps 2 to 60 of main.toml, against `"exact"`. No step was combined again.

| | Error: median, worst | Shortest result, of the last | Bits of 32 workers' sum | ... of their moments |
| --- | --- | --- | --- | --- |
| As it is | 0.013%, 0.016% | 0.997 | 12.6 | 18.6 + 16.2 |
| Without momentum | 0.022%, 0.023% | 0.97 | 11.8 | 17.1 + 15.2 |
| IPM with a factor of 3 | 0.021%, 0.021% | 0.996 | 10.0 | 15.7 + 16.9 |

From the rule in float64, on noise: the plain mean, and centered clipping.

| Workers | A quarter cancel the mean | Single values of 10⁴ | Two opposite inputs of 10³ | ... of 10⁵ |
| --- | --- | --- | --- | --- |
| 4 | 0.002%, 0 | 0.005%, 0.002% | 0.004%, 0 | **0.6%**, 0 |
| 512 | 0.014%, 0.014% | 0.017%, 0.017% | 0.008%, 0 | **0.8%**, 0.002% |
| 8,192 | **0.104%**, 0.089% | **0.114%**, 0.017% | 0.04%, 0 | **4%**, 0.001% |

Core-ms for each input of 2M parameters, on eight Zen 5 cores of a busy computer, which read about 80 GB/s. Repeats differ by a fifth.

| | AVX-512 | AVX2 | AVX-512, slices of 1,024 |
| --- | --- | --- | --- |
| Intake: as before; with fingerprints and two distances | 0.51; 0.76 | 1.08; 1.50 | 0.43; 0.83 |
| Moments, checked | 0.29 | 0.44 | 0.41 |
| Weighted sum, checked | 0.24 to 0.29 | 0.38 | 0.33 |
| Distances from a new point, twice | 0.20 | 0.29 | 0.29 |

Tiles of 1,024, 2,048 and 4,096 columns could not be told apart. In a run with one host, its threads went from 1,120 to 570 processor ms a step.

## The design, in short

1. A unit tied to the median scale does **not** stay within 0.1%. One tied to the result's length does, on every shape tried, for 10 to 13 bits a value.
2. The group's size has no bearing on the error. Take 8, or 32 where machines have that many.
3. Give each group its own unit for the weights.
4. An attack's moments must be taken about the last mean. Then 8 + 10 bits do.
5. Fingerprints must be exact integers, not modulo 2³². Five keys miss an error with a chance of 2⁻³², for about 0.3 ms more for each input.

## The sums' unit

Each group adds a variance of u²/6 to a value, so G groups and d values give an error of u·√(Gd/6), whatever the values are. The table has the distance from the exact sum, and the
bits of a machine's packed partial sum. There are 384 inputs on 16 machines, in groups of g = 8, and slices of 3,904, unless it says otherwise. Exact sums take 24.4 bits.

| Inputs | u = √g/8 median scales | u = √g/512 of the slice's root mean square | u = ‖result‖/(512·√(Gd)) |
| --- | --- | --- | --- |
| An MLP's, with momentum | 0.016%, 12.5 | 0.008%, 13.5 | 0.06%, 10.5 |
| ... without | 0.07%, 11.0 | 0.04%, 11.9 | 0.08%, 10.9 |
| Noise alone | **0.15%**, 11.8 | 0.08%, 12.7 | 0.08%, 12.7 |
| ... of 4; 4,096 workers | **0.18; 0.13%** | 0.08% | 0.08%, 12.0; 14.1 |
| One column in 200 is 100 times the rest | **1.2%**, 7.5 | 0.08%, 11.4 | 0.08%, 11.4 |
| ... 20,000 times | **0.2%**, 5.5 | 0.014%, 9.2 | 0.012%, 9.3 |
| One value in 100,000 is 300 times the rest | **4.7%**, 5.9 | 0.08%, 11.8 | 0.08%, 11.7 |
| Columns over eight decades | **0.3%**, 10.6 | 0.05%, 13.4 | 0.05%, 13.4 |
| Workers over eight decades | 0, 22.2 | 0.08%, 12.0 | 0, 20.2 |
| 1% of the values are not 0 | **0.26%**, 9.8 | 0.02%, 13.3 | 0.02%, 13.3 |
| A quarter cancel the mean | **9.5%**, 13.5 | **6.7%**, 14.0 | 0.08%, 20.3 |

- **The last column** is capped at √g/2 median scales, so that one huge input cannot round the others away, and quiet slices stay fine.
  The smaller half of the coordinates got 1.000 of their gradient in every row, where the first grid [gave 0.83](bugs/grid-error.md).
- **The result's length is not known beforehand.** Take the last step's, with some margin. When the sum is there, compare u·√(Gd/6) with 0.1% of its length, and repeat with a finer unit
  if it is more. All hosts see the same numbers, so that changes no bit between them. Without a last step, begin with the middle column, which needs only the norms of the intake.
  How often a step would repeat was not measured.
- **Iterations do not add up.** Centered clipping was 0.08% off after 1, 3 and 10, with the automatic radius. With a far smaller radius up to √L times that is to be expected, so budget for it.
- **Groups of 32** have the same error, and save 0.6 to 0.8 bits if a machine has one whole. The dither must differ between groups, since attackers send equal vectors.

## The weights

Today's weights have 15 bits of the slice's largest, which is [too few for some attacks](short-sums.md#exact-sums-are-the-default). A group is rounded anyway, so it can have its own unit for them.

| The plain mean, with | 15 bits of the slice's largest | ... of the group's | 21 bits of the group's |
| --- | --- | --- | --- |
| One input of single huge values | 0.15% | 0.017% | 0.001% |
| Two opposite huge inputs | 0.18% | 0.015% | 0.001% |
| A quarter who cancel it | 0.14% | 0.036% | 0.001% |
| Single huge values among 4 workers and 1M parameters, also under clipping | as the next | **0.12%** | 0.004% |

Eight terms of 21 bits fit in 32. They need a second pass over the group, but no round. The norms tell beforehand which group needs it.

## An attack's moments

The error of the deviation, and the bits of the two sums. Units are times √g. The spread is the slice's root mean square about the last mean, which the intake's distances give.

| Inputs | The 8 bits' own | About 0: half a scale, and a squared one | About the last mean: spread/32, and spread²/32 |
| --- | --- | --- | --- |
| An MLP's, with momentum | 0.08% | 0.02%, 10.5 + 14.4 | 0.04%, 8.1 + 9.8 |
| ... without | 0.08% | 0.004%, 9.1 + 13.9 | 0.03%, 8.2 + 9.9 |
| ... with batches of 512 | 1.5% | **5.4%**, 9.6 + 13.3 | 0.2%, 7.8 + 7.7 |
| The mean is 30 deviations | 6% | **27%** | 0.1%, 10.3 + 10.4 |
| ... and there is no last mean | 6% | **27%** | **46%** |
| One column in 200 is 100 times the rest | 3.2% | 0.3%, 5.6 + 7.7 | 0.2%, 7.4 + 8.2 |
| Noise of 4 workers | 0.85% | 0.4% | 0.9% |

- The last column's units are capped at one scale and 16 squared ones. ALIE's vector then moves by under a quarter of its own rounding, except in the two rows that fail or have 4 workers.
- A group gets Σ(x − p)² from its exact Σx and Σx², before it rounds. The model had exact weights: those of the squares have 14 bits in a group of 8, which was not tried.
- Where the deviation comes out under a quarter of the spread, as in a first step, repeat about the mean just found. That makes the fifth row the fourth.
- Where values lie far below one step, the root of a rounded variance is biased: the smaller half's deviations were 0.44 to 0.86 of the true ones. Such tasks [get float32](encoding.md) by default.

## The fingerprints

The first prototype compares r·Σwx with Σw(r·x) modulo 2³², with one odd key of 16 bits for each value. Its chance of a miss was put at 2⁻¹⁵. That is wrong: two flipped top bits in
a sum add 2³¹ times an even number, and are **always** missed. No number of keys mends a modulus of 2³².

Over the integers, a key with b uniform bits misses any fixed error with a chance of at most 2⁻ᵇ, and independent keys multiply.

| What | Check | Miss |
| --- | --- | --- |
| Sums | Two keys of 16 bits, against the total of the groups' exact sums in 64 bits | 2⁻³² |
| Squares | Three keys of 11 bits. With more, a 32-bit lane overflows within 64 vectors | 2⁻³³ |
| Norms, and products with the point | Computed twice, at intake and in the pass. The prototype's check of them has the rule's own weights, which are not random | Only the same error twice |

Core-ms for each input of 2M parameters on five Zen 5 cores of a busy computer: the median of five runs, which differ by up to 0.1.

| | AVX-512: narrow | wide | ... groups of 32 | ... of 8 | AVX2: narrow | wide | ... groups of 32 | ... of 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Intake, which takes 0.43 and 0.83 with no fingerprint | 0.40 | 0.60 | 0.60 | 0.60 | 0.91 | 1.06 | 1.06 | 1.06 |
| Moments and distances | 0.15 | 0.26 | 0.28 | 0.35 | 0.17 | 0.28 | 0.33 | 0.44 |
| Weighted sum | 0.15 | 0.16 | 0.16 | 0.19 | 0.17 | 0.18 | 0.20 | 0.22 |
| In all | 0.70 | 1.02 | 1.04 | 1.14 | 1.25 | 1.52 | 1.59 | 1.72 |

- It caught the two top bits in 512 of 512 slices, and 2,000 of 2,000 swaps of two values. Without squares, as when no attack needs them, the intake takes 0.48 and 0.96.
- Keys must be as long as a slice, or each stretch that reuses them needs its own fingerprint. Draw them anew in each step.
- The rounding comes after the check, and errors of two groups that cancel in their total pass it. To cover both, round twice and check each group alone. Rounding twice would cost about the
  difference between the columns again. Checking each group was not timed.

## The three precisions

| `precision` | Rounds | Distance from the rule in float64 |
| --- | --- | --- |
| `"exact"` | Each input's weight in a slice to 20 bits of the largest, and each group's sum so that the total fits 32 bits | Usually under 0.001% |
| `"short"` | Also the result, at random, to 16 bits for each slice | 0.02% |
| `"grid"` | Each group's sum and the result more coarsely, at random, which leaves a third of the bytes between machines | Usually 0.03 to 0.04%, with no bias |

A group is up to 8 workers with consecutive ids: one for every 64 in the run. With under 128 workers a defense adds on `"grid"` as on `"exact"`.
The grid follows the last aggregate's length. A step whose result is too short for its rounding is combined again: exactly, and if need be with more
digits of the weights. So the distance stays under 0.1%, also where huge inputs cancel.
