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

A poisoned shard and an odd honest client look alike, so no one rule is both PyTorch's and robust. The rule therefore knows how many attackers the spec has, though not who they are.
No defense learns that, and BatchNorm's gradient does not read these statistics. Each input without a report accounts for one attacker, and the rest are *suspects*. With none, or while no attack changes examples, the mean is plain. Otherwise:

| Rule | Why |
| --- | --- |
| A report beyond 200 spreads for a mean, or 40,000 for a variance, is left out whole, with a spread of at least 1 | All workers set this reach, so it holds for a layer that only attackers pass |
| If suspects may be half of those who passed, a channel first drops changes beyond 6 times the least one plus half of the running variance or deviation | The median may be poisoned, but the least change is no larger than an honest one. With a half, what held steps add fades faster than it comes |
| A channel leaves out changes beyond 6 median absolute deviations, but for each of its two values no more than there are suspects | That is about the honest range, so poison that passes does little |
| In a channel that is constant in most batches, a far change counts if its variance explains its mean. It is cut to 6 times other workers' rare features, if enough have any | That is a rare feature. Poison of this form can mute the feature, but shifts no other example much |

| Option | Why not |
| --- | --- |
| The median, or a trimmed mean | Both drop the one batch in which a rare feature occurs |
| Only the wide reach, for every run | [One attacker spoilt the score](bugs/one-attacker-spoils-statistics.md) |
| One spread for a layer | A table's columns differ in scale, and the small ones would be free |
| Clipping far reports | Every attacker would then have the full reach. Left out, it does nothing |

This is the accuracy of one training on Fashion-MNIST under three rules, on one seed, as a mean over steps 70 to 120. About 30% of the workers have a trigger of value 500 in half of each batch.
Only honest gradients count, as under a perfect defense. With values of 10 and 30 this rule lay no farther from the first column.

| Model | Workers | Mean of the honest | This rule | Median |
| --- | --- | --- | --- | --- |
| A small CNN | 16 | 78.0% | 76.1% | 76.8% |
| | 16, with Dirichlet's alpha 0.1 | 66.5% | 63.4% | 61.7% |
| | 10 drawn of 100 | 77.7% | 75.8% | 21.6% |
| BatchNorm on the pixels, then linear | 16 | 80.0% | 80.2% | 76.2% |
| | 10 drawn of 100 | 79.4% | 79.1% | 76.6% |

The median had seemed safe on dense features. This is a `resnet` of depth 8 on Fashion-MNIST with 8 workers,
batches of 16 and 150 steps, on one seed. The last two columns measure the statistics anew on the final weights, over 20 steps' batches.

| Dirichlet's alpha | Median | Mean of the workers' | Of the pooled batches |
| --- | --- | --- | --- |
| 0.1 | 65.6% | 65.3% | 65.2% |
| 100 | 71.8% | 72.0% | 71.9% |

A crafted vector has no statistics. If it counted as "no change", a third of such inputs would hold each value anywhere between the honest quartiles.
So a report begins with a mark, and an input without one has no say.

## Limits

Reports cannot be forged, whatever the audits: lab/screen.py clears any that no pass through the step's model has measured.
What is left is a true pass on poisoned data.

- Poison within the reach counts. With 5 of 16 workers and batches of 8, the tests hold a mean within 0.7 deviations, and a deviation within a factor of 1.5.
- Beside suspects, an odd honest client is left out of the channels in which it is odd. So is a rare feature with noise on it.
- In draws that attackers hold, poison that grows with the running variance could raise it step by step. No built-in attack does that.
- A draw that is all poisoned can set the statistics to anything, and 3·10³⁸ takes 840 steps to fade. If a third of many workers attack, that is
  1.2% of draws of 4, and one in 60,000 of 10. No rule on one step's reports is sound there.

| Option (none built) | Why not |
| --- | --- |
| A limit on each step's change | Honest changes have none: a variance starts at 1, and may belong at 10⁴ or 10⁻⁴. A limit bends every clean run, and attackers use it up in each step that they hold |
| The median of the last k steps | It only lowers the chance, to 2% of the steps for 10 drawn and k = 11, and the first steps have no past |
| The median of every worker's latest report | Sound once two thirds of all have reported, which takes 110 steps for 10 of 1,000. The reports are then 100 steps old on average, of other weights, and every clean run would score with them |
| Take the report from a referee | Sound, but it is the audit that the run has turned off, and puts a gradient between the seal and the candidate |

The same step is beyond the breakdown point of every defense, so what it does to the model is a true result of that experiment.

## What went wrong

- The first test compared a ResNet's float32 gradient with a float64 one, and was off by 2%. In float64 both agree to 10⁻¹⁴, and plain float32 PyTorch is off by 1.6% on that batch,
  presumably since rounding flips a ReLU. The test is now in float64.
- `encode_input`, which attack plug-ins call, at first left the extras as they were, so its bytes could depend on the outbox's past. It now clears them.

## The wall

The first version read the attack tables in `host/`, which tests/test_walls.py forbids. That reading now lies in spec/layout.py, and a host gets one number for each step.
The move changes where the knowledge is derived, and not what is known: this rule still depends on how many attack and when, which no real server would know.
No defense, audit or choice of inputs gets that number. The two rules without it each gave a wrong score, one for clean runs and one under a single attacker.
