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

A step in which most reports are false can set the statistics to anything. With partial participation a draw can be such a step. They then
return at BatchNorm's own rate. No built-in attack forges a report.

## What went wrong

- The first test compared a ResNet's float32 gradient with a float64 one, and was off by 2%. In float64 both agree to 10⁻¹⁴, and plain float32 PyTorch is off by 1.6% on that batch,
  presumably since rounding flips a ReLU. The test is now in float64.
- `encode_input`, which attack plug-ins call, at first left the extras as they were, so its bytes could depend on the outbox's past. It now clears them.
