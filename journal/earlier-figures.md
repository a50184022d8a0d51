# What did 0.4.0 and 0.5.0 measure?

These figures stood in the manual until 0.6.0. [docs/figures.md](../docs/figures.md) has the current ones, and describes the headline.

Except where several machines are named, they were measured on otherwise idle virtual machines with 32 AMD EPYC cores and PyTorch 2.13 on the CPU. The first table of the last
section is from Zen 3, with AVX2, and the others from Zen 5, with AVX-512. One computer ran the whole cluster, with audits, fsync and the quorum on. Releases were timed in turns.

## 0.5.0

`turncoat bench --set steps=100` runs the headline. 0.5.0 rounds without bias and checks the hosts' sums in every step, which costs time.
**All figures in the later sections are 0.4.0's**, from another day.

| | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| Steps a second | **3.56, 3.71, 3.73** | 4.77, 5.00, 5.25 |
| Median step, as a multiple of the bare gradients | 1.61, 1.78, 1.51 | 1.22, 1.17, 1.20 |
| Processor ms for each input | 11.7, 11.4, 11.4 | 8.1, 7.8, 7.6 |
| Memory, GiB | 9.9, 9.9, 9.9 | 9.6, 9.2, 9.4 |
| The run's folder, GiB | 6.8, 6.5, 6.9 | 6.5, 6.5, 7.5 |
| First commit, s | 6.5, 7.0, 6.1 | 8.4, 5.7, 5.4 |

[The check of the promises](../checks/promises/README.md#on-one-computer) ran 4,200 steps of main.toml on 28 cores, with 15 workers and two leading machines killed or paused.
Every rule held. The median step took 0.22 s and the longest 0.63 s. It admitted 99.5% of honest inputs, and took at most 9.1 GB of disk. 0.4.0 was not run beside it.

## The headline

`turncoat run examples/headline.toml`, steps 11 to 40. Every input was admitted. [ByzFL's simulation](../bench/byzfl_step.py) audits and stores nothing, and ran 3 steps on PyTorch 2.14.

| | 0.4.0 | 0.3.3 | First working version | ByzFL | Target |
| --- | --- | --- | --- | --- | --- |
| Steps a second | **6.11, 6.61, 6.30** | 4.63, 3.87, 4.95 | 2.60, 2.39, 2.81 | 0.17, 0.18, 0.17 | Twice 0.3.3: **missed**, at 1.36 times |
| Median step, ms | 160, 152, 153 | 218, 259, 204 | 381, 416, 356 | 5,755, 5,534, 5,804 | |
| Slowest step, ms | 232, 214, 243 | 256, 302, 223 | 438, 510, 385 | | 1.5 medians: **one run had 1.59** |
| Processor ms for each input | 6.1, 5.9, 6.0 | 7.4, 8.3, 7.3 | 9.9, 10.3, 9.6 | | Half of 0.3.3: **missed** |

One run of `turncoat bench` gave 145 ms and 9.7 GiB. That is 1.12 times the bare PyTorch gradients, against a target of 0.5: **missed**. The step's kernels,
each alone on all cores, take 90 ms. [The journal](data-plane.md) has this roofline beside the profile.

## Other workloads

`python bench/figures.py CASE` repeats a case. Each is a change to the headline. Median steps of 20 to 30, in ms:

| Change | 0.4.0 | 0.3.3 | Target |
| --- | --- | --- | --- |
| 3 clipping iterations, the default | 195, 185, 188 | 254, 260, 265 | Half: **missed** |
| Each attacker sends something different | 197, 185 | 244, 236 | Half: **missed** |
| The median, on the stripes exchange | 245, 251 | 306, 292 | Half: **missed** |
| Krum, on the stripes exchange | 258 | 310 | Half: **missed** |
| float32 inputs | 497, with 40 GiB and 98% of inputs | 559, with 34 GiB | Half, in no more memory: **missed** |
| A plain PyTorch model | 313 | 593 | 1.5 times bare gradients: **missed**, at 2.8 |
| FLTrust, FoolsGold, DnC, SignGuard, CAF | 262, 256, 270, 235, 297 | | 500 |
| 2,048 workers | 548, and 5.3 processor ms for each input | | No more than the 5.8 of 512 workers |
| [first.toml](../examples/first.toml) instead | 31, 31, 36 | 58, 63, 61 | 20: **missed** |

## A shared pool

A pool of 16 machines of 8 cores, with the scripts in `bench/queue/`:

| Case | Measured | Target |
| --- | --- | --- |
| Eight headline jobs at once, summed, with `precision = "short"` | 12.9, 14.5 and 14.6 steps a second, against 2.3 and 2.6 on 0.3.3 | 5 times |
| The main job, while a small one arrives every 20 s | 96 to 109% of its speed | 85% |
| A small job's first commit there, p95 | 2.9 s | 5 s |
| 100 mixed jobs, on one computer | 0.68 of their time back to back | 1.2 |
| A light user's worst wait among 200 jobs while nodes are killed, on one computer | 25.9 and 20.2 s | 30 s |

## Under faults

[The check of the promises](checking-from-outside.md#the-whole-main-job) ran all 20,000 steps of the main job on that pool, with `precision = "short"`, under 54 faults
and beside other researchers' jobs. Every promise held. The median step took 0.24 s, the p99 0.51 s and the longest 20.5 s, when all machines lost power. It admitted 99.6% of honest
inputs and reached 82.0%. Apart from one planned stop it took 87 minutes, against a target of 45: **missed**.

These are from that run, or from `bench/faults.py` on one computer. Speeds are shares of calm stretches of the same run. Lost packets and power are in [the current figures](../docs/figures.md#on-real-machines).

| Fault | Measured | Target |
| --- | --- | --- |
| A link of 200 Mbit/s on a plain machine, a keeper, the leader | 94, 102 and 102% after 10 s | 80% |
| The gap when a machine pauses for 2 s; is cut off | **0.65; 0.55 s** | 0.5 s |
| ... when the leader of the run or of etcd fails | 0.44 to **1.06 s** | 1 s |
| ... a machine and then the leader, of 64 | 1.09 and 1.22 s | 2 s |
| A machine is gone for good: its workers are back | 6.5 s | 15 s |
| The first commit after all machines had lost power | 11 to 15 s | 30 s |
| 5,000 calm steps on other machines | 99.98% admitted. **One machine was relieved**, and its return took **4.5 medians** | 99.9%, none, 3 |
| One computer: a worker paused for 2 s in every 5; 128 workers flood | 97 to 98%; 95 to 99% | 95%; 92% |
| ... one machine of 8 runs an eighth of the time | 103%, and 86% for a keeper | 80% |
| ... a busy loop on every core | 59% | 35% |
| ... memory after 100 kills and evictions, beside a calm control | 2% less | Within 5% |

[The figures of 0.3.3](baseline-figures.md) have the other defenses and models, which were not timed on this release.

## On the way to 0.6.0

`python bench/steps.py --seed 91` runs main.toml and its variants on a Dirichlet split. After ten steps it timed 120 in the first two rows, 290 of first.toml, 40 of `simulate`,
and only 10 or 20 in the others. Each run's chain and its first 12 steps were verified. Unfinished 0.6.0 admitted every honest input. 0.5.0 always has four hosts.

| Steps a second | Unfinished 0.6.0 | 0.5.0 | Ratio of the medians | Target, **all missed** |
| --- | --- | --- | --- | --- |
| The default, which is one host | **5.39, 5.91, 5.83** | 3.31, 3.54, 3.64 | 1.65 | 2.75 |
| `--machines 4` | 5.02, 5.33, 5.14 | The same | 1.45 | 2.2 |
| Three iterations, 509 workers, odd layers | 4.25, 4.44, 4.37 | 2.34, 2.34, 2.38 | 1.87 | 2.2 |
| Each attacker sends something different | 4.76, 5.09, 4.94 | 2.79, 2.80, 2.95 | 1.76 | 2 |
| 2,048 workers. 0.5.0 twice left out 5% | 1.68, 1.86, 1.76 | 0.54, 1.03, 0.96 | 1.83 | 2 |
| The median | 3.95, 3.93, 4.36 | 2.75, 2.83, 2.81 | 1.41 | 1.5 |
| The trimmed mean | 3.72, 3.38, 3.95 | 2.48, 2.51, 2.60 | 1.48 | 1.5 |
| Krum | 1.90, 1.97, 1.93 | 1.57, 1.60, 1.62 | 1.21 | 1.5 |
| first.toml | 35.0, 36.0, 37.2 | 26.6, 25.2, 27.5 | 1.35 | 2 |
| `simulate` | 6.52, 6.64, 6.72 | 4.61, 4.58, 4.72 | 1.44 | 2 |
| `verify` of 50 steps, in seconds | 15.0, 14.5, 13.5 | 17.5, 15.9, 15.7 | 1.10 | 2 |

By default the p99 step is 1.14 to 1.18 medians, and a run takes 9.5 GiB against 10.3. The cores are 64 to 68% busy, against a target of 85%: **missed**.
On Zen 3 `turncoat bench` gave a floor of 117 ms, so the step's kernels alone allow under 9 steps a second there.

What a plug-in's own process costs, timed before the step was rebuilt: the headline's median step in ms (`python bench/plugin_steps.py --steps 20`). Both releases add exactly, and end with the same model.

| Plug-in | Unfinished 0.6.0 | 0.5.0 |
| --- | --- | --- |
| A defense by coordinate | 1,293, 1,164, 1,262 | 1,357, 1,274, 1,207 |
| A defense of `products` | 799, 789, 773 | 812, 805, 787 |
| `craft` | 291, 288, 272 | 270, 268, 266 |
| `write_scaled` | 316, 293, 299 | 335, 327, 322 |
| `write_input` from a whole gradient | 471, 428, 425 | 390, 394, 382 |
