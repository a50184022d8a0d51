# Choosing the encoding

## The problem

An 8-bit piece has one scale. A model tester found that one column 1,000 times as wide as the others costs the median 5 points under AdamW and centered
clipping 2, where float32 has them level. So the default could change a ranking.

## What 8 bits cost

Test accuracy in per cent after 150 to 400 steps of `simulate`, with no attack and a cosine schedule. The spread is the deviation of float32 over the seeds.
The last column is what `"auto"` takes. Where that is float32, the default has float32's very bits.

| Task, workers | Optimizer | Defense | Seeds | int8 | float32 | Spread | Taken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Linear, columns alike, 8 | AdamW | Median; clipping | 6 | 88.1; 88.1 | 88.1; 88.1 | 0.3; 0.5 | int8 |
| ... one column 30 times as wide | AdamW | Median | 3 | 87.6 | 87.7 | 1.0 | int8 |
| ... 100 times | AdamW | Median | 3 | 87.6 | 87.9 | 0.8 | float32 |
| ... 1,000 times | AdamW | Median; clipping | 6 | **82.1; 85.3** | 87.1; 87.3 | 0.9; 0.8 | float32 |
| ... 1,000 times | SGD | Median | 3 | **58.7** | 77.3 | 1.4 | float32 |
| ... 1,000 times | SGD | A vote on signs | 3 | **66.0** | 75.8 | 6.4 | float32 |
| Two hidden layers, 100; 300 times, 8 | AdamW | Median | 3 | 87.7; **77.8** | 87.7; 87.2 | 0.3; 1.1 | float32 |
| 2,000 embeddings before a larger MLP, 16 | AdamW | Median | 6 | **68.2** | 70.8 | 0.4 | float32 |
| `transformer`, width 48, 2 layers, 16 | AdamW | Median; clipping | 6 | 43.0; 43.7 | 42.9; 43.8 | 0.4; 0.4 | int8 |
| ... | Lion; SGD | Median | 3 | 27.3; 26.9 | 27.3; 26.9 | 0.5; 0.1 | int8 |
| ... width 128 | AdamW | Median | 3 | 28.3 | 28.5 | 0.4 | int8 |
| `cnn`, channels 8 and 16, 16 | AdamW | Median; clipping | 6 | 86.5; 87.2 | 86.6; 87.1 | 0.4; 0.4 | int8 |
| `mlp`, 128 and 64, 16 | AdamW | Median; clipping | 6 | 84.4; 84.7 | 84.0; 84.7 | 0.3; 0.3 | int8 |
| ... | SGD | SignGuard; a vote on signs | 3 | 78.5; 84.3 | 78.4; 84.3 | 0.1; 0.2 | int8 |

The widest gap that stays is the `mlp` under AdamW and the median: 0.34 ± 0.13 in favour of 8 bits, about one spread. With 64 workers it is 0.19 ± 0.11.

## Options

| Option | Why not |
| --- | --- |
| Float32 for every adaptive optimizer | My first plan, and it needs no trial. But SGD loses most of all, and the transformer and the cnn lose nothing under AdamW |
| A fixed gain for each coordinate | Distances would need weights, so every integer kernel changes. Judged on paper |
| A scale for each row or layer | A wide column is in every row. Sums would have more than one weight for each piece. Judged on paper |
| Switching in mid-run | Parents, marks and memory all change size |
| **Four gradients before the run** | Taken. 0.08 s for the main job, and 7 s for a transformer of 57M parameters |

## The trial

Rounding at random adds a sixth of a squared step to a value, and momentum β keeps 1/(1 − β²) of those. The trial holds each value's root mean square against that noise.

| Float32 if | Main job | `transformer`, 512; 64; 16 workers | `cnn`, 64 | Harmed above |
| --- | --- | --- | --- | --- |
| Over 50% of the values that are not 0 lie below it | 4% | 2; 10; 22% | 8% | 71% (linear) |
| Over 1% of a parameter lie below a sixteenth of it, and are never 0 | 0 | 0.02; 0.5; **2.5%** | 0.01% | 45% (hidden layers) |
| Over 60% of a parameter's values with a gradient have it in one batch only | 13% | 31% | 10% | 76% (embeddings) |
| A parameter has no gradient | | | | Unknown, so it is not risked |

- **The limits lean to float32**, which costs only time and memory. It is taken from a ratio of 50, and harm began between 100 and 300. Fewer workers mean wider
  slices, so the default transformer gets float32 at 32 workers and below. A model with a large vocabulary probably does at any number: that was not tried.
- **Embeddings drown later.** No gradient of theirs is small, but a rare word's momentum fades below a step, where the median of float32 still sees it. My first
  rules caught the case above only by luck.
- **A bias whose gradient cancels**, as the keys' of attention does, holds only float32's residue. It does not count.
- **The trial has its own seed**, also for a data plug-in. With the run's, seeds near a limit would get two encodings, and a report two tables. For the same
  reason the defense, the attack and the optimizer have no say.
- **Room is checked for float32 first.** Only a run that would not fit so has its trial twice. Sweeps and submissions, which plan memory, have one for each task.
- **Keys of sweeps' cells and of submissions** are hashes of specs in which 0.5.0 wrote `"int8"`. Both take `"auto"` for that.

Not covered: [scales that drift apart only in training](wrong-answers-that-remain.md#scales-that-drift), and a branch on other data, which keeps its origin's encoding. The trial runs once for each run, so
machines cannot disagree. Two runs on processors that round differently could, if they stand exactly at a limit.

## What the choice follows

It follows the model, the data, the loss, `worker.file`, `workers` and `worker_momentum`. A branch keeps its origin's.

## What makes "auto" take float32

With 8 bits, values far below the largest of their slice drown in rounding noise. That costs some defenses more than others.
So `"auto"` tries four gradients of an initial model that has a fixed seed of its own, and takes `"float32"` if any of these holds:

- Over half of the nonzero values lie below the noise.
- Over 1% of one parameter's values lie below a sixteenth of the noise in every batch.
- Workers have momentum and a gradient is sparse, as in an embedding of rare words.
- A parameter has no gradient yet.
- `worker.file` changes the gradient.

The summary's notes give the reason. Float32 inputs take four times the memory and traffic, and rule out `path = "sums"`.

The choice follows the model, the data, the loss, `worker.file`, `workers` and `optimizer.worker_momentum`. No other key bears on it, so seeds, optimizers, defenses and attacks compare fairly.
It cannot foresee scales that drift apart
during training. Set `"float32"` if you expect that.
