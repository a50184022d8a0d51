# What faults cost, seen from outside

`bench/faults.py` starts a real `turncoat run`, signals its processes, and reads only its files and status. Unless
said otherwise: 512 workers, 2M parameters, 32 cores that were shared with other work.

## One paused worker cost three steps' time

A worker was paused for 2 s in every 5. The guess was that the deadline for inputs would be the cost. It was not. A worker
spends most of a step asleep with its input already sent, so four pauses of five caught it as the *owner* of a slice. Its
host had the result already, and still waited a whole deadline for the signature: the audit phase took 460 to 600 ms
instead of 70.

| Host waits for its last owners | Share of calm speed | Longest step, in medians | Other load |
| --- | --- | --- | --- |
| The whole deadline | 70% | 2.54 | heavy, and changing |
| The whole deadline | 89% | 2.89 | 39% before, 10% after |
| A quarter of it, once all but 3.5% are in | 95% | 1.87 | 16% before, 19% after |
| The same, other victims | 79% | 2.73 | not sampled; the median step itself rose by 29% |
| The same again | 145% | 2.21 | 18 cores during the calm control |
| The same again | 93% | 1.57 | a steady 4 to 8 cores |

Workers run in the idle scheduling class, so any other program takes their time first, and a ratio means little unless
the other load is steady. The 79% was probably that, but its phases were not kept, so it is unexplained.

The early stand-in counts as no miss, since a merely slow owner would otherwise stop being awaited for its inputs. The
headline still had all its slices signed by owners and all its audits answered by peers. The rule was
[removed](step-order.md#what-the-new-order-broke) once checks and inputs came to be asked for together.

## Two referees on one machine are one opinion

A test model scaled its logits by 1.001 on one machine of four, but only once training had begun, so that machine passed
the probe. By step 3, 8 of 16 honest workers were convicted of false accusations. Both referees ran on the *target's*
machine, shared its arithmetic, and outvoted every honest auditor elsewhere. Now an accuser's second recomputation runs on
the accuser's own machine, with the parent that it borrowed, and a disagreement ends the run and convicts nobody.

A model that was wrong in 2% of its calls got one or two honest workers convicted in two runs of three, before two referees
disagreed. One bad draw against two good ones is exactly what a liar looks like, so no rule can tell them apart. Such a
run's summary lists its convictions as void.

## Fifty kills

The first schedule never waited for a recovery, so all 50 kills fell within 26 steps and mostly hit processes that were
still starting. Now half of them wait for fresh commits and land inside a step. Every run so far, under either schedule,
had the calm run's model at every step.

## Speeds that the computer's drift decides

On 3dffc02 the flood made 62.8% of calm speed, and a paused worker on the stripes exchange a step of 2.75 medians. Turns on another shared
computer then missed too: the flood in all three runs of 0.3.2 (79 to 84%) and in none of 3dffc02 (90 to 94%), which has the same protocol,
and the paused worker twice (88%). Six more floods on 3dffc02 made 80, 93, 96, 97, 111 and 115%, so a flood can also seem to help.

In blocks of ten steps a calm run took 185 to 332 ms a step, with next to no time stolen. Neighbours slow a core without taking it.
In the run of 80% they began to take 0.7 cores halfway through the calm stretch, whose steps went from 263 to 323 ms; the flood's took 365. Both
scenarios compare stretches that are 20 s or more apart, and cannot resolve 10 or 15%. They were kept as they are, and two were added
that alternate 15 times. For the flood, a calm run and one that is flooded throughout are paused in turns.

| In turns, twice | Share of calm speed | Single turns |
| --- | --- | --- |
| The flood | 93.2, 92.8% | 66 to 139% |
| A paused worker, stripes | 95.5, 97.8% | 82 to 120% |

So a flood costs about 7%. In the run of 62.8% a flooded step took 441 ms, and a calm one in the next run 426. But drift does not explain all of it. It had a step of 3 s, lacked as many inputs as one machine
sends in a step, and its hosts grew by 1 GB. Its logs were not kept. Pausing hosts until they were evicted added 0.4 to 0.5 GB each
at first, with a flood or without, but no step took much over 1 s. The likely cause is a host that other tenants held up; they took 1 to 4.5 cores
in the minutes after. That is not confirmed, so this miss is still open.

The growth slows but did not stop: 5.4 GB in hosts and keepers at the start, 6.8 after 4 evictions, 7.1 after 24 and 7.3 after 48. The
first part fits blocks of new sizes, which the arena keeps for reuse. The rest was not traced.

## The rest

| Scenario | Result |
| --- | --- |
| A machine of 8 paused or killed, the leader's too | Longest wait for a commit 0.64 to 1.14 s, workers back in 0.9 to 4.4 s. Under heavy other load, with calm steps of 0.6 s: 1.57 s and 6.9 s at worst |
| 128 flood and accuse falsely | 92% and 95% of calm speed, 192 kB of records and logs a step, memory within 0.5% over 80 steps. The cheat was convicted 2 steps after it began. Under heavy other load, about 75% |
| 170 silent, then 171 | Every step had 342 inputs. Status named the stall after 3.9 s, and commits resumed 1.2 s after the worker did |
| 170, 171 and 256 lie at once and cover up | All were convicted in that step. With 170 it went on, and with more it stalled before the step |

The disk seemed at first to grow by 1,392 kB a step under the flood. The count had included thinned aggregates that wait
in `scratch/` for reuse.
