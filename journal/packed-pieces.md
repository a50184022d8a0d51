# Packed pieces

The median, Krum and many plug-ins need every piece at the host of its stripe. On 16 machines that was 60 MB from each in a step, and the links took
most of the step's time. Krum's pair distances also passed through all hosts, one after another.

## Counted

examples/main.toml with Krum, a Dirichlet split and seed 5, among 16 hosts on threads. Each state has the bits of one process. The rounds are the longest
chain of frames before a host has the next state.

| | MB from a host | Rounds |
| --- | --- | --- |
| As within one computer, and as 0.7.0 between them | 57.3 | 24 |
| Packed, in the first step of an attempt (step 12) | 47.2 | 8 |
| Packed against the step before (step 13) | 33.4 | 8 |

## Pieces

A worker's input is mostly its momentum, so it is packed as the difference from a multiple of its last. The sender still has that as the worker's parent, and the
holder has it in the last step's matrix. Frames no longer land in the matrix, so no sender need hear that the holder is ready, and the scales ride with the pieces.
That makes a gather two rounds, where it was three.

- **Whether all have the last pieces** is told in the announcement, by the name of the gather that left them. If one differs, all pack against nothing.
  A wrong copy fails the parcel's checksum, which is of the values before packing.
- **The last pieces go from exchange to exchange**, and not through `LastSent` as sums do. That was built too, and is shorter. But a defense on `inputs` fetches pieces
  in some steps only, from blocks that it does not hold, so what it left there would be overwritten before its next use.
- **Unpacking over the last matrix** would save its memory. Not built: the last step's owners may still read it. A host keeps it only if it takes an eighth of the free memory or less.

Not built: sending each input as soon as it is checked, beside the gradients. `auto` still prices a piece at a byte.

## Pair distances

The stripes' partial sums must be added in their order. With 64 stripes and m hosts, in partials that travel in series:

| Way | In series | Rounds | 4 hosts | 16 | 64 |
| --- | --- | --- | --- | --- | --- |
| In turn: each host adds its own to the total, and passes that on | m − 1 | m | 3 | 15 | 63 |
| In shares: each adds one m-th of the pairs over all stripes, and tells the others | 64/m + 1 | 2 | 17 | 5 | 2 |

Neither wins everywhere, so hosts take the one with less in series. Within one computer all bytes count, and they go in turn.

## On one computer

Nothing is packed there, so these show the [pairs' fingerprints](../src/turncoat/kernels/c/pairs_checks.h) and the step's other changes. `bench/steps.py median trimmed_mean krum --steps 120 --seed 23` on 32
AMD cores, three turns of 20 timed steps. Every honest input was admitted, and the first 12 steps verified. Other tenants made the cores wait for 122 to 413 s in a turn, so the turns differ widely.

| Median step, ms | 0.7.0 | 0baaee22 | Medians' ratio | Target |
| --- | --- | --- | --- | --- |
| The median | 360, 429, 471 | 383, 278, 344 | 1.25 | 1.75, **missed** |
| The trimmed mean | 491, 457, 357 | 343, 314, 212 | 1.46 | 1.75, **missed** |
| Krum | 589, 687, 825 | 663, 387, 403 | 1.70 | 2, **missed** |

A wrong guess: that owners repeat the median in slow NumPy. They call the host's kernel, which is about four fifths of an owner's time on a slice that is in cache.
