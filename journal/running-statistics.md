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

A layer moves by the mean of the changes of those who passed it, without the reports that lie beyond a wide reach of the median.
Up to 0.6.0 it was the median itself, which loses whatever under half of the batches hold: a rare feature's variance, or a whole layer.

| Option | Why not |
| --- | --- |
| The median, or a trimmed mean | Both drop the one batch in which a rare feature occurs |
| A reach in units of the channel's own spread | That spread is 0 for a rare feature. So the layer's largest counts, and at least 1 |
| A reach in units of the running variance | Attackers would widen it with each step |
| Clipping far reports | A wild report would then spoil the score. Left out, it does nothing |

The reach admits a rare feature of size 1,000 in batches of 8. It is wide because a poisoned shard and an odd honest client look alike, and a clean run must be right.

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

- A minority can move a mean by up to 200 spreads in a step, and a variance by 40,000. The median kept both within the honest range.
- An honest batch beyond that reach is left out for that layer, without a note. It takes a rare feature in the thousands, in a layer whose other channels are small.
- If about half of the workers pass a layer, the spread grows with the running value. The bound is then on each step, and not on their sum.
- A draw of which half is poisoned can set the statistics to anything, and 3·10³⁸ takes 840 steps to fade. If a third of many workers attack, they hold half of
  41% of draws of 4, 21% of 10, and 4% of 32. No rule on the reports is sound there.

| Option (none built) | Why not |
| --- | --- |
| Another rule on one step's reports | Two halves that each agree among themselves look alike |
| A limit on each step's change | Honest changes have none: a variance starts at 1, and may belong at 10⁴ or 10⁻⁴. A limit bends every clean run, and attackers use it up in each step that they hold |
| The median of the last k steps | It only lowers the chance, to 2% of the steps for 10 drawn and k = 11, and the first steps have no past |
| The median of every worker's latest report | Sound once two thirds of all have reported, which takes 110 steps for 10 of 1,000. The reports are then 100 steps old on average, of other weights, and every clean run would score with them |
| Take the report from a referee | Sound, but it is the audit that the run has turned off, and puts a gradient between the seal and the candidate |

The same step is beyond the breakdown point of every defense, so what it does to the model is a true result of that experiment.

## What went wrong

- The first test compared a ResNet's float32 gradient with a float64 one, and was off by 2%. In float64 both agree to 10⁻¹⁴, and plain float32 PyTorch is off by 1.6% on that batch,
  presumably since rounding flips a ReLU. The test is now in float64.
- `encode_input`, which attack plug-ins call, at first left the extras as they were, so its bytes could depend on the outbox's past. It now clears them.
