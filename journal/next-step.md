# The design of the next step

This is the design as it was before any of it was built, and every figure is an estimate from the prototypes unless it says otherwise.
[one-computer](one-computer.md) and [four-rounds](four-rounds.md) have what was built. One design serves one computer and many.
[group-sums](group-sums.md) has its arithmetic.

## What must change

A headline step on 32 cores has 3,200 core-ms if it is to take 100 ms. 0.5.0 spends 5,800 and leaves the cores idle for a third of the step.

| Work | Count | 0.5.0, ms each | Planned | In all |
| --- | --- | --- | --- | --- |
| A gradient, encoded and hashed | 384 inputs and 48 audits | 3.1 | 2.7 | 1,170 |
| A worker's Python and signature | 1,060 requests | 0.85 | 0.25 | 270 |
| Intake: copy, hash, distance, fingerprints | 385 | 1.0 | 1.15 | 440 |
| Moments and the weighted sum, checked | 385 | 4.9 | 0.9 | 350 |
| Signatures checked, the leader, the ledger | 512 | 1.0 | 0.5 | 260 |
| Craft, apply and hash the state | | | | 60 for each host |
| | | | | **2,550 with one host** |

That is 80 ms with no idle core, and 94 ms at 85% busy. So the goal needs both halves, less work and no waiting, and has little slack.
These are Emerald Rapids figures. Zen 5 did the intake and both passes in 1.1 ms, against 2.05 here.

## The step

```
intake   each input: copy, hash, its distance from the start, fingerprints
         each group, once its last input is in: exact moments, checked, rounded     (no round)
round 1  the groups' moments go to the stripes' holders, and the distances to everyone
craft    each holder crafts, encodes and hashes its stripes
round 2  each stripe's hash, and its share of the crafted vector's distance         (a few hundred bytes)
sum      everyone has the weights. Each group: exact weighted sum, checked, rounded
round 3  the sums go to the holders, who add the crafted vector's term
round 4  the rounded totals go to everyone, who applies and hashes them by stripe
```

Each further iteration adds the distances from the new point, one small round and rounds 3 and 4. Without an attack that crafts, rounds 1 and 2 carry only distances.
A machine of 16 sends 18 bits a value in round 1, 12 in round 3 and 15 in round 4: 10.5 MB. With the crafted vector, which trails, that is 12.4 MB.

| Decision | Why | Instead of |
| --- | --- | --- |
| Groups of 8 workers by id, each with its own unit for weights | No scale and no weight travels, which removes two rounds from each sum. A group can be added as it completes, while others still compute | Weights from the slice's holder. Adding each input on arrival cost 1.57 ms against 0.32 |
| Groups are placed whole. A split one sends exact sums to the machine of its first worker | The bits do not depend on the machines, and only a move pays | Groups by machine |
| The sum's unit follows the last result's length, and the step is summed again if that was too coarse | The only unit that kept 0.1% on every shape | The median scale, which was up to 9.5% off |
| Distances from the start are taken at intake | The bytes are in the cache then | A pass of their own |
| A digest is a root over the stripes' hashes, for inputs and states alike | Holders hash what they hold, and attackers sign a vector that is nowhere whole | Gathering the crafted vector first |
| Hosts go on by two guesses: that all who are awaited will be shown, and that the held sign the crafted vector | The leader's preview and seal, and the extension, leave the series. They come while the sums run | Two trips to the leader, and 13 ms of extension |
| Owners, audits, lent parents and the commit trail the step | They are a quarter of the work, and can fill the rounds' gaps | |
| Python runs only between rounds. Within one, native threads take stripes | [Every finer cut in Python lost](step-order.md#wrong-guesses) to the GIL. At 60M a stripe is large enough to send while the next is made | A generator for each stripe |

**A guess costs time and never a bit.** A result is keyed by the hash of the set of inputs that it rests on. It is used only if the leader's preview or seal names that set,
and is otherwise dropped. A group's sums are kept by its own members, so one late worker costs one group's pass again. Nothing is reported, adopted or stored on a guess.
The audits are still drawn from the seal, so no attack can know them earlier.

**What an owner checks** stays: the adding of the machines' sums for its slice, and for `audit.slices` slices the pieces themselves.

## Order of work

Each step is timed by itself, and keeps the simulator's promises.

1. The kernels, under arithmetic version 2: intake with fingerprints, and the group pass. Versions up to 1 get a plain NumPy rule, in one module for stored runs. Then the
   grid, the recount and their kernels go.
2. The worker: hash while encoding, and a request that is decoded, answered and signed with little Python. These change no protocol, so they can be built beside 1.
3. One host with three keepers. It needs no round at all, and shows the floor of the rest.
4. One module that reads as the step above, in place of `SpreadPieces`, `CheckedSpread` and `Combining`. Rules that need pieces keep the stripes exchange.
5. The two guesses, with the seeded simulator and a planted bug for each.
6. Frames keyed by round and stripe. Then loss, two levels beyond 16 machines, and the 60M hand-over.

## Not known yet

- How often a step is summed again for its unit. If often, the margin costs one more bit.
- Whether trailing work can be kept to the gaps by priority alone. [Audits at the seal](step-order.md) slowed the combine by 27 ms, since a worker's turn is 20 ms.
- Whether one commit in flight is enough at 100 ms. It takes about 14 ms after the verdicts, but those wait for the cores.
- Whether one host's loop can take 1,060 answers in a step. At 0.06 ms each it is two thirds busy, so the intake may need to leave Python.
