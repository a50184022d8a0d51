# The four defenses that missed a step a second

## The problem

In 0.1.0 the headline job took 1.82 s a step with nearest-neighbour mixing, 1.19 s with the geometric median, 1.13 s
with Bulyan and 1.12 s with bucketing. Stored runs must verify, so no bit of an aggregate could change. That fixed the
order of every float sum, and ruled out folding mixing or bucketing into integer weights.

The timing machine turned out to be a Zen 3, with AVX2 and no byte dot product, while the kernels had been tuned on a
Zen 4. With all 32 of its cores busy, a kernel takes nearly twice as long there as alone on the Zen 4. So a millisecond
in one slice's kernel costs a step 30 ms, or 60 ms if the owner repeats it. [docs/figures.md](../docs/figures.md) has the
current step times.

## Work that is no longer done

| Change | Why the bits stay |
| --- | --- |
| Order statistics take mixed inputs 16 columns at a time. Before, 4 GB were stored at each step, and 8 MB by each owner | The same values |
| Mixing makes each sum of eight rows once. Among 512 real neighbour sets there were 35 patterns for each eight rows, 175 for 16 and 360 for 32, so eight is where sharing pays | Those sums are nodes of the old order's tree |
| Bucketing uses the same plan, in which it has almost no additions. It no longer builds a 256 × 512 matrix for each slice | Adding zero changes nothing |
| Twins, which are equal rows or equal subsets, are measured once. They also travel once | The formulas are symmetric, and give exactly zero between twins |
| An owner who is told the geometric median's weights makes only the last point | The earlier points fed only measurements that it discarded |
| The sort finishes only the ranks that are kept | |
| A host's pieces travel in a few large frames. Rows were worker ids, so spread attackers cut them into hundreds | |
| Rules that need stored mixed inputs reuse their memory, and take a few slices in each call | |

Twins help only under attacks whose members all send the same. Most published ones do, and `jitter` does not.

One slice of 512 × 3,904 on one Zen 4 core, in ms, best of 24, with 128 twins and neighbour sets from a real step:

| Kernel | 0.1.0 | Now | 0.1.0, AVX2 | Now, AVX2 |
| --- | --- | --- | --- | --- |
| Trimmed mean | 2.7 | 1.4 | | 1.6 |
| Mixing, then the trimmed mean | 11.8 | 6.2 | | 6.4 |
| ... with random subsets, which share little | 11.8 | 9.4 | | |
| Bucketing, then the trimmed mean | 3.8 | 1.5 | | 2.0 |
| Pair distances, 8-bit | 3.4 | 2.2 | 9.3 | 4.9 |
| Pair distances, float32, no twins | 12.3 | 12.7 | 27.1 | 15.6 |

The sort gained from a first pass that sorts 16 rows in registers, from constant gaps, and from sorting each 256 rows
while they are in the first-level cache. Pair distances became a matrix product with one row to a lane, because the
old tiles of 4 × 4 did not fit AVX2's registers. With AVX-512 that gains nothing, and the twins are the whole gain.

To check the bits, 4,536 combinations of rule, stages, scope, encoding, instruction set and 4 to 4,200 rows, with
twins, denormals and 1e25, were hashed under 0.1.0 and under the new code. Aggregates, weights and radii all agreed.

## Wrong guesses

- Mixing was expected to take 2.7 ms, and takes 4.7. Four random loads from a table cost 2.3 ns, not 1.3. In a test
  loop that did not change with 2, 4 or 16 words between stores, or with fused multiply-adds in place of additions, and
  wider strips made it worse. Loading the indexes of four terms first did nothing, nor did simpler addresses.
- The earlier finding that neighbour sets have little in common was about whole sets. Eight rows at a time they do.
- Twins were first found in Python, with four calls for each stripe. With 32 threads the turns at the GIL cost more
  than the kernel: Krum slice by slice took 1,051 ms for 9.6 processor seconds, and 387 ms as one native call.
- Prefetching the next rows of the matrix product did nothing.

## What is left

Mixing still misses on the Zen 3, at 1,058 ms, and by more when attackers differ (1,406) or centered clipping follows it
(1,575 with three iterations; with one it went from 1,410 to 1,215 when its memory was reused). A step there takes about
45 ms of processor time for each input, or 720 ms of all 32 cores: 45% is the rest of the step with the pair distances,
and 55% is the mixing, once by the host and once by the owner. Neither can be spared, since the host's pass is what
keeps a lying owner from deciding a value. Other bits would not help the order statistics: as a product of 8-bit
matrices, the mixing has 12M instructions for each slice, against 6M loads now.

The phases were: combine 505 ms, the owners beside the next gradients 320, and the preview 156. The preview mostly waits
for the network, and cannot begin until the owners have answered. Letting them overlap should save up to 100 ms, and
was not tried.

## Beside ByzFL

[The figures of 0.3.3](baseline-figures.md#beside-byzfl) have the table. An earlier one, in [defense-kernels](defense-kernels.md), was taken on a busy machine and
flattered us: it had ByzFL's norm clipping at 13 s, against 0.4 s on a quiet one. To give both sides the same CPU build
of PyTorch, torchvision was replaced by a stand-in. ByzFL imports it only for its own benchmark's data sets.

## Memory and worst cases

The median, the trimmed mean and the mean around the median take the outputs of a last `nnm` or `bucketing` as they
are made. For other rules those are stored as float32: with `scope = "whole"`, up to four more bytes of memory for
each worker and parameter on the hosts, and as much again among the owners.

Distances between inputs that lie far apart are summed in doubles. Where neighbours lie over 2²⁸ times as far as the nearest, Krum, Bulyan and `nnm` decide again on exact integers. That takes a pass over all inputs for each different large one.

With 512 inputs that vary alike in all directions, CAF can take 2 s.
