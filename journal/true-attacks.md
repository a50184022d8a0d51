# When an attack is what its paper says, and when it has struck

Model testers of 0.7.0 found four ways in which a defense looked robust because the attack was weak or absent.

## Min-Max

It sought the honest diameter among the 16 inputs farthest from the mean. On a sorted split those are all of one class, so the shift was 0 in 6 of 9 steps with 256 workers.
It now measures all pairs, with Krum's kernel. Pruning by the triangle inequality was not built: in many dimensions a distance is near √(r₁² + r₂²), far below r₁ + r₂, so next to no input drops out.
Min-Sum was suspected too, and is exact: its sum depends on the distance from the mean alone. tests/attacks/test_at_scale.py holds every crafted attack to NumPy with 320 workers on three splits, and found nothing else.

## "tuned" and a defense's state

Tries began from an empty state. Giving them the true one is not enough: many defenses judge by the reputation so far, and update it afterwards. The best shift for this step then gets its senders shut out.
The mean distance of the aggregate over steps 11 to 25, with 4 attackers among 20 and one seed:

| The defense shuts out | z = 1.25 | z = 1.5 | True state | And one step ahead |
| --- | --- | --- | --- | --- |
| While a decaying score is high | 0.098 | 0.112 | 0.094 | 0.175 |
| For good, after three outliers | 0.108 | 0.114 | 0.044 | 0.156 |

So a shift is tried a second time, from the state that it leaves, and scores `0.05 × now + 0.95 × min(now, next)`. The plain minimum would pass up a single step that wrecks the model. The plain sum buys one large step with a ban.
The weight is a constant, since the steps that remain change when a run is extended. The second try scales all inputs by 31/32, because a defense may divide by their change. Done for every shift it doubled the calls, so it is done only for those that could still be the best.

A wrong guess: one try would show whether a plug-in has state. A list of banned workers stays empty until it is too late, so the signature decides.
FoolsGold keeps the search on a sample, and only its eight confirming tries get the state. Sixty whole tries would cost several times as much, and equal senders get no weight from it whatever they send.

Two different searches aim in turns and find only a local peak. A joint search would take 60² tries, so they are refused.

## Strikes

A strike is an input that differs from the honest one. Computing each attacker's true input would tell, for a second gradient. These cost less:

| Attack | How it is known |
| --- | --- |
| Poison in secret | The batch is compared before and after |
| Poisoned data | The bundle marks the changed rows, and the scorer repeats the draw. Workers do nothing more. With rows added or dropped every batch is another one, so only those rows count |
| A coalition that sees one draft | If the vector is that draft, the lab declines as a plug-in may. Only marking it would leave the worker to be convicted for a bare gradient |
| A copy of a draft, without momentum | The worker does compute its true input |

Each step records the tables that struck, since workers may be in several. `from_step` beyond `steps` is marked and not refused: a run may be shortened for a trial, or extended later.
