# Tuning an attack against the deployed defense

## The problem

A search needs dozens of tries, and a try on all inputs is a whole aggregation. ByzFL's search is also weak: a plain grid
over both signs beat it in 19 of 32 cases.

## The search

A grid of 23 shifts over both signs, then five batches of 8 in the gaps beside the best points. On 16 recorded cases
from ByzFL 0.0.11 it moves the defense 1.015 to 3.2 times as far as ByzFL's search (median 1.25), and in each at least as
far as a grid of 401 points. On 120 random small cases it beats a grid of 201 points by 1.8% in the median, and loses by
more than 1% in two, by 6.4% at worst.

## The sample

| Defense | Sample | Why |
| --- | --- | --- |
| Slice by slice | 4 fixed slices, each tried by the host that holds it | The damage is a sum over slices, and only the scores travel. |
| Whole vectors | 1,024 coordinates, gathered on one host | Each try would otherwise be an exchange, of m² numbers for Krum. |

The first whole-vector sample scaled every row by √(d/1024). Against Krum at d = 2,500 it reached 36 where a fixed z
reached 57, which is what being rejected looks like: the best shift is the last that Krum accepts, so an estimate that
is slightly long fails altogether. Now each input's offset from the mean is stretched to its true length, which takes
one pass of distances, and the result is shortened by 4%. The tests hold it within 5% of the best of 14 fixed values, for five rules
in both scopes. We changed both at once and did not measure them apart.

The first version (commit 4519f84) ran each try by itself on the thread pool, 212 small calls of the defense, and took 290 to
500 ms against clipping at 512 × 2M on a loaded machine. A batch now goes through the defense in one call, as slices of
one vector. Processor time a step, on one thread, with the honest moments (105 ms) included:

| Against | Slice by slice | Whole vectors |
| --- | --- | --- |
| Centered clipping, 3 iterations | 415 ms | 323 ms |
| Median | 937 ms | |
| Krum | 1,283 ms | 651 ms |
| Mixing, then trimmed mean | 4,985 ms | 1,043 ms |

Slice by slice that is about 250 slices' worth of the defense, half of one aggregation at 512 workers.

## Min-Max and Min-Sum need no search

The published attacks bisect on the shift, over all pairwise distances. A point's sum of squared distances to the
inputs is m·‖x − μ‖² plus a constant, so Min-Sum's shift is exactly as long as the farthest input's: one pass. For Min-Max each
input limits the shift by a quadratic, and two passes give its terms. Only the diameter needs pairs, and we take it among
the 16 inputs farthest from the mean. That can only underestimate, so the attack's constraint still holds.

## A defense that draws

DnC's coordinates and bucketing's shuffle follow from a hash of the inputs' norms, so each try meets another draw. The best of 60 single tries
was a long shift that had been lucky. Now the shifts race (successive halving): on the grid, twice more between the winner's neighbours, and
over the retreats on whole vectors. The table has the mean harm as a share of the best fixed z's, with 4 attackers of 20, over 20 steps of 25 draws.

| Defense, parameters | Best single try | Races | Races, less a standard error | Races with three times the tries |
| --- | --- | --- | --- | --- |
| DnC on 200 coordinates, 604 | 0.80 | 1.00 | 1.00 | 1.01 |
| DnC on 200 coordinates, 20,000 | 0.88 | 0.97 | 0.96 | 0.97 |
| DnC, 20,000 | 0.87 | 1.01 | 1.01 | 1.01 |
| Bucketing and Krum, 604 | 0.89 | 1.01 | 1.01 | 1.01 |
| Bucketing and Multi-Krum with too low an f, 604 | 1.12 | 0.98 | 0.98 | 1.01 |
| The same, 20,000 | 0.90 | 0.85 | 0.85 | 0.89 |
| Processor time a step in the first row | 68 ms | 609 ms | 659 ms | 1,658 ms |

We took the plain races. They lose where the defense is broken anyway, and the harm is the longest shift times a factor that varies widely: a few
draws then often favour a shorter one. The first test compared one draw in each of 20 steps, where a single rejection is 4% of the sum. The races
scored 0.95 there, so it now takes 25 draws in each step, with the same bound.

## What each try sees

No try knows the draw of DnC or of bucketing. Against them each shift is tried under at least four draws, and the half with the most harm on average
goes on. That takes up to 600 tries, and about 65 more on the whole vectors, so tuning costs five to ten times as much.

| Defense | Is run on |
| --- | --- |
| On whole vectors, the default, of at most 1,024 coordinates | The inputs themselves, with each try rounded as it would be sent. |
| On longer ones, with CAF, SignGuard or a plug-in | The inputs themselves. Each of the tries costs what the defense does. |
| On longer ones otherwise | 1,024 fixed coordinates stretched to the true lengths. The attack stops 4% short of the result. |
| Slice by slice, or on each coordinate | 4 fixed slices, with each try rounded as it would be sent. |

With `sees = "all"` a try also holds what resting attackers and other tables send, and so does `fang_krum`'s Krum. Tables that try the
defense craft last, in their order, and the first of several with the same built-in search aims for all of them. Some inputs are not known yet: those of a later table with
another search, of a plug-in that declines or has its own `write_input`, and of resting members of a table with `sees = "coalition"`. For each a made-up
input with the honest spread stands in, and a tuned shift stops 10% short. If the searches differ, each tuned table then [aims once more](bugs/tuned-cancels-other-table.md). With
`sees = "coalition"` the drafts stand for all other inputs. A search that lacks inputs in these ways can do less harm than the best fixed value.

An estimate from 1,024 coordinates may be rejected. So the attack then tries it and up to seven shorter shifts on the whole vectors, and
sends the best. Each try costs what the defense does, and the hosts hold a second copy of the inputs. No try is on the whole of a long vector against `mean`,
`centered_clip` or `norm_clip` with no first stage, which reject nothing, against a root set, or with `sees = "coalition"`.

## The rules in full

To save time, the search often uses a sample:

| Defense | The search uses |
| --- | --- |
| Coordinate-wise, or with `scope = "slice"` | 4 fixed slices |
| CAF, SignGuard, a plug-in, or any with at most 1,024 parameters | The whole inputs |
| A plug-in with `state` | The whole inputs and the true state. The best values are tried again from the state that they would leave, so the attack avoids being shut out |
| Any other | 1,024 fixed coordinates. The attack stops 4% short of the best value. If the defense can reject inputs, up to eight values are then tried on the whole inputs and its true state, except with a root set or `sees = "coalition"` |

No try changes the defense's state. But each is a call of its plug-in, which prints and writes as in any other.

A tuned table is refused beside another search in the same steps: `fang_krum`, the other tuned attack, or a plug-in's `try_vector`. Tables with the same search aim as one.

A tuned attack can do less harm than the best fixed value:

- The peak may lie between two tries, and the tries ignore `jitter`.
- It does not know the random draw of DnC or bucketing. It averages over several draws, which costs five to ten times as much.
- It takes the honest mean for the root set's gradient, though it knows the true `root_loss`. It looks only one step ahead.
- With `sees = "coalition"`, the coalition's gradients stand for everyone's.
- Other attackers' inputs that are not known yet are made up, and the attack then stops 10% short.
