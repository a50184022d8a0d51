# Running statistics and a worker's slots

## The problem

BatchNorm was refused, since its buffers are state that an auditor lacked. They must be committed and audited, reach no defense and no optimizer,
and give an attacker no way to wreck the model. A worker's own state, such as top-k's error, needs the first three too.

## Where they lie

Only the last of these was built.

| Option | Why not |
| --- | --- |
| More coordinates of the vector | They would enter every distance and share an 8-bit scale with gradients. Each rule, attack and optimizer would need a mask |
| Referees measure them on clean data | It assumes data that the server does not have |
| **Extras between an input's scales and its pieces** | Taken. Whatever hashes, copies, lends or stores an input carries them, and no kernel that combines reads there |

The combined statistics lie at the end of the model's padding. So audits, scoring, `state_dict`, branches and the model's hash have them with no
change. They do not follow from the aggregate, so a step logs them as a section of the state's memory. That costs a state one more row,
and a step on several hosts two small rounds.

A plug-in's slots are extras too. The parent is already committed and got back after a crash, so they needed no protocol. The price is that
each copy of an input holds them as float32, five times an 8-bit input for one slot.

## How they are combined

A layer moves by the mean of the changes of those who passed it. Up to 0.6.0 it was the median, which loses whatever under half of the batches hold: a rare feature's variance, or a whole layer.

A poisoned shard and an odd honest client look alike, so no rule on the reports alone is both PyTorch's and robust. The lab therefore names the workers whose reports count.

| Option | Why not |
| --- | --- |
| The median, or a trimmed mean | Both drop the one batch in which a rare feature occurs. With 10 drawn of 100 and a backdoor, a small CNN scored 21.6%, against 77.7% with the honest mean |
| A wide reach for every run | [One attacker spoilt the score](bugs/one-attacker-spoils-statistics.md) |
| Leave out far reports, up to the number of attackers (0.7.0) | It lay up to 3 points below the honest mean on Fashion-MNIST. It lost rare features with noise on them, so a table scored 69.2% for 75.3% even after all attackers were expelled. A draw that was all poisoned could set anything |
| The scorer measures them anew on clean examples (not built) | It needs no word from the lab. But clean runs would score otherwise than FedAvg in PyTorch, or else runs with and without an attack would be scored in two ways. `state_dict`, branches and the model's hash would not hold what was scored |
| **The mean of honest passes on unpoisoned examples** | Taken |

The median had seemed safe on dense features. This is a `resnet` of depth 8 on Fashion-MNIST with 8 workers,
batches of 16 and 150 steps, on one seed. The last two columns measure the statistics anew on the final weights, over 20 steps' batches.

| Dirichlet's alpha | Median | Mean of the workers' | Of the pooled batches |
| --- | --- | --- | --- |
| 0.1 | 65.6% | 65.3% | 65.2% |
| 100 | 71.8% | 72.0% | 71.9% |

A crafted vector has no statistics. If it counted as "no change", a third of such inputs would hold each value anywhere between the honest quartiles.
So a report begins with a mark, and an input without one has no say.

## Limits

Nobody can attack through the statistics, which a real attacker could. A run without any honest worker counts all reports, since its model would else be scored with the initial values.

## What went wrong

- The first test compared a ResNet's float32 gradient with a float64 one, and was off by 2%. In float64 both agree to 10⁻¹⁴, and plain float32 PyTorch is off by 1.6% on that batch,
  presumably since rounding flips a ReLU. The test is now in float64.
- `encode_input`, which attack plug-ins call, at first left the extras as they were, so its bytes could depend on the outbox's past. It now clears them.

## The wall

A host asks the lab whose reports count, and the answer reaches only the statistics. No defense, audit or choice of inputs reads those.
BatchNorm's gradient does not either. A researcher's model could, so a run with attackers first computes one gradient with far other statistics, and is refused if that changes it.
