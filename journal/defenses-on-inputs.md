# How does a researcher's defense run about as fast as a built-in one?

A `defend(rows)` of three lines took about 5 s a step in the main job, and made no step in 80 s on 16 machines. It needs 4 GB of float32 in one process, and the built-in rules
never bring the inputs together. `defend(inputs)` gives a plug-in their operations.

## Who runs the function

| Option | Between machines, for each vector | Chosen |
| --- | --- | --- |
| Two hosts run it, and tell the others each request | A point of 8 MB goes from one host to all others | No |
| Every host runs it on whole vectors | The join that a built-in's result needs anyway, and one small round for each request | Yes |
| Every host runs it on its own slices | Nothing more than a built-in | No: `np.linalg.norm(vector)` would silently depend on the machines |

The small round compares a hash of the request. Without it, hosts that disagree would wait for each other's frames, and not fail with a reason.

Every answer is kept for the step. That one list serves four ends: a process that is killed or paused is replaced with no exchange, a lone host's second call costs no pass over the
inputs, the check against a fresh process costs none either, and `by_coordinate` reaches other processes without pickling a closure. Each of those replays `defend` up to that request.
Threads in one process would have been simpler, but they share the GIL and the global generators.

## Which exchange

The plan was to learn from a trial whether a function needs only sums. A function that takes the median at step 500 would then have to fail the run, or make the hosts agree on a switch.
Instead every step begins on `sums`, and the first request that needs pieces gathers them by `stripes`, there and then. Both exchanges leave the same plans for the owners, so nothing is redone.
A function that always needs pieces pays for the lab's moments as sums, about 4d bytes beside 25d.

The trial remains only to tell that an old function takes `inputs` for an array. It ignores any other error, since its step is made up.

## What is checked

| | By the hosts | By the owners |
| --- | --- | --- |
| Sums, medians and trimmed means | As for a built-in | Each remakes its slice of every one, against the checksum of what the function got. On `sums` that is the drawn slices' owners, and the others finish the last sum |
| Distances, products and samples | Twice, as for a built-in | No, as for a built-in |
| `by_coordinate` | Twice, the second time in reverse order | No: they lack the closure, and the vectors that it may hold |
| The function's own arithmetic | On every host, or twice on a lone one | No |

## Figures

The median step of examples/main.toml in ms, on 32 virtual EPYC cores, in three turns of 40 or 50 steps (`bench/plugin_steps.py`):

| | Built-in | examples/nearest_mean.py | examples/centered_clip.py |
| --- | --- | --- | --- |
| A computer that was short of real cores | 279, 281, 279 | 278, 338, 307 | 292, 321, 278 |
| Another, short of them in the first turn | 230, 165, 167 | 238, 235, 222 | 275, 200, 218 |

In one run each there, `flame` took 626 ms, `fldetector` 325 and `rlr` 1,024.

These came together, and were not timed apart: sums on the grid, steps begun on a guess, the second call beside the next inputs, distances from `start` taken from the intake's notes,
and no pass for a bound that is infinite anyway.

After those runs a vector from the plug-in lost two of its copies, and a result that the owners are told is shared once, not once for each drawn slice.

## Between machines

On 16 machines examples/nearest_mean.py took 2 to 3 times the built-in's step. These are counts for the main job on 16 hosts in one process (tests/host/test_rounds.py), up to the state on which the next inputs are asked.
**The change was not timed on real machines.** It keeps every bit.

| | Rounds in series | Frames from a host | MB from a host |
| --- | --- | --- | --- |
| The built-in centered clipping | 3 | 45 | 9.6 |
| examples/nearest_mean.py, before | 9 | 180 | 13.7 |
| ... with its first mean rehearsed, and no wait for a request that needs no frame | 8 | 165 | 13.7 |
| ... and the agreement on its result awaited only before the report | 7 | 165 | 13.7 |
| examples/centered_clip.py with one iteration, now | 5 | 120 | 1.3 times the built-in's, on a smaller model |

- The plain mean is [rehearsed](three-rounds.md#three-rounds) in the plug-in's place, so it arrives with the crafted vector. The plug-in gets it only if it asks for exactly that sum.
- An answer that is at hand is right whatever the others have asked. So the hosts' hashes are compared before the next frame is taken, and at the latest before anything is reported. A step that is already sealed still waits that last round.
- **Failed:** packing the second vector against the first, in place of `start`. It took 4% more bytes.

**What is left is mostly the rule's own.** It needs a mean, distances from that, and a second sum: after the built-in's three rounds come the distances, the chosen inputs' largest scales, their sums and the join.
The scales could go only if every host had all inputs' scales, which is 1 MB more. Packing, the early start and steps on a guess already applied.
Under a profiler the defense took 85 core-ms on a host: 35 for the second sum, 13 for the distances, 10 for the joins, and about 15 for the vectors' copies and checksums and the talk with its process.
A rule of two sums will hardly come within 1.5 times one of a single foreseen sum while the links set the pace, since its bytes alone are 1.44 times as many.

## Whole rows

With four hosts, the leader or another host was lost right after steps 1 and 2. Those steps compare a fresh process, whose 4 GB of shared memory stayed mapped in a cycle of references.
The collector then freed it on whichever thread allocated next, such as the loop's. That took about 1 s for 2 GB, and a host is evicted after 0.5 s. Its successor began with the same checks.
The first guess had been the limit of 10 s on a sealed step. The mapping now goes when the channel closes.

The second of a step's two calls is now the one in a fresh process, so no third is made, and `simulate` no longer combines everything again. A lone host makes both at once,
and decodes each input from where it lies into the plug-in's memory. Between machines, equal inputs travel once.

The three lines then took 1,880 ms a step in one run, where the function alone takes 1,030. The aim was the calm step and 1.2 times that, about 1,450.
Two calls that each decode and copy 4 GB at once probably slow each other. Between machines, up to 1 GB must still reach each of two hosts, so that aim is out of reach there.
The scheduler needed no change: it already gives the main job the fewest machines that outlive the loss of one.

## The published rules

All three were first written from memory, and then held against their sources. The papers' own text was not at hand.

| Rule | Source | What differed |
| --- | --- | --- |
| FLDetector | zaixizhang/FLDetector | It decided on less than a window of scores if `from_step` was early. The gap takes the log of the references' mean, not the mean of their logs. Both now follow that code |
| Robust learning rate | TinfoilHat0/Defending-Against-Backdoors-with-Robust-Learning-Rate | Only that its mean is weighted by examples, which with equal shards is the same |
| FLAME | No code by its authors was found. Quotations of the paper, and zhmzm/FLAME | Cosines are between the workers' models, and were between their updates. That kept an update that was only 20 times too long. They come from the inputs' distances and products with the model, since cosines of models are all 1 to six digits |

- Rounding to 8 bits changed the robust learning rate's decision in 2.7% of the coordinates, or 1.7% with momentum (20 workers, θ = 8, step 20 of an MLP).
- FLAME's HDBSCAN comes down to single linkage. On 300 random cases it gave the same members as scikit-learn's, so the project needs no such library, whose last bits might differ between hosts.
- FLDetector at first also predicted the inputs of workers who had missed steps, from their last. Their errors were larger, and in a test with no attacker three of them were dropped. Only consecutive steps count now,
  so partial participation would leave most attackers without a score, and is refused.
