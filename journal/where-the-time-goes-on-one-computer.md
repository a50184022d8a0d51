# Where the time goes on one computer

The job is `examples/main.toml` with a Dirichlet split, on a quiet computer of 32 virtual Zen 3 cores (AVX2). `bench/where_time_goes.py` samples it with
`perf` every 0.5 ms. The computer shows no hardware counters, so misses of caches and of the TLB were judged by taking their causes away.

## What binds Zen 3

**The vector pipes do, and memory does not.** The first guess was memory.

- **The 32 cores are 16.** A million vector additions take 0.077 ms alone and 0.15 ms when all cores work. That is four a cycle at 3.2 GHz, shared by two threads.
- **Hot data is hardly faster.** The table has ms for one input of 0.7.0, from loops of each stage without the rest of the job.

| Stage | One core, hot | 32 cores, hot | 32 cores, 384 inputs in memory | In the real job |
| --- | --- | --- | --- | --- |
| Forward and backward | 0.86 | 1.40 | 1.46 | 1.41 |
| Encode and hash | 1.33 | 2.05 | 2.08 | 1.93 |
| The host's copy, hash and notes | 1.24 | 1.99 | 2.13 | 1.61 |
| Moments and sum | | 0.82 | 1.09 | 0.88 |

- With all weights in the second-level cache, the forward pass took 0.86 ms in place of 0.87. Without its streaming stores, the encoder took 1.86 in place of 1.91.
- A cache line's round trip between two virtual cores takes 30, 55 or 220 ns, in no order of their numbers. So the system cannot know which of them share a core or a cache.

## The limit

A step has 432 gradients (384 inputs and 48 audits), of which the host takes in 384. Counted from the loops, in millions of 256-bit operations for each:

| Forward | Backward | Encode | Each hash | Notes | Sums | A step |
| --- | --- | --- | --- | --- | --- | --- |
| 2.0 | 1.0 | 4.3 | 4.4 | 2.7 | 2.9 | 8,900 |

Sixteen cores do 205 such operations in a ns, so **the limit is 43 ms**, or 1,390 ms of virtual cores. That takes Python, signatures and the system for free.

## A step, before and after

"After" is 0.7.0 with the changes below and no others, so its order of work is the same. The two took three turns, each on a new seed, and the figures are medians of 40 steps.

| Turn | 0.7.0: step, ms | Core-ms | After: step, ms | Core-ms |
| --- | --- | --- | --- | --- |
| 1, in which other tenants held up the second run | 190 | 3,786 | 208 | 3,622 |
| 2, in which they held up the first | 207 | 3,874 | 183 | 3,439 |
| 3 | 181 | 3,588 | 168 | 3,119 |

**So 4 to 13% of the work went, where the aim was 30%. A step takes 3.9 times the limit, where it took 4.2.** Without `perf`, one run of `bench/steps.py` each gave 5.44 and 6.11 steps a second.
Both admitted every honest input, and their first 12 steps verified. The rest of this section is the third turn.

| Core-ms | Forward | Backward | Encode | Worker's hash | Host's hash | Notes | Sums | Short passes | Signatures | Python | System | Scorer, etcd |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Limit | 135 | 70 | 290 | 297 | 264 | 162 | 174 | | | | | |
| 0.7.0 | 360 | 258 | 471 | 382 | 350 | 305 | 331 | 57 | 134 | 430 | 334 | 164 |
| After | 334 | 161 | 472 | 352 | 321 | 212 | 222 | 58 | 133 | 420 | 333 | 156 |

In ms since the end of the last step's sums, for 0.7.0 and after:

| Phase | First | Half | 90% | Last | Computing, up to 90% |
| --- | --- | --- | --- | --- | --- |
| Workers' inputs and audits | 36; 35 | 87; 84 | 123; 117 | 151; 142 | 88%; 86% |
| The host's intake | 51; 54 | 99; 96 | 131; 122 | 142; 137 | 91%; 91% |
| The sums | 164; 157 | 174; 164 | 180; 168 | 181; 170 | 66%; 65% |

- **Waiting.** The cores compute for about 60% of a step. They wait mostly for the host's work in series: 35 ms from the sums to the first input, and 15 from the last input to the sums.
  Nothing crosses a network, and the keepers' syncs run beside the next step.
- **Single inputs** take 3.5 ms before and 3.0 after. The slowest 1% take 20 ms with no more work, so they lost their core in between.
- **Why the last were last.** A step's last input took no longer than a typical one. It was late only in getting its turn, since 432 requests share 32 cores.

## Each change

No bit changes. Ms for one input on 32 busy Zen 3 cores, from a C program that takes each input through all stages, with the variants in turns. Ranges are over two to four computers.

| Change | Before | After |
| --- | --- | --- |
| The backward pass keeps its factors in registers, and reads three lines from end to end | 0.65 to 0.66 | 0.41 |
| The forward pass fetches ahead in one stream | 0.85 to 0.90 | 0.82 to 0.83 |
| BLAKE3's rounds in assembly on AVX2 too: the hash alone | 0.83 | 0.76 |
| ... in the encoder | 1.89 to 2.09 | 1.84 to 2.08 |
| ... in the intake, with the notes' loops written as vectors that stay in registers | 1.62 to 1.81 | 1.34 to 1.53 |
| Moments and sum in one reading. Both parts of a weight add to one register, and each number of pairs has its own loop | 1.07 to 1.22 | 0.80 to 0.88 |

Nothing was timed on Intel. On crowded Zen 5 cores with AVX-512, the sums went from 0.76 to 0.48 ms, and the other differences were within the noise.

## What lost

| Idea | Result on Zen 3 |
| --- | --- |
| The encoder forms 1, 4 or 8 pieces by stretches of columns, which gains a twelfth on Emerald Rapids | 1.89 and 1.97 against 1.83; 2.30 against 2.08 |
| ... has a loop for each number of terms, orders its instructions by stages, or fetches the parent during the hash | All within 3% |
| The forward pass in stretches of 128 to 512 columns | 0.84 to 1.0 against 0.85. With weights in the first-level cache it would take 0.62 |
| The backward pass copies its weights into a tile | 0.47 against 0.41 |
| ... fetches the next lines | 0.46 against 0.41. On AVX2 with the model out of all caches (Zen 5) that wins, by 0.48 against 0.73, where 0.7.0 took 0.62 |
| Twelve orders of the hash's instructions, and two ways to spill | 0.74 to 0.78. Its operations alone take 0.66 |
| The copy by ordinary stores; by streaming stores between the rounds | 1.54 to 1.59; 1.30 to 1.39, against 1.29 to 1.32 |
| Both ways to a distance in one loop | 1.33 against 1.34 |
| GCC's scheduling before it assigns registers | Up to half slower |
| Huge pages for the notes (Zen 5) | Within the noise |
| Skipping a ReLU's zeros row by row | Not built. 55% of units are active and 88% in some row, and each product would need a load of its own |

## Changes of bits, for the next arithmetic

Together they stay below a tenth of a step's work, so none was made.

| Idea | Gain for an input |
| --- | --- |
| Weights of 15 bits in the sums | 0.12 ms, measured on Zen 3 with an earlier loop |
| ... in groups of 32, which allows only 16 machines | 0.12 more, measured on Emerald Rapids |
| A dither that is a float, so that one multiply-add scales, dithers and rounds | About 0.2 ms, by a count of 3 of 17 operations |

## What stands in the way

The two hashes are 40% of the operations, and run at seven eighths of the pipes' rate. The forward pass and the encoder run at about half of it, whatever the order of their instructions.
A worker's Python takes a third of a ms for an input, in a flat profile of cold caches.
