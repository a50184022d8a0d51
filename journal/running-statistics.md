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

Attackers can be almost half of a seal, so a mean that trims a third would not hold. The median does.

The fear was that a median of small, skewed batches scores worse than their mean. It did not. This is a `resnet` of depth 8 on Fashion-MNIST with 8 workers,
batches of 16 and 150 steps, on one seed. The last two columns measure the statistics anew on the final weights, over 20 steps' batches.

| Dirichlet's alpha | The run's median | Mean of the workers' | Of the pooled batches |
| --- | --- | --- | --- |
| 0.1 | 65.6% | 65.3% | 65.2% |
| 100 | 71.8% | 72.0% | 71.9% |

A crafted vector has no statistics. If it counted as "no change", a third of such inputs would hold each value anywhere between the honest quartiles.
So a report begins with a mark, and an input without one has no say.

## Limits

A step in which half of the reports are false can set the statistics to anything. They then return at BatchNorm's own rate: 3·10³⁸ takes 840 steps.
No built-in attack forges a report.

With partial participation a draw can be such a step. If a third of many workers attack, half or more of a draw do so in 41% of the steps
for 4 drawn, 21% for 10, and 4% for 32. With the default audits no forged report commits then: all inputs of up to 16 are recomputed, and in a larger draw
16 spot checks miss a forging half less than once in 65,000 times. What is left is a run that turns the audits or their effect off, to measure a
defense alone. No rule on the reports is sound there, so the median stays.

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
