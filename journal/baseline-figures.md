# What did 0.3.3 measure?

This is the baseline of [the new data plane](data-plane.md), and the only record of cases that were not timed again. "Today" below is 0.3.3.

Measured on otherwise idle virtual machines with 32 AMD EPYC cores, 125 GiB and an ext4 disk, with PyTorch 2.13
on the CPU. They are Zen 3, with AVX2 only, unless a figure says Zen 5. One computer runs the whole cluster: four hosts,
three keepers and a process for each worker. Audits, fsync and the quorum are on. The cores are shared with other
tenants, so one case varies by about 15% on Zen 3 and by over 50% on Zen 5. A figure without a range is from one run.

`python bench/figures.py CASE` repeats a case. Each is a change to [headline.toml](../examples/headline.toml):
512 workers, 2M parameters, 128 ALIE attackers, one iteration of centered clipping. Step times are medians.
In every case but `coalition` all inputs were admitted. Owners signed all slices, and peers answered at least 99.8% of their audits.

## The headline

`turncoat bench examples/headline.toml --set steps=30` (case `headline`), four times on each commit, in turns.

| Median (range) | Today | 0.2.0 | Target |
| --- | --- | --- | --- |
| Steps a second | **3.21** (3.10–3.59) | 2.90 (2.65–3.41) | About 4: **missed** |
| Step, ms | 315 (276–324) | 349 (294–375) | |
| p99 (the slowest of 30), ms | 355 (310–386) | 392 (321–499) | At most twice the median |
| Bare PyTorch gradients, ms | 192 (177–201) | 208 (170–218) | |
| Step over bare gradients | 1.61 (1.56–1.68) | 1.72 (1.54–1.83) | At most 1.5: **missed** |
| Processor ms for each input | 9.9 (9.2–10.3) | 9.6 (8.9–10.3) | |
| Proportional memory, GiB | 9.8 | 9.8 | Under 24 |
| First commit, s | 11.5 (9.7–12.7) | 12.0 (9.9–14.4) | Within 30 |

Today's code was faster in each turn, but the ranges overlap. The phases take: send 169 ms, craft 64, extension 14, combine 41
and build 15. Audit (169) and commit (53) overlap the next step. Hosts exchange 155 MB a step.
[The journal](step-order.md#what-is-left) has the profile.

In three turns with the first working version, e08aca7, today's code made 2.95, 3.73 and 3.75 steps a second, against 1.62,
2.34 and 2.37. Other tenants disturbed the first turn.

On one Zen 5, three runs made **5.4, 5.7 and 8.9** steps a second, at 1.40, 1.46 and 1.47 times their bare gradients of 126, 118
and 76 ms. In the two slower runs of 60 steps, the slowest step took 2.1 medians.

This spec is for timing. With nobody expelled the attack's bias adds up, and training diverges near step 500.
That is [the experiment's own doing](headline-divergence.md): without the attack it reaches 88.1% at step 600.

At the same size ByzFL's simulation is 13 times slower, [side by side](#beside-byzfl). BTARD takes 7.04 s a step with
no attack and 9.70 s under sign flips. That was timed on **another 32-core machine**, so 22 to 31 times slower is rough.

## Catching a coalition

[coalition.toml](../examples/coalition.toml), all 200 steps (cases `coalition` and `control`).

| Figure | Measured | Target |
| --- | --- | --- |
| Convicted | All 128 attackers at step 30, their first strike, and nobody else | That |
| Accuracy | 85.37%, and 85.25% with no attack | Within 1 point, and at least 84% |
| The step that audits everyone | 1,084 ms, or 3.1 times the median of 351 ms | At most 4 times |
| `verify --steps 30,200`, which replays all 200 | Passes in 39.9 s, or 200 ms a step | No slower than `run` |

With a plug-in model, a run's first conviction takes about 5 s more, for [the repeats](../docs/concepts/promises.md) that precede it.

## Other workloads

Steps 11 to 30 of a run, over the case `unchanged` on the same machine, which took 298 ms.

| Case | Change | Step, ms | Ratio | Target |
| --- | --- | --- | --- | --- |
| `odd` | 509 workers, layers of 1021, 1031 and 127 | 303 | 1.02 | At most 1.3 |
| `jitter` | Each attacker sends something different | 366 | 1.23 | At most 1.3 |
| `uneven` | Machines of 2, 2, 4 and 24 cores | 372 | 1.25, but **1.6** on a fast Zen 5 | At most 1.3 |
| `iterations_3` | 3 clipping iterations, the default | 418 | 1.40 | At most 1.3: **missed** |
| `no_attack` | | 299 | 1.00 | |
| `slice` | The defense slice by slice | 279 | 0.94 | |
| `stripes` | The exchange that sends pieces, not sums. It takes 12.3 GiB | 425 | 1.43 | |
| `simulate` | No cluster | 201 | 0.67 | At most 1 |

Attackers who all send one vector are cheaper than those who differ, because a host keeps and reads it once.

`turncoat bench`, each beside its own bare gradients:

| Case | Step, ms | Bare, ms | Ratio | Processor ms per input | Leader, of a core | Memory, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `workers_128` | 161 | 48 | 3.4 | 14.9 | 5.6% | 4.5 |
| `headline` | above | | | | 6.0% | |
| `workers_2048` | 858 | 787 | 1.09 | 8.7 | 6.8% | 35.6 |
| `plain_model`, with no native Linear, and `--set 'attack=[]'` | 537 | 178 | 3.0 | 23.0 | 5.7% | 19.6 |
| `float32` inputs | 919 | 184 | 5.0 | 37.4 | 5.4% | 25.5 |
| `cnn` | 432 | 297 | 1.45 | 15.9 | 5.9% | 13.2 |
| `transformer` | 1,642 | 1,341 | 1.22 | 75.7 | 5.2% | 22.0 |

Processor time per input falls as workers are added (the target allows 1.3 times more for four times the workers),
and the leader stays far below its limit of 30%.

`python bench/attacks.py` times every attack. Crafting adds at most 115 ms to a step, 165 ms for attackers who see only each
other, and 124 to 404 ms when the attack is tuned against the defense. The slowest is tuning against mixing, slice by slice.

## Defenses

The headline with another defense, in its default settings and scope, for 12 steps. First stages come before `trimmed_mean`.
The target is a step a second, and **only `nnm` misses it**. On a fast Zen 5 it took 319 ms. `verify` passes on the last step of each.

| Defense | Step, ms | Defense | Step, ms |
| --- | --- | --- | --- |
| `norm_clip` | 322 | `arc` | 585 |
| `mean` | 344 | `krum` | 627 |
| `centered_clip` | 492 | `multi_krum` | 632 |
| `trimmed_mean` | 515 | `geometric_median` | 666 |
| `median` | 524 | `bulyan` | 737 |
| `bucketing` | 533 | `nnm` | **1,062 and 1,097** |
| `mean_around_median` | 578 | `nnm` before `centered_clip` | **1,425** |

The headline's attackers all send the same input, which then travels, and enters the distances between inputs, only
once. Against attackers who differ, `nnm` took a third longer on 0.2.0. The other defenses have not been timed against them.

### Beside ByzFL

ByzFL 0.0.11 on the same machine and the same PyTorch. In three turns of `bench/byzfl_step.py`, its simulation of
the headline's step took 3.71 s (3.43–5.75) and 20.8 GiB. `turncoat bench` took 0.281 s (0.268–0.300) and 9.8 GiB, with
its audits and commits: **13.2 times faster** (12.8–19.1).

`python bench/defenses.py --byzfl` times one aggregation of 512 distinct rows of 1,985,930 values. ByzFL gets them as a
float32 tensor, and so does `turncoat.aggregate`. The 8-bit column is what runs do, on whole vectors. Our times are medians
of three, and ByzFL's from one call. The target is 10 times faster, and bold misses it.

| Rule | ByzFL, ms | 8-bit, ms | Times faster | float32, ms | Times faster |
| --- | --- | --- | --- | --- | --- |
| One read of the values, by `torch.sum` | | 12 | | 42 | |
| Mean | 51 | 16 | **3.2** | 62 | **0.8** |
| Norm clipping | 403 | 43 | **9.5** | 103 | **3.9** |
| Centered clipping, 1 iteration | 989 | 41 | 24 | 111 | **8.9** |
| ... 3 iterations | 2,980 | 138 | 22 | 274 | 10.9 |
| Geometric median, 3 iterations | 4,262 | 134 | 32 | 352 | 12.1 |
| Krum | 3,412 | 313 | 10.9 | 676 | **5.0** |
| Multi-Krum | 3,766 | 320 | 11.8 | 719 | **5.2** |
| Median | 7,354 | 49 | 151 | 128 | 58 |
| Trimmed mean | 5,994 | 56 | 108 | 132 | 46 |
| Mean around the median | 17,246 | 67 | 258 | 138 | 125 |
| ARC, trimmed mean | 6,918 | 71 | 97 | 171 | 40 |
| Bucketing, median | 3,084 | 65 | 47 | 158 | 20 |
| Mixing, trimmed mean | Asks for 1.57 TB | 407 | | 731 | |

Memory rules out the target for the mean, and for norm clipping in float32: a tenth of ByzFL's time is less than one
read. Centered clipping reads the values twice in each iteration, which would allow 12 times. Krum in float32 subtracts
before it multiplies, so that close points far from zero stay apart. Slice by slice, norm clipping is 12 times faster, Krum
**9.5** and Multi-Krum 10.1.

## On real machines

Virtual machines of 8 Zen 5 cores, three of them keepers, each running `turncoat node`. Their network is tunnelled through
those cores, with a round trip of about 1 ms. Its speed, and the processors', vary by up to a factor of 2. Jobs were sent with
`turncoat submit`, and the floor is `bench/raw_exchange.py` for the same bytes. Ranges are of three runs of 100 steps.

| Job | Machines | Step | Sent by each | Target |
| --- | --- | --- | --- | --- |
| The headline | 16 | 223 ms (220–232), **4.3 steps a second** (4.1–4.4); the floor is 131 ms. Later, 266 ms (262–267) | 36 MB | 5 steps a second: **missed** |
| ... for 200 steps, with a keeper's machine off for 10 s | 16 | 238 ms; p99 553 ms, and 710 ms at most | 36 MB | |
| ... on the stripes exchange | 16 | 327 ms (314–340), or 1.8 times the floor of 184 ms | 60 MB | 1.4 times: **missed** |
| 2,048 workers | 32 | 770 ms; the leader takes 12.5% of a core | 41 MB | Under 30% |
| 60M parameters, 20 steps | 16 | 4.3 s and 12.2 GB on the median machine, 16.4 GB at most. For each parameter that is 0.70 times the headline's time and 0.29 times its memory | 1,037 MB | At most 1.3 times |

The step waits for eight exchanges in a row. [The journal](exchanges.md) has the profile.

**A projection**, from the 60M row: 30 experiments of 20,000 steps a week need one step a second. That is about five
such groups of 16 machines, each machine with 8 cores, 24 GB and 4 Gbit/s. An experiment leaves about 165 GB on each of
its keepers, nearly all of it the five copies of its inputs, or 5 TB a week.

## Under faults

`python bench/faults.py paused_worker lost_machine flood silence liars kills`: the headline without its attack. For the
second column add `--set exchange.path=stripes`. Other programs on the same cores make all of these worse. A shared computer
drifts by more than the targets for speed allow, so `paused_in_turns` and `flood_in_turns` alternate with their controls.
[The journal](faults-from-outside.md#speeds-that-the-computers-drift-decides) has the single runs.

| Fault | Sums | Stripes | Target |
| --- | --- | --- | --- |
| A worker paused for 2 s in every 5: share of calm speed, and the longest step in medians | 95 to 108%, 1.6 | **88** to 110%, 1.9 to **2.75**. In turns, 96 to 98% | 90%, 2.5 |
| One machine of 8 paused or killed, the leader's too: commits resume | 0.6 to 1.2 s | 0.7 to 1.2 s | 1.5 s |
| ... its workers are back after a pause, and after a restart | 1.5 s, 5.0 s | 1.7 s, 4.9 s | 10 s |
| ... and after a partition, while its keeper sends 30 or 170 Mbit/s (`bench/slow_keeper.py`) | 1.3 to 3.0 s | | 10 s |
| 128 workers flood and accuse falsely. Memory is flat, and records and logs take 192 kB a step | 90 to 115% of calm speed in eight runs, and **80 and 63%** in two. In turns, 93% | 103% | 85% |
| 170 workers are silent, then 171 | Steps go on; then a stall, whose reason shows after 4.3 s | The same, after 3.8 s | 5 s |
| 170, 171 and 256 lie at once | No false step commits | The same | That |
| 50 kills among 64 workers, with `late = "wait"` | Every model is the calm run's | The same | That |

With [checks/promises](../checks/promises/README.md) and `optimizer.rate=0.001`, at which the headline does not diverge.
Every promise held in each run.

| Run | Measured |
| --- | --- |
| [All 20,000 steps](long-run.md) on Zen 5, with a worker fault each minute and a machine's every ten | 66.9 minutes, or **5.0 steps a second**. Median 195 ms, **p99 353 ms**, longest 2.4 s. At most 18.8 GB of disk. Accuracy 81.0% |
| ... its last tenth against its second; the target is 10% | Memory +5.8%, open files +0.5%, step time **+11%**. That is the machine's drift: a fresh run just afterwards was no faster |
| A run past step 11,600 and one past step 2,100, timed in eight turns | The older's step takes 1.01 times the younger's, in the median |
| `verify` of the 20,000 steps | The chain and steps 100, 9,000 and 20,000 in 9.8 minutes together. The last is the worst case |
| [16 real machines](checking-from-outside.md) for 35.2 minutes, with 81 partitions, pauses, power losses and replaced disks | Median 0.44 s, **p99 1.11 s**. `verify` matches all 350 steps around faults. Commits resume 0.9 s after a minority's fault, and 1.9 s at worst. Machines are back within 9.3 s |
| ... for 11 minutes and 29 faults on the stripes exchange | Median 0.68 s, p99 1.78 s. `verify` matches all 122 steps. Commits resume after 1.2 s, and 1.6 s at worst. Machines are back within 9.8 s |

Known misses, which cost time and no result:

- A lost machine costs the part of the step that was done, 0.5 s, and the step again, so slow steps miss the 1.5 s. On the real machines, 5 of 72
  gaps between commits were longer, and 15 of 26 with stripes. A leader that can send but not hear costs about 0.3 s more.
- A restart leaves little margin to the 10 s. A keeper with an empty disk once took 10.9 s.
- Evictions raise the hosts' memory. Four hosts and their keepers went from 5.4 GB to 6.8 GB in four evictions, and to 7.3 GB in 48.
- A step that stores all inputs (one in 4,000) takes about 2.3 s by itself. With a fault in it, real machines took up to 6.6 s.
  [The alternative](storing-inputs.md#why-the-bytes-stay-on-the-commits-path) can double the time of `verify`.

## The queue

The scripts in `bench/queue/`, on 0.1.0 and a `turncoat up` cluster confined to 8 cores.

| Case | Measured | Target |
| --- | --- | --- |
| 200 small jobs from 40 researchers, through 21 node kills and a restart of everything | Each ended once and verified. A light user's first commit came after 10 s, at worst 18 s | 30 s |
| A running job with 200 waiting | 7.3 and 8.2 steps a second, against 7.3 and 7.6 alone | 90% |
| ... with a dashboard open | 7.7 and 7.7. The nodes use 0.05 cores more | Under 3% |
| A year's history of 1,500 generated runs, which store no steps | `queue` in 0.72 s, a run's page in 0.79 s | 1 s |

## A quiet minority

`turncoat simulate` of [coalition.toml](../examples/coalition.toml) with `strikers = [1, 4]` and the attack below, under
the default defense and audits. A clean run reaches 85.25%. No step exceeded its bound, and no honest worker was convicted.

| Attackers | Shift | Accuracy | Strikes that went uncaught | Convicted |
| --- | --- | --- | --- | --- |
| 25% | ALIE, z = 1.5 | 85.53% | 227 of 293 | 66 of 128 |
| 25% | IPM, factor 10,000 | 85.55% | 0 of 125 | 125 of 128 |
| 5% | ALIE, z = 1.5 | 85.27% | 106 of 129 | 23 of 26 |
| 5% | IPM, factor 10,000 | 85.49% | 0 of 26 | 26 of 26 |
