# The median's and Krum's kernels, against the processor's limits

On `stripes` these kernels run over all 512 slices, the median twice: on the host and on the owner. Stored runs fix their bits.

## The limits

One Zen 5 core did 13 integer minima of 512 bits in a nanosecond, 6.6 byte dot products of 512 bits, and 5 to 7 products of 16-bit
values of 256 bits. A slice is 512 × 3,904 values.

| Kernel | Work | Limit, ms |
| --- | --- | --- |
| Sorting each column | 39 minima and maxima for every 16 values, and 5 operations to decode them | 0.42 |
| The median by the sieve below | 28 operations for every 16 values | 0.27 |
| Pairs, AVX-512 with VNNI | 8 million dot products | 1.2 |
| Pairs, AVX2 | 32 million products | 4.7 to 6.3 |

## What each change gained

Milliseconds for a slice of real momenta read from memory, best of 7, with every result's hash unchanged. First on a machine whose other
cores were busy, as they are in a step:

| Change | AVX-512 | AVX2 |
| --- | --- | --- |
| Median, 0.3.3 | 2.7 | 3.4 |
| Tiles: 512 bytes of each row are copied before any is sorted (seen alone in the trimmed mean: 2.4 to 1.4) | 1.4 | 1.6 to 2.4 |
| The sieve | 0.9 to 1.0 | 1.1 to 2.2 |
| Decoding each 64 rows straight from the tile, and fetching the next tile meanwhile | 0.7 to 1.1 | 1.8 |
| Pairs, 0.3.3 | 2.8 to 2.9 | 10.6 to 11.5 |
| All panels take one pass while it is cached, sums are added row by row, and packing is vectorised | 2.0 to 2.3 | 8.2 to 8.9 |

Then on an idle machine, three turns of each:

| | 0.3.3, AVX-512 | Now | 0.3.3, AVX2 | Now |
| --- | --- | --- | --- | --- |
| Median | 1.02 to 1.82 | 0.60 to 0.68 | 1.72 to 1.84 | 1.14 to 1.28 |
| Trimmed mean | 1.14 to 1.93 | 1.03 to 1.11 | 1.93 to 2.06 | 1.71 to 1.88 |
| Pairs | 2.01 to 3.02 | 1.75 to 1.83 | 8.38 to 9.51 | 6.66 to 7.06 |

So the tiles pay mostly when memory is contended. The wrong guess was that sorting set the pace: under load, fetching one cache line from each
of 512 rows took half as long again as sorting them.

**The sieve.** The median of all rows nearly always lies in the middle half of any 64 of them, if those are dealt evenly. So each 64 are sorted
only as far as that half, and only the halves are merged. The result itself shows whether a half missed it, and then the strip is sorted
whole. On real momenta that fallback did not show in a profile.

Krum's aggregate now reads the winner's row alone, on the host and on each owner.

## The whole step

The headline with each rule on one machine of 8 cores, `late = "wait"`, in turns with 0.3.3, as the median of 10 steps in ms. This includes
the new data plane as far as it was built.

| | 0.3.3 | Now |
| --- | --- | --- |
| `median` | 491, 526, 520 | 410, 381, 448 |
| `krum` | 869, 795, 734 | 699, 638, 634 |

That is 1.2 to 1.3 times, where the aim was 2. In a profile these kernels are 15% of a step's processor time, so even free ones would not reach it.

## Counting instead of sorting

Selection by counting had lost on paper: pieces have a scale for each row, so short keys are not exact, and ties seemed dear. They are cheap if
only the two bins that hold the edges are sorted, and if zeros and equal inputs are listed once, with a weight. `order_bins.h` does that for
96 or more 8-bit pieces. The bits are the sort's: the sum is either exact in doubles, or its error bound is shown to round alike, or the strip is sorted.

Processor ms for 512 slices of real momenta from an uneven split, as the range of four or five runs on a busy machine (AVX2: two):

| 128 of the 512 inputs | Median, 0.5.0 | Now | Trimmed mean, 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| Honest too | 276 to 510 | 239 to 298 | 470 to 931 | 380 to 464 |
| ALIE | 253 to 484 | 184 to 241 | 494 to 811 | 315 to 376 |
| ALIE, AVX2 | 669 to 758 | 296 to 325 | 919 to 1,079 | 481 to 507 |
| ALIE with a jitter of 0.05 (one run) | 497 | 285 | 809 | 498 |
| 100 times as large | 286 to 400 | 240 to 308 | 492 to 692 | 465 to 523 |
| ALIE, each rounded on its own (now: one run) | 288 to 396 | 431 | 491 to 686 | 592 |

The guess was a fivefold gain. The counting is indeed a fifth of the time, but listing the edges' values is scalar, at about ten cycles each, and
the rest is spread over five passes. The last row is the worst case, since a bin then holds dozens of attackers. It took 520 and 900 ms until a
slice that lists over a twelfth of its values was handed to the sort, and it is still slower than 0.5.0.

Pairs take 815 to 875 ms against a floor of 585. Turning the panels in registers gained less than the noise. A host measures them twice, as its check.

The main job with each rule, as each release's `run` does it by default, on 4 busy cores with `late = "wait"`. One run each, as the median of
five steps in ms. It includes every other change to the step, and the last column was not timed in turns with the one before:

| | ALIE, 0.5.0 | Now | With `jitter = 0.1`, 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| `median` | 1,109 | 471 | 1,078 | 684 |
| `trimmed_mean` | 1,248 | 591 | 1,386 | 802 |
| `krum` | 1,291 | 840 | 1,527 | 1,012 |

## Checking the pairs

A host measured all pairs a second time, with the rows in another order. Now it checks the exact dot products by four sets of random keys (`pairs_checks.h`), and goes from
those to the distances twice. That also finds an error that follows certain values wherever they lie, which the second pass missed. The check adds 5 to 15% on AVX2 and a third
with VNNI (Zen 5). On 32 Zen 3 cores the pairs went from 7,080 to 3,651 core-ms a step, and Krum's step from 539 to 362 ms, in one run each on a disturbed computer.

A check in doubles, with a tolerance, was dropped on paper: one huge input would hide errors among all the others.

## Not built

- Byte products on AVX2. With signs handled they take four operations for 32 products, as the 16-bit ones do.
