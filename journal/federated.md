# Federated learning as the field runs it

A model tester who tried cross-device FedAvg found no weights by examples, no epochs, no local optimizer and no way into a worker's training.
A Flower client ran only by loading its own data, and `label_flip` then did nothing.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What divides (start − end) under epochs? | `local_rate` × epochs, the same for all. The weighted mean is then FedAvg's model, and the default rate follows from the spec alone | A worker's own number of steps, which is FedNova and not FedAvg |
| Who knows a shard's size? | The bundle. Owners get the weights as a plan | The worker's word, which an attacker would inflate |
| How is a large shard not late? | One factor for the run, from the shards' sizes: the most batches over those of the worker who could complete a quorum. It stretches the deadlines and a referee's limit | Requiring `late = "wait"`, under which one silent worker stalls the run. A factor for each draw would be tighter, and matters only while somebody is silent |
| What does `train` get? | The module, with values of its own for the call. Its hooks, modes and frozen flags are put back afterwards | A deep copy, whose closures [lead to the original](bugs/own-train-skips-hooked-layers.md) |
| How does the spec know of `train`? | Reading the spec sets `local_optimizer = "own"` from the file's source. Rates, identity and refusals then need no import | Asking the loaded module, which a submitting client and a report may not run |
| How are attackers always drawn? | The lab gives the protocol a function: who goes first in a step's line. Only the draw calls it | A list in the spec, which would need the lab's schedules below the wall |
| Which Neurotoxin? | The paper's: the last aggregate, which every replay has | The authors' code ranks by a clean gradient, a second pass that also depends on whose clean data is assumed |

An epoch's short batch gets a native stack of its own size, so an MLP keeps the same bits on every processor.

## What went wrong

- The weights of the running statistics travel as a last column. A replay has no exchange, and took the count of batches in that place for the weight.
  That is nearly proportional to the shard's size, so the error was 0.1%. The comparison of a cluster's hash with a simulation's found it.
- FLAME rebuilds each worker's model from its input, and knew only local steps. It is now in the test of pairs with epochs and `train`.

## All draws of the test of pairs

With `DRAWS=all`, all 87 draws pass. One of an earlier list of 78 had seemed to fail before it built its bundle, in a run that ended early and whose output was not kept. All 78 build their bundles now, so **that was not reproduced**.
The guess had been BatchNorm on an epoch's last batch of one. It was wrong: no shard of those draws leaves one example.

Local AdamW had been given a tolerance of 2e-4. It hid no difference: in the 36 draws of both lists the worst weight is off by 8e-6, and most draws by under 5e-7. But it would have passed a beta2 of 0.99 in 18 of 19 draws,
and a weight decay of 0.01 in 6. So it is gone, and a test on given gradients holds `eps` and both betas.

## What is left

- With epochs the sweep [beats the plain loop, but not its pool](../docs/figures.md#fedavg-beside-a-plain-loop). `bench/plain_fedavg.py --epochs 1 --rounds 3 --turns 3 --data FOLDER` times them in turns. Earlier the sweep took 77 to 85 s on 32 cores
  of an AMD EPYC, with 6.5 of them busy on average. A round waits for its largest shard and that one's audit, each on one core.
- A worker with a large shard that misses a deadline through a fault is not awaited for 16 steps, and is seldom on time meanwhile.
- `sweep.control` has no trigger to score. A cell with `count = 0` gives the clean model's rate.
- `flwr` holds Typer and Rich back, so it is not among the test dependencies. Without it, the example's test stands in for its base class.
