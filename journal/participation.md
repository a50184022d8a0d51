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

There is one slice for each of all n workers, since the layout of every input and buffer rests on that. Ten owners for 1,000 slices would be 1,000 signed requests in a step.
So each drawn worker owns one, and hosts stand in for the rest as they do for absent owners.

These are median steps in ms, twice each, for 2M parameters under centered clipping, on 4 cores of a shared machine.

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
