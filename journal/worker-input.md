# Computing a worker's input

## The problem

With 512 workers, bare PyTorch gradients of the 784-1024-1024-128-10 network at batch 8 take about 150 ms a
step on 32 cores. A worker does only 8 multiply-adds per weight, so it is bound by memory: plain PyTorch
writes an 8 MB gradient, and momentum and encoding would each read it again. And a worker wakes after 15
others have used its core, so every cache is cold.

Figures are from `bench/inputs.py` on 32 Zen 4 cores, as processor time for one worker. The machine was
shared, so wall times moved by a factor of two or more, and processor times by about a fifth.

## What was built

1. **Factors instead of gradients.** A Linear's weight gradient is `dy.T @ x`, of rank 8. The backward pass
   keeps the two factors. The encoder forms one piece at a time in a 16 KB tile, starting from the decoded
   parent, finds its peak and rounds it. Rows of `dy` that a ReLU zeroed are skipped.
2. **Streamed products.** Forward and backward read the weights once, where they lie.
3. **No PyTorch for a plain stack.** With 1 and 2 in place, a quiet machine gave:

| Case | Bare, ms | Input, ms | Ratio | Private MB, bare and input |
| --- | --- | --- | --- | --- |
| Stack of Linear and ReLU | 8.32 | 2.74 | 0.33 | 16, 2.3 |
| The same layers with dropout, so under autograd | 8.76 | 4.52 | 0.52 | 12, 5.2 |
| Stack, float32 | 8.82 | 5.04 | 0.57 | 15, 2.2 |
| CNN | 15.0 | 9.77 | 0.65 | 18, 9.7 |

Under autograd the three native kernels took 2.25 ms of the 4.5. The rest is PyTorch and Python with cold
caches, against 0.3 ms of Python on the stack's path. That is why the stack exists.

The first test for a stack looked for `nn.Sequential`, which misses the usual class with `fc1` and `fc2`.
The second watched one forward pass with a `TorchFunctionMode`, reasoning that a model which looks at a value
shows up there as an unknown operation. That gave wrong answers. A `forward` can branch on things that are no
tensor operation, such as the step's seed, a counter or the environment, and a model that took the plain
branch in the watched pass was never called again: its other branch, or its exception, silently never happened.
No number of watched passes proves a function. So the test is structural again, and stricter than at first:
exact types, no hooks, no replaced method. The class with `fc1` and `fc2` pays for that with the autograd
row of the table, about 4.5 ms instead of 2.7.

## Caches

Four variants, run in turn three times, with the BLAKE3 of the result included since a worker does that
next. All four keep the batch's vector in a register; GCC had loaded it again for each of three weight rows.

| Output stores | Parent prefetch | Weight prefetch | int8, ms | float32, ms |
| --- | --- | --- | --- | --- |
| cached | ordinary | 3 rows ahead, into L2 | 3.41, 3.30, 3.27 | 8.29 |
| streaming | ordinary | 3 rows ahead, into L1 | 3.78, 3.37, 3.36 | 7.07 |
| **streaming** | **non-temporal** | **6 rows ahead, into L2** | 3.03, 3.20 | 6.59 |
| cached | non-temporal | none in the forward pass | 3.20, 3.55 | 7.49 |

The variants change several things at once, and for int8 the gain is close to the noise. For float32 the
encoder fell from 3.1 to 2.0 ms, because a streaming store does not first read its line. The cached version
is the parent of commit 91baad0.

With those, on a busy machine, where the bare gradient costs less because fewer copies of it compete:
stack 2.39 against 6.31 ms (0.38), float32 3.24 against 6.89 (0.47), and the same layers with GELU 4.53
against 7.48 (0.61). Another run gave the stack 1.9 against 6.1 (0.31). So the input costs about a third of
the bare time for a stack in int8, and more for everything else.

Misses of the TLB were the next suspect, since a worker touches 3,000 small pages. That was mostly wrong.
With the model in huge pages (`MADV_COLLAPSE`) an input took 1.82 and 1.73 ms instead of 1.88 and 1.94, and
with the inputs in huge pages too, 1.81 and 1.97. Collapsing 2 GB of inputs took 4.5 s. It was not adopted.

## Hashing while encoding, and narrower numbers

One Zen 5 core at 3.5 GHz does 7 multiply-adds and 13.5 integer additions of 512 bits in a nanosecond. So the floors are 0.23 ms for both
passes, 0.15 for the encoder and 0.12 for BLAKE3. The times below are from 4 cores of a busy machine, with the variants in turns within one
process. Other load moved all of them together by up to a half. No change that was kept alters a bit.

| Change | Before, ms | After | |
| --- | --- | --- | --- |
| BLAKE3 on two states at once, in cache. From memory it gains a tenth at best | 0.25 to 0.37 | 0.16 to 0.26 | Kept |
| ... written in C, where GCC spills the states | 0.22 | 0.26 | Hence the assembly |
| The encoder hashes from a window, and the hash streams the bytes out. Both together | 0.58 to 0.81 | 0.54 to 0.77 | Kept |
| The backward pass keeps 24 sums in registers, over 32 lines. One layer of 1,024² | 0.12 to 0.18 | 0.09 to 0.13 | Kept |
| ... over 32 lines on AVX2 | 0.30 | 0.34 | It stays at 8 |
| The forward pass in stretches of 256 columns. Both passes | 0.53 | 0.51 to 0.54, and 15% worse on AVX2 | Dropped |
| No prefetching of weights, with the model in the cache and out of it | 0.51, 0.60 | 0.41, 0.95 | Dropped |
| The hash fetches the parent ahead | 0.74 to 0.77 | 0.76 to 0.77 | Dropped |

The wrong guess was that fusing would save a fifth. On 4 cores it saves little time, and on AVX2 none (1.47 and 1.48 ms). It does save 2 MB of
memory traffic for an input and 4 MB for an audit, which stores nothing. As whole inputs with their digests, in 96 processes that wake together:

| Case | 0.5.0, AVX-512 | Now | 0.5.0, AVX2 | Now |
| --- | --- | --- | --- | --- |
| 512 slices, twice | 2.07, 1.98 | 1.48, 1.69 | 2.66, 2.74 | 2.38, 2.20 |
| 509 slices, hidden 1021, 1019, 131 | 2.17 | 1.85 | 3.20 | 2.61 |
| 2,048 slices | 1.94 | 1.43 | 3.14 | 2.58 |

Two faster designs fail on uneven scales, so neither was built beyond its prototype or tried in training.

- **A 16-bit encoder** takes 0.62 ms with the hash, against 0.81. It rounds each term to the nearest 1/256 of a step or so, before any dither. With
  momentum 0.9 and eight rows that agree, a steady gradient at 1/1,000 of its piece's peak came out as exactly 0, and one at 1/250 came out 21% too
  large. The float32 encoder had both within 0.1%. That is the bias which the grid once had.
- **16-bit products** take 0.17 ms against 0.58 (AVX2: 0.72 against 0.92), on weights that the host would pack for each state. Each row was scaled to
  the largest length at which no 32-bit sum overflows. On Fashion-MNIST the gradient was then off by 0.5% (root mean square of 100 batches; at most 2.0%), where
  encoding it costs 2.7%. With features spread over a factor of 1,000, and weights that make up for that, it was off by 6.9% against 2.9%. The weights'
  rounding is the same for all workers, so no mean removes it.

An attacker with `jitter` decoded, multiplied and encoded the crafted vector in NumPy. The encoder now multiplies in its tile: 0.40 ms against 1.87, with warm caches.

## The first cache

A profile by instruction put a third of the encoder's time on loading the right factors, and a tenth on finding the live rows. NumPy aligns to 16 bytes, so vectors straddled
cache lines, and rows of 1,024 floats evicted each other. On AVX2 the forward pass loaded ten registers for eight multiply-adds. Processor ms on 14 busy Zen 5 cores, in turns within each process:

| Change | AVX2: before | After | AVX-512: before | After |
| --- | --- | --- | --- | --- |
| The encoder copies its factors to aligned rows of another stride, and finds all live rows in one pass. With the hash | 1.84 | 1.73 | 1.12 | 0.99 |
| The forward pass takes three lines by four rows of half a vector | 0.66 | 0.58 | 0.43 | 0.43 |
| ... and fetches six lines ahead, not three. Dropped | 0.56 | 0.59 | | |

No bit changes. On 32 Zen 3 cores, whose caches are smaller, `bench/inputs.py` went from 4.67, 4.54, 4.51 and 4.53 ms a worker to 3.94, 3.95, 3.89 and 3.81, in turns.
Forming a piece's four lines by stretches of columns might save another 0.08 ms, and was not built.

## Other sizes

One process with warm caches, best of 25, on a busy machine:

| Case | Bare, ms | Input, ms |
| --- | --- | --- |
| 512 workers | 5.2 | 1.8 |
| 509 workers, hidden 1021, 1019, 131 | 6.3 | 1.7 |
| 2,048 workers | 4.3 | 1.5 |
| 4 workers (a 2 MB tile) | 5.2 | 1.8 |
| Batch 32 | 8.5 | 5.8 |
| Batch 64 | 19.0 | 11.9 |
| Batch 65 (PyTorch's products) | 11.8 | 13.3 |
| 59M parameters | 219 | 57 |
| Transformer (median of 15) | 47.5 | 49.5 |

The two paths meet near 64 rows, which is the limit. The transformer has 256 rows. Four fifths of its time
are matrix products at 76 GFLOP/s, so there was little to win, and its default context is 32 to keep a step
short. Convolutions are three fifths of the CNN's profile and were left to PyTorch.
