# What did 0.4.0 to 0.6.0 measure?

These figures stood in the manual until 0.8.0. [docs/figures.md](../docs/figures.md) has the current ones, and describes the headline.

Except where several machines are named, they were measured on otherwise idle virtual machines with 32 AMD EPYC cores and PyTorch 2.13 on the CPU. 0.6.0's figures and the first table
on the way to it are from Zen 3, with AVX2, and the others from Zen 5, with AVX-512. One computer ran the whole cluster, with audits, fsync and the quorum on. Releases were timed in turns.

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

## 0.6.0

The first three parts are from Zen 3. [The fixes of 0.7.0](cost-of-the-fixes.md#the-fixes-after-060) were timed apart.

### 0.6.0 against 0.5.0

`python bench/steps.py --steps 120 --seed 4402` runs the main job and its variants on a Dirichlet split. It ran three times each on d65b6b07 and on 0.5.0 (9033a3f).
The processor was a Zen 3 (family 25, model 1), which has no AVX-512.

The first ten steps are not timed. Then come 120 in the first two rows, 40 in the next two and in `simulate`, 15 with 2,048 workers, 20 for each other defense, and 290 of first.toml.
Each run's chain and at least its first 12 steps were verified. 0.5.0 has four hosts in both of the first rows.

| Steps a second | 0.6.0 | 0.5.0 | Times as fast, by the medians | Target |
| --- | --- | --- | --- | --- |
| The main job, with the default of one host | **6.08, 5.94, 5.90** | 3.42, 3.64, 3.75 | **1.63** | 2.75: **missed** |
| `--machines 4` | 5.43, 5.49, 5.51 | 3.45, 3.73, 3.77 | 1.47 | 2.2: **missed** |
| Three iterations, 509 workers, odd layers | 4.65, 4.70, 4.46 | 2.38, 2.47, 2.46 | 1.89 | 2.2: **missed** |
| Each attacker sends something different | 5.14, 5.00, 4.82 | 3.04, 3.02, 3.01 | 1.66 | 2: **missed** |
| 2,048 workers | 1.81, 1.86, 1.66 | 0.92, 1.05, 0.91 | 1.97 | 2: **missed** |
| The median | 4.18, 4.20, 3.87 | 2.79, 2.95, 2.83 | 1.48 | 1.5: **missed** |
| The trimmed mean | 3.97, 3.64, 3.54 | 2.58, 2.47, 2.54 | 1.43 | 1.5: **missed** |
| Krum | 1.92, 1.96, 1.88 | 1.57, 1.56, 1.61 | 1.22 | 1.5: **missed** |
| [first.toml](../examples/first.toml) | 33.7, 35.2, 31.2 | 26.1, 25.2, 26.4 | 1.29 | 2: **missed** |
| `simulate` | 6.73, 6.48, 6.23 | 4.62, 4.50, 4.69 | 1.40 | 2: **missed** |
| `verify` of 50 steps, in seconds | 15.1, 14.8, 15.4 | 16.5, 16.4, 15.9 | 1.09 | 2: **missed** |

0.6.0 admitted every honest input. So did 0.5.0, except that with 2,048 workers it left out 5% in its first run and 1% in its third.

| In the main job's runs | 0.6.0 | 0.5.0 | Target |
| --- | --- | --- | --- |
| Median step, ms | 163, 169, 168 | 289, 272, 267 | |
| p99 step, ms | 210, 208, 214 | 361, 311, 318 | Within 1.5 medians: met |
| Busy cores, % | 65, 64, 63 | 67, 67, 68 | 85: **missed** |
| Memory, GiB | 8.1, 8.2, 8.1 | 10.3, 10.2, 10.2 | No higher: met |
| ... with 2,048 workers | 29.9, 29.9, 30.3 | 44.0, 36.2, 44.1 | |

Other tenants added some noise. In a turn of all rows, which took 346 to 448 s, the cores together waited 5, 4 and 21 s for their host under 0.6.0, and 16, 14 and 10 s under 0.5.0.
The third turn of 0.6.0 waited longest, and is its slowest in all rows but one.

### 0.6.0 against the first version and ByzFL

These ran in three turns on another Zen 3 computer. 0.6.0 (2acfa3bd) and the first working version (e08aca7) both ran this command with the same file, and steps 11 to 60 were timed:

```sh
turncoat run examples/main.toml --set seed=5519 --set data.split=dirichlet --set data.alpha=0.5 --set steps=60
```

Both admitted every honest input, and all 60 steps of each run of 0.6.0 were verified.

| | 0.6.0 | First working version | ByzFL 0.0.11 |
| --- | --- | --- | --- |
| Steps a second | 5.75, 6.12, 6.27 | 2.15, 2.27, 2.43 | |
| Median step, ms | 169, 164, 158 | 460, 440, 409 | 3,713, 3,470, 3,498 |
| Times as long as 0.6.0's, by the medians | | **2.7** | **21** |

[ByzFL's simulation](../bench/byzfl_step.py) has the same model, workers, attack and defense, on random images. It audits and stores nothing, and took 20.6 GiB. Three steps were timed after a first one.
It had the same PyTorch, with a stand-in for torchvision, which only its own data sets need.

The first turn was noisy. The cores together waited 13 s for their host during the first version and ByzFL, and 112 s during the runs of 0.6.0, which included the disputes below and a `turncoat bench` that a limit of 60 s cut short.
In the later turns each side waited under 2 s.

### Disputes in 0.6.0

In each of those turns, 448 workers on 8 local machines trained an MLP with 400 hidden units for 130 steps. From step 30 a block of 100 workers accused falsely whenever drawn,
covered up for each other, and flooded their hosts with 200 accusations at a time. All 100 were expelled, no honest worker was convicted, and every honest input was admitted. The first 40 steps were verified.

| | Three runs | Target |
| --- | --- | --- |
| Median calm step (11 to 29), ms | 97, 93, 90 | |
| The step of the last conviction | 71, 117, 86 | |
| Median step from 30 until then, in calm steps | 1.07, 0.98, 1.06 | 1.15: met |
| ... in the slowest block of ten steps | **1.16, 1.22**, 1.12 | 1.15: **missed** in two runs |

Steps get cheaper as workers are expelled, so the last row is the stricter measure.

### 0.6.0's whole main job

All 20,000 steps of main.toml ran once, on b0c599f9, on 16 virtual Zen 5 machines of 8 cores and beside small jobs. A model tester dealt 57 faults: pauses, kills, cuts, slow links,
power losses, and old and empty disks. One more machine was lost for good after step 9,505, with its workers' logs. All seven rules of [the checker](../checks/promises/README.md) held.

| | Minutes | Median step, s | p99 | Longest | Honest inputs admitted | Accuracy |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | **61.1**. The target of 40 is **missed** | 0.163 | 0.52 | 29.0, when all machines lost power for 12 s | 99.8% | 82.1% |
| 0.4.0, on another day | 87.2 | 0.241 | 0.51 | 20.5 | 99.6% | 82.0% |

While a majority worked, the longest step took 2.5 s. For two minutes a machine lost power every 15 s. That stretch had 83% of the calm speed and a p99 of 0.92 s,
against targets of 90% and 0.4 s: **missed**. [The journal](main-job-under-faults.md) has each kind of fault, and what was verified.

### 0.6.0 on real machines

These were timed on c21f8fc, an earlier commit of 0.6.0. Virtual machines, three of them keepers, each ran `turncoat node`. The job was the headline at rate 0.004 on a Dirichlet split. Their network is tunnelled through their cores and
carries about 2 Gbit/s. Other tenants took a quarter of some machines' time, and at times over half, so equal runs differ by up to a half. In the first cluster of 64, one that lost 55% was replaced before any timing.
Runs have 40 to 200 steps, of which the first ten are not timed. 0.5.0's at 60M has ten, and eight are timed. The probe is plain sockets, like `bench/raw_exchange.py`, in four rounds
of 10.7 MB in all, or 321 MB at 60M. It ran before and after each group of runs. Ratios are of medians. **A star marks a run whose chain and first three steps were verified.** The others were not fetched.

| Machines × cores | Case | Median step, ms | 0.5.0 | Times as fast | Probe | Step in probes | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 × 8, Zen 3 | Headline | 206\*, 176\*, 166\* | 307\*, 306\*, 246\* | 1.7 | 91, 65 | 2.3 | 110: **missed** |
| | ... MB sent by one | 12.3, 12.2, 13.0 | 24.0, 23.2, 24.0 | | | | 13 |
| | ... on 4 of them | 216\*, 266\* | 326, 373 | 1.5 | 39 | 6.2 | 145: **missed** |
| | 3 iterations | 226\*, 191\* | 404, 409 | 1.9 | 65, 51 | 3.6 | 180: **missed** |
| | 60M parameters, with the power loss below | 2,543 | 4,475 | 1.8 | 1,210, 1,031; 2,346 just after the job | 2.3 | 1,600: **missed** |
| 64 × 4, Zen 4 | Headline, with only 57 until step 66 of 80 | 191\* | 348 | 1.8 | 60, 47 | 3.6 | No slower than 16: **missed** by 3% |
| | ... on 16 of them | 185\* | 261 | 1.4 | 70, 40 | 3.4 | |
| | 4,096 workers, with all 64 from step 17 of 40 | 415 | 944 | 2.3 | 60, 47 | 7.8 | 350: **missed** |
| 64 × 4, Zen 5 | Headline, with all 64 from step 49 of 200 | 210\* | | | 100, 95 | 2.2 | No slower than 16: met, but **missed by 10% in the mean** |
| | ... on 16 of them, one of which was slow | 222 | | | 69 | 3.2 | |

**Some machines of 64 joined late.** They took 10 or 20 s to get a job's files, and the job began without them after about 10 s. That has since been fixed, but not timed again on 64 machines. Every run admitted over 99% of its inputs.

With `late = "wait"` and one key, 12 steps ended with one model on 1 machine, on 16, and on the part of 64 that had joined by then. On all 64, 120 such steps ended with the model
of the two runs on 16 × 8 that admitted every input. They took 242 ms, while six machines were slow.

| Fault on 16 × 8, one run each | Measured | 0.5.0 | Step in probes | Target |
| --- | --- | --- | --- | --- |
| Every machine loses 0.5% of its packets | 175 ms, which is 95% of the speed of the best run above. The calm run just before had a slow machine, and took 199 | 638 ms: 3.6 times as long | 2.5, with the same loss | 80% |
| A machine loses power for 5 s in every 15, five times in 760 steps\* | A mean of 163 ms: **88%** of the speed before (144 ms), and 104% of that after (170). 99.9% of honest inputs | 280 ms on other machines: 1.7 times | 3.8 | 90%: **missed** against the steps before |
| ... the p99 step | **0.61 s**. The gaps were 0.62 to 0.84 s, 1.00 for the leader, and 0.54 to 0.61 at each return | 0.62 s there | | 0.4 s: **missed** |
| At 60M the leader is killed for 20 s | A gap of **5.6 s**, or 2.2 steps, and one of **9.2 s** when it returns | 10.2 s on other machines: 1.8 times the first | 5.0; 8.2 | Two steps: **missed** |
| ... all 512 workers are back | 15 s after the loss. Two steps lacked 32 | 108 s there | | 20 s after its return |

[Four rounds](four-rounds.md#on-real-machines) has the step's profile, and [quick recovery](quick-recovery.md#with-four-rounds) the faults' timelines.

A 60M run leaves 5.2 GB on each keeper, where 0.5.0 left 43. That is [multiplied out](small-disks.md#figures) from the files of smaller runs.
