# Partial participation

Federated papers draw 10 of 100 clients a round. A third of all workers may be faulty, so a small draw often lacks two thirds of sound inputs.

## The draw

| Keyed by | For | Against |
| --- | --- | --- |
| The basis | Nobody foresees it | Whoever sends last can try inputs until it likes the next draw |
| `audit.key` | Nobody foresees or steers it | The key is random, so one seed would give many results, and a sweep's cells could not be paired |
| The seed and the step (chosen) | Nobody steers it, and cells share their draws | An attacker who guesses the seed foresees it |

A record's `entries` and `left_out` already say who was asked, so its format is unchanged.

## Topping up

A top-up is a new attempt, whose `Begin` carries the count. A message within the attempt would be lighter. But a conviction can call for a top-up after the
preview, and then the preview, the exchanges and the held requests all need a way to begin again. An attempt has that. The same serves a step that expels
somebody, whose place in the next draw the hosts have not given away.

An attacker with over a third of a draw can cause a top-up by silence. It cannot choose who comes, and the top-up is taken back if the first draw then
reaches its quorum. It can still send some of its inputs late, beside those who were added.

The first wait for the silent was 2.5 usual steps. That was wrong: the wait lengthens the step, and so the next wait. One of 4,000 seeds of the
simulator (7003581) had steps of 6, 10 and over 20 s. The wait now follows the median time of the last five quorums, and 7,000 seeds pass, 1,946 of them with a top-up.

`simulate` sent the true input where an attack had nobody to see, and hosts sent zeros. With everyone taking part that needed all honest inputs to be malformed.
Among four drawn it is common. Both now send zeros.

## Cost

There is one slice for each of all n workers, since the layout of every input and buffer rests on that. At first each drawn worker owned one, to save signatures, and nobody
combined the rest again. A fault planted in a host's adding then committed. Now referees combine the rest, up to 16 slices in a job, and compare them with their host's hashes.
That check convicts nobody, so it owes no repeats. Undrawn owners would have to be woken, all n of them, and `verify` accepts only the admitted.
One signature for all of an owner's slices would change the stored format, since a proof names one slice.

These are median steps of `run` in ms, for 10 of 1,000 and 200,000 parameters, on three cores of a very busy machine. The first two rows were timed in turns.

| | `centered_clip` | `trimmed_mean` |
| --- | --- | --- |
| The drawn sign all 1,000 slices (945b29f) | 139, 167 | 213, 212 |
| **Referees check runs of 16** | 117, 60 | 111, 107 |
| Runs of 64, which could outlast a referee's time limit | 108 | 92 |
| Nobody checks the rest | 93 | 73 |
| 10 of 10 | 72 | 42 |

While nobody checked the rest, these were median steps in ms, twice each, for 2M parameters under centered clipping, on 4 cores of a shared machine.

| | 10 of 10 | 10 of 1,000 |
| --- | --- | --- |
| `simulate` | 60, 58 | 60, 59 |
| `run`, with one host | 122, 115 | 153, 146 |

## Momentum

It is kept, as that of a late worker is, and the default stays 0.9 so that a sweep over participation changes one thing. Stale momentum costs accuracy.
examples/participation.toml without its attack gave this, for `mean` and `centered_clip` on two seeds.

| `worker_momentum` | 10 of 100, 200 steps | 10 of 1,000, 600 steps |
| --- | --- | --- |
| 0 | 82.1 to 82.6% | 83.5 to 84.5% |
| 0.9 | 79.7 to 80.5% | 80.7 to 81.3% |

## The wait for a top-up

Drawn workers who are silent get 2.5 times what a quorum usually takes. That is at least 0.2 s, and 3 to 10 s in a leader's first step.
