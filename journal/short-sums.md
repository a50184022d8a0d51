# Fewer bytes between machines

On 16 real machines a step of `sums` took about 5 ms for each MB that a host sent, and little else counted. Any layout must still give one
model hash, so nothing may be rounded after some inputs have been added.

## Where the bytes go

MB sent by a host in a headline step on 16 machines, which were network namespaces of one computer. Each exchange's frames were counted over
10 steps. A bit for each parameter is 0.23 MB.

| | 55f8919 | With the grid, 9a212ed | And more packing, cdd7913 |
| --- | --- | --- | --- |
| The attack's two moments | 11.5 | 5.7 | 5.7 |
| The crafted vector | 1.9 | 1.9 | 1.6 |
| The defense's partial sums | 5.8 | 2.7 | 2.7 |
| The aggregate | 3.3 | 2.7 | 2.3 |
| Scales, weights and distances | 0.2 | 0.3 | 0.3 |
| Pieces for the drawn slices | 0.2 | 0.2 | 0.2 |
| Parents lent to peers, by arithmetic | 3.7 | 2.8 | 2.3 |
| Sum | 26.6 | 16.3 | **15.2** |

The first column was counted on 10 machines and scaled; real ones reported 27.4. The lab's distances take under 2 kB. Probes of the links add 1.3 MB a
second, and rolling copies of parents 1.0 MB a step on average. The links' own counters showed 16.9 MB at 0.85 s a step, with no copies due.

A job that runs apart from the keepers also sends each of them the aggregate. That is now packed as well: 2.5 MB in place of 8.

On 16 real machines of 8 cores, cdd7913 sent 15.5 MB and took 201 to 208 ms a step. With `"short"` it took 236 ms, and 0.3.3 took 413. On 12 and 8 machines it
took 232 and 247 ms. With 60M parameters a step still took 4.0 s.

## Rounds

With half the bytes, the rounds in series count as much: each takes about 6 ms there, however little it carries. The pieces for the drawn slices and
the lab's agreement on reusing its mean used to queue behind the aggregate, and then each other. They now leave before the defense runs (d9660a4), so
the lab's last round travels with the aggregate. Eight rounds remain, and the leader's two round trips.

**Lent parents are uneven.** The draw must not depend on the machines, so one of 16 usually lends or borrows four where the mean is 1.4. With 60M parameters
the slowest host's combine took 1.9 s and the quickest one's 0.5 s. Lending after the aggregate, beside the next gradients, is built in 7bc16d6. But the
next preview waits for the record, and so for the audits. In turns of five steps on capped links of one busy computer it gained nothing certain:

| Workers, Mbit/s | Median step, ms: at the seal | After the aggregate |
| --- | --- | --- |
| 512, 200 | 1,804 | 1,762 |
| 128, 800 | 930, with a mean of 907 | 885, with a mean of 906 |

By the real machines' phases it would gain under a tenth at 60M parameters, and bring the peers close to their deadline. So parents leave at the seal.

## Without loss

- **Each run of 64 integers takes the bits that its largest needs**, and no sign if none is negative. Runs of 16 would save 0.3 bits more
  and Rice codes 0.8, or 1.2 MB together with the parents, at several times the processor time. Packing takes 0.9 ms for 2M values each way.
- **Rounded floats travel as integers.** The packer finds each row's unit by itself and sends any other floats as they are, so it needs no
  setting and cannot lose a bit.
- **The aggregate travels as its difference from the last**, row by row where that helps. I expected 3 bits from momentum, and got 1.8.
- **8-bit inputs** have 6.6 bits here. A dense model's may have all 8, and then travel as they are.
- **No parent is lent to a machine that has it** from another worker, as with attackers who send one vector.

Hosts that all have one address do not pack.

## Rounding

This is the grid of 0.4.0, as are the figures above. It was biased, and [now rounds at random and leaves the result alone](bugs/grid-error.md).

`exchange.precision = "short"` came first. It rounds a weighted mean's result to 16 bits, and saved 3.1 MB. Runs that have it keep it.

Most bytes were in partial sums of 23 to 25 bits, of which the weights' 15 bits are the larger part. `"grid"` rounds each input's weighted term
before it is added, to a unit that the slice shares. Integer sums stay exact in any grouping. These are 385 real inputs after 40 steps, on 32 slices,
with 24 inputs in a partial sum. The 8-bit inputs' own error is at least 1.7% of the sampling noise.

| Unit, in steps of the median input | Bits | Error |
| --- | --- | --- |
| Terms of a mean: 1 | 10.1 | 1.1% of the sampling noise |
| **1/2** | 11.1 | 0.57% |
| 1/4 | 12.1 | 0.28% |
| Terms of the squares: 8 | 12.0 | 0.37% of the deviation, which came out 0.2% too small |
| **4** | 13.0 | 0.14% |
| 2 | 14.0 | 0.05% |
| The result: 16 bits for each slice | 14.0 | |
| A power of two up to 1/(4√m) | 12.2 | 0.2% of the sampling noise. **Twice that unit** was taken |

- **The unit follows the median**, so a minority cannot make it coarser than an honest input would. It is raised only as far as 32 bits need,
  and that was so before. The plan had a fallback to 32 bits for coarse slices, which is therefore not needed.
- **Attackers who send one vector are all rounded the same way.** That had been the reason against. It moves their vector by at most a quarter of an
  honest step in each value, and the bound allows for every term doing so. That adds about 4% of the inputs' spread to a bound of one iteration.
- **Ties** would all go upwards in `pmulhrsw`, a bias that no number of steps averages out. So weights are odd multiples of 2⁻¹⁵.
- **The price** is a second multiplication. All passes of a headline step take 211 ms of processor time in place of 156 with AVX2, and 170 in place
  of 121 with AVX-512, of about 3,700. One computer pays that too, since it must get the same bits.

## Does it change results?

examples/study.toml with `expel = false`: accuracy in per cent as the mean of three seeds, with their range in brackets. No step of these runs
came above 0.67 of its bound. The same comparison for `"short"` differed as little.

| Attack | Mean, exact | grid | Clipping, exact | grid |
| --- | --- | --- | --- | --- |
| None | 83.9 (0.3) | 83.8 (0.2) | 83.8 (0.3) | 83.7 (0.1) |
| ALIE | 73.0 (3.2) | 72.7 (2.9) | 72.0 (1.4) | 72.1 (1.3) |
| IPM | 9.9 (0.3) | 9.9 (0.2) | 76.0 (1.1) | 75.8 (1.4) |
| Min-max | 58.5 (2.5) | 59.2 (7.3) | 71.0 (1.0) | 71.4 (1.6) |
| Sign flip | 9.6 (0.7) | 9.6 (0.7) | 82.3 (0.3) | 82.2 (0.3) |
| Label flip | 83.1 (0.2) | 83.0 (0.3) | 83.3 (0.2) | 83.2 (0.3) |

## Exact sums are the default

The grid was the default of 0.4.0 and 0.5.0. It leaves an aggregate 0.2 to 0.5% from the rule as NumPy computes it on the same inputs, and on one computer
a step of 256 workers took 258 ms with it and 205 without. So new runs add exactly, and pay with the bytes of the first column above.

"Exact" still rounds each weight, times its piece's scale, to 15 bits of the slice's largest. This is the distance from the rule in float64, as a share of
the aggregate, for 4 to 512 workers, with 8,192 in brackets. Clipping is the worst of `norm_clip` and of `centered_clip` with 1 and 10 iterations.

| Inputs | `mean` | Clipping |
| --- | --- | --- |
| Noise alone; columns, rows or single values of scales from 10⁻⁴ to 10⁴ | 0.005% (0.015%) | 0.002% (0.014%) |
| A quarter send 10³⁰ times the others | 0 | 0.001% |
| One sends a single value of 10⁶ in each slice | **0.15% (2%)** | 0.04% at a width of 50,000. It grows with the root of the width |
| Two send opposite vectors, 10⁶ times the others | **0.18% (0.9%)** | 0.016% |
| A quarter cancel the mean, so that only their own rounding is left of it | **0.14% (30%)** | 0.001% |

I had expected it to hold everywhere. The misses need wider weights, so a second sum and a second round between machines, which is not built.

## Not built

These were judged on paper only.

- **Coarser weights** in place of rounded terms need no new kernel, but take 4.6 bits more for the same error. A dense input with a small scale
  could also have its clipped weight rounded up by several per cent.
- **Auditors from their target's machine** would lend nothing, but neighbours could cover for each other, and the stated rates would not hold.
- **Predicting the seal's scales from the preview's** saves part of one round, and a wrong prediction would give a wrong aggregate.
- **Sending sums while the pass still runs.** Each peer's part is already sent as soon as it is packed, and the pass takes a few ms of the exchange's tens.
- **No exchange of weights**, with every host given every scale. It saves two small rounds, about 12 ms, but costs 4 ms of bytes and 5 of computing, and both grow with the square of the workers.
