# Do the defaults distort a study?

## The problem

Two of our first defaults were not in the papers: inputs travel as 8-bit integers, and defenses that measure
distances worked on each slice by itself. The first trials had compared 8-bit inputs with float32 only without
an attack. A testbed whose shortcuts move its results is worse than a slow one, so the study measures both
under attack, with nobody expelled. Its tables are in docs/concepts/study.md.

## The size

One cell of 40 workers, a 784-32-10 network and 300 steps takes about 10 s of one core, of which the steps are
a little over half. That allowed 324 cells in 9 minutes on 8 shared cores, and now in 81 s on 32 of Zen 5.
The rate follows a cosine schedule, so that
the last step's accuracy says more about the defense than about the last few batches; a constant rate was not
compared. Differences are paired by seed. Two runs of the whole study gave the same `table.csv`, byte for byte.

## 8-bit inputs: no

With three seeds, 2 of 25 attacked cells differed by more than the spread. One compared two diverged models.
The other was the mean under Min-Max, at 58.4 ± 1.4 against 59.9 ± 0.2, which looked real. Over 20 seeds it
is 56.5 ± 3.0 against 56.5 ± 3.8. So three seeds had understated the spread, for float32 by a factor of about
20, and one cell over the spread proves little. `int8` stays.

## Slicing: yes

All 15 attacked cells were better on whole vectors, 8 of them by more than the spread. Given the lesson above,
the larger effects were repeated with more seeds, and with slices about as wide as at 512 workers and 2 million
parameters. Points of accuracy, whole minus slice, mean ± deviation of the paired differences:

| | Slice width | Seeds | ALIE, z = 1.5 | IPM ×10 | Min-Max |
| --- | --- | --- | --- | --- | --- |
| Centered clipping | 640 | 10 | +1.3 ± 1.5 | +1.2 ± 0.7 | +2.1 ± 1.8 |
| Centered clipping | 3,840 | 5 | +0.7 ± 0.6 | +0.4 ± 0.6 | +0.6 ± 0.8 |
| Multi-Krum | 640 | 10 | +8.8 ± 3.9 | +1.0 ± 0.2 | +0.9 ± 0.6 |
| Multi-Krum | 3,840 | 5 | +5.8 ± 4.4 | +0.4 ± 0.2 | +0.5 ± 0.1 |

A likely cause, not tested: distances over a short slice are noisier, so an attacker passes for honest in some
slices even when its whole vector would not. The wider slices came with a wider network, so the two effects
are not separated.

Krum, Multi-Krum, Bulyan and nearest-neighbour mixing now default to whole vectors; only Multi-Krum was
measured. Nothing here was measured at 512 workers.

## Twelve seeds for the two that were left

Five seeds had left centered clipping undecided, and the geometric median had only three. Both then ran on twelve, under
four attacks, in both scopes and with both widths: 384 runs, in 26 minutes on three shared cores. The table is in
docs/concepts/study.md. All 16 mean differences favour whole vectors. They exceed the spread of both scopes in:

| | Slices of 640 | Slices of 3,840 |
| --- | --- | --- |
| Centered clipping | 3 of 4 attacks | 1 of 4: poisoned labels, 0.23 against 0.20 |
| Geometric median | 2 of 4 | 1 of 4: IPM, 0.58 against 0.31 |

The geometric median now defaults to whole vectors. That is also faster, 818 against 1,001 ms a step at commit bde4c8a,
since an owner who is told the weights computes one sum rather than the median and sixteen passes.

Centered clipping meets the same test for a change, but 0.2.0 kept its slices: `slice` was its documented default, and
a fixed `radius` means √n times less on the whole vector. That left a default known to distort results, with a warning
in the manual for a fix. Now every defense that measures lengths works on whole vectors unless told. Norm clipping,
`arc`, bucketing and plug-ins of distances were not measured. They are published on whole vectors, and one default is
simpler than a table. The price is an upgrade step for a fixed `radius`, and on the stripes exchange one more round of
messages for each decision. On the sums exchange the totals travel with the distances.

A stored run without a scope must stay sliced. Two ways were weighed:

- Fill in `slice` when an old manifest is read. Then the command that started the run no longer resumes it, because its
  spec now means `whole`.
- **Write `whole` into new manifests**, and let a missing scope mean what it always did. A resumed run is compared with
  the spec in the form that it stored. No format changes.

A waiting job has no manifest yet, only the spec as it was sent. So a job now records that it was queued under the new
default, and one without that mark is prepared as 0.2.0 would have.

## The study on the new default

After the default changed, `examples/study.toml` still pinned `slice` in three of its four cases. So its main tables, and
the comparison of 8 bits with float32, described a setting that users no longer get. It now runs on whole vectors and
compares slices.

The 8-bit verdict held. None of the 15 attacked cells of the three rules that measure distances exceeds the spread. The
largest is 0.46 points against 1.60, for centered clipping under ALIE. The same two cells of the mean exceed it, as they
must, since the mean has no scope. Over 20 seeds they are −0.02 against a spread of 3.84, and 0.22 against 0.31 between
diverged models. Every slicing figure in docs/concepts/study.md came out as before, to the last digit shown.

One oddity is the rule's own. Under IPM and sign flips Multi-Krum ends at 83.0 when the attackers are expelled, and at
83.7 when they stay. It assumes 13 attackers either way, so it discards 13 honest inputs of 30 in place of 3.

## The figures under 0.5.0

The studies add exactly, and have no tuned attack, `fang_krum`, `dnc` or backdoor. Of the flaws that change a model, only `rough_far_pairs` and
`drowned_neighbours` touch their specs, and only Multi-Krum's cells. The 36 runs of Multi-Krum alone on whole vectors, with both encodings, were made
again, and gave every digit of the page. All 108 cells of seed 1, cut to 40 steps, have the same model hash and convictions under 0.4.0 and 0.5.0.
So have the 28 of the study of audit rates, cut to 45 steps.

## The full tables

Points of accuracy with `float32` inputs minus those with `int8`, paired by seed, with the defenses
alone. Bold marks a difference greater than the spread over seeds of both sides.

| | Mean | Trimmed mean | Centered clipping | Geometric median | Multi-Krum |
| --- | --- | --- | --- | --- | --- |
| No attack | 0.0 ± 0.0 | 0.0 ± 0.0 | 0.0 ± 0.1 | 0.0 ± 0.0 | 0.0 ± 0.1 |
| ALIE, z = 1.5 | −0.9 ± 1.1 | +0.9 ± 1.5 | +0.5 ± 0.9 | +0.1 ± 0.2 | −0.1 ± 2.8 |
| IPM ×10 | +0.1 ± 0.2 † | −0.3 ± 0.6 | +0.1 ± 0.2 | 0.0 ± 0.1 | 0.0 ± 0.1 |
| Min-Max | **+1.4 ± 1.6** | −1.2 ± 1.4 | −0.3 ± 0.5 | 0.0 ± 0.1 | −0.1 ± 0.2 |
| Sign flip ×5 | **+0.4 ± 0.4** † | 0.0 ± 0.1 | 0.0 ± 0.0 | 0.0 ± 0.1 | 0.0 ± 0.0 |
| Poisoned labels | 0.0 ± 0.1 | +0.1 ± 0.1 | 0.0 ± 0.1 | +0.1 ± 0.1 | 0.0 ± 0.0 |

Nothing that these runs can detect. Under attack, 10 of the 25 differences are positive and their mean is 0.02.
Neither bold cell holds over 20 seeds. Under Min-Max the mean reaches 56.5 ± 3.0 with `int8` and 56.5 ± 3.8 with
`float32`. Under sign flips every run diverges, to 9.8 ± 0.3 and 10.0 ± 0.0.

```sh
turncoat sweep examples/study.toml --out runs/twenty --set audit.expel=false --set defense.scope=whole \
    --set 'sweep.defense=["mean"]' --set sweep.control=false \
    --set 'sweep.attack=["min_max",{name="sign_flip",factor=5}]' --set "sweep.seed=[1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20]"
```

More seeds confirm the loss from slicing. With `--set 'model.hidden=[192]'` slices are 3,840 values wide, close to the 3,904 of 512 workers and 2 million parameters.

```sh
turncoat sweep examples/study.toml --out runs/twelve --set audit.expel=false --set exchange.encoding=int8 \
    --set 'sweep.defense=["centered_clip","geometric_median"]' --set 'sweep.seed=[1,2,3,4,5,6,7,8,9,10,11,12]'
turncoat sweep examples/study.toml --out runs/wide --set 'model.hidden=[192]' \
    --set audit.expel=false --set exchange.encoding=int8 \
    --set 'sweep.defense=["centered_clip","multi_krum"]' --set 'sweep.seed=[1,2,3,4,5]'
```

In brackets is the larger of the two scopes' deviations over seeds.

| | Slices | Seeds | ALIE, z = 1.5 | IPM ×10 | Min-Max | Poisoned labels |
| --- | --- | --- | --- | --- | --- | --- |
| Centered clipping | 640 | 12 | **1.37** (1.23) | **1.25** (0.85) | 1.76 (2.23) | **0.58** (0.29) |
| | 3,840 | 12 | 0.25 (0.71) | 0.57 (0.58) | 0.41 (0.87) | **0.23** (0.20) |
| Geometric median | 640 | 12 | 0.54 (1.33) | **0.81** (0.31) | 0.17 (1.16) | **0.36** (0.34) |
| | 3,840 | 12 | 0.30 (0.66) | **0.58** (0.31) | 0.34 (0.70) | 0.13 (0.16) |
| Multi-Krum | 3,840 | 5 | **5.82** (2.57) | **0.39** (0.16) | **0.47** (0.30) | 0.00 (0.15) |

## FedAvg beside a plain loop

`bench/plain_fedavg.py` is examples/fedavg.toml as a plain PyTorch loop, with no audits, records or figures. The times are on the same 4 cores of an AMD EPYC, in turns,
while other work loaded the machine.

| | 80 rounds | Against the sweep | 10 rounds, twice |
| --- | --- | --- | --- |
| The sweep | 399 and 402 s | | 83 and 80 s |
| ... with `compute.dtype = "bfloat16"` | | | 75 and 70 s |
| The loop, cell after cell on 4 threads | 655 s | 1.6 times as long | 91 and 93 s |
| The loop with a process for each cell (`--pool`) | 418 s | 1.04 times as long | 63 and 51 s |

So the sweep misses its target of twice a plain loop's speed. Both use PyTorch's convolutions, and in a short study the sweep's start and figures outweigh its gain.

## What slicing costs

Points of accuracy that a defense alone loses with `defense.scope = "slice"`, against the default. The mean and the
trimmed mean work on each coordinate, so slicing cannot change them.

| | Centered clipping | Geometric median | Multi-Krum |
| --- | --- | --- | --- |
| No attack | 0.1 ± 0.1 | 0.1 ± 0.2 | 0.0 ± 0.2 |
| ALIE, z = 1.5 | 1.6 ± 1.8 | 0.5 ± 0.5 | **7.6 ± 1.6** |
| IPM ×10 | **1.4 ± 0.5** | **0.6 ± 0.3** | **1.0 ± 0.0** |
| Min-Max | 2.3 ± 2.6 | 0.3 ± 0.9 | **1.0 ± 0.6** |
| Sign flip ×5 | 0.1 ± 0.1 | 0.2 ± 0.1 | 0.0 ± 0.1 |
| Poisoned labels | **0.5 ± 0.3** | **0.3 ± 0.4** | **0.2 ± 0.2** |

Bold marks a difference greater than the spread over seeds. Slicing weakens these defenses under attack, which is why it is not the default.
These slices are 640 values wide, and the loss is mostly smaller with wider ones. [The journal](study.md#the-full-tables) has both comparisons with more seeds, and their commands.

## Made again on 0.9.0

The Min-Max rows and the FedAvg table came from code that 0.8.0 had mended, so the last three studies ran again, on e9bc5351.
With 30 honest inputs, Min-Max moved by at most 0.2 points. The median's backdoor rate rose from 97.8 to 98.8%. The search gave the same settings and shares.
The plain loop was within 0.6 points of the earlier table, and did not run again.
