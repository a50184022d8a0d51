# What does a researcher's own code cost?

`python bench/plugin_steps.py --steps 36` at 14372b64, on 32 virtual EPYC cores, one run each and not in turns with 0.7.0. The built-in's step was 186 ms in the first group and 156 in the second, so a ratio may be off by a fifth.

| Case | Result | Aim |
| --- | --- | --- |
| examples/nearest_mean.py | 1.14 times the built-in | 1.5 |
| Centered clipping; ALIE | 1.13; 1.19 | 1.25 |
| The main job's MLP; with `compute.once` | 1.67; 1.66 | 1.4; 1.05 |
| Three lines on whole `rows` | 1,932 ms, and 1,099 alone | 1,475 |
| examples/winsorized_mean.py, 128 workers on 8 cores | 634 ms | 500 |
| The longest gap at a first dispute in step 20 | 2.3 calm steps | 3 |
| LoRA on distilgpt2: the first step; when checked before | 54 s; 31 s | 25; 10 |
| Four cells of LoRA on DistilBERT | 102 s | 60 |

## What stands in the way

- **A model with its own `forward`.** In a loop on one core, an input took about 2.8 ms against the built-in's 1.45, and its repeat 1.6. The kernels are the same, and the rest is autograd and Python, in no piece larger than 0.2 ms.
  Only a module of stock layers is computed without them, since no trace can show that a `forward` always does the same.
- **`compute.once` seemed to gain nothing,** because both cases were timed while the audits still convicted the 128 attackers. With `once` no call is matched, so each step with a dispute has all referees repeat for 0.25 s, and 1.66 times 156 ms is 259.
  That follows from host/audits/repeats.py, and a small model's steps with a dispute took 285 to 436 ms among others of 154. With 48 workers on three busy cores, the MLP took 1.98 times the built-in and 1.30 with `once`, in one run each.
  The hold stays, since those repeats are then the main check before a conviction. The benchmark now times those steps and the later ones apart.
- **Whole rows.** With 96 workers on four cores, the function took about 1.5 times as long in its process as alone. Two calls share the memory's bandwidth, and their rows lie on small pages of shared memory.
  Huge pages there were not tried. Keeping the process's freed memory gave 501 ms for 592, in one noisy run each, and was left out: it would hold 2.7 GB twice in the main job.
- **Coordinates.** winsorized_mean.py takes 1.2 s on one of these cores, and hosts and owners each run it. That is 300 ms on eight, beside the step.
  Handing it 112 to 2,032 columns at a time, in either order of axes, gained nothing beyond the noise.
- **Starting** is in [checks-made-once.md](checks-made-once.md), and **disputes** in [repeats-paid-ahead.md](repeats-paid-ahead.md).
