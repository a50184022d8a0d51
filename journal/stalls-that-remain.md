# Stalls and gaps that remain

None of these changes a result. Each says what was measured, and what was only considered.

## What was attempted

The aim was that each row under "Stalls" and "Disk and memory" of the [known issues](../docs/known-issues.md) be gone, or have an attempt that failed. **That is not met.**
Of 15 rows, six were worked on and shrank, one was searched for in vain, and eight had no attempt of their own.

| Row | Attempted since 0.7.0 | What is left |
| --- | --- | --- |
| A plug-in's first dispute | [Yes](repeats-paid-ahead.md) | Early disputes, and runs that have no matched repeats |
| A returning machine | [Yes](planned-moves.md#make-before-break) | An attempt still begins on a committed step. 60M parameters were not timed again |
| Robbed machines | [Yes](every-input.md), and [relief only where it pays](planned-moves.md#relief-where-it-pays) | [128 such machines](many-workers.md) were only measured |
| A crash of examples/real.toml's host | [Yes](planned-moves.md#a-large-models-crash), at 10M parameters | That job itself was not tried |
| A flapping link on crowded cores | [Yes](bugs/crowding-hides-flapping-link.md), with two changes that failed | It takes half a minute |
| Gaps of over 10 s | [Two causes](planned-moves.md#two-waits-of-10-s) are gone | None was sought at 60M parameters |
| Memory that grows | [Sought](#memory-that-grows-with-evictions), and not found | All of it |
| A replay that meets a corrupt disk | No. [Considered](#a-replay-that-meets-a-corrupt-copy) | |
| A hung home folder with a data set's cache | No, and it was never reproduced | |
| A host without the keepers' stores | No. [The leader could evict it](bugs/host-without-stores-stalls-mark.md), which changes the protocol | |
| A first draw that is all silent | No | |
| Slow starts on saturated cores | No. [The work on them](crowded-cores.md) is earlier | |
| A machine that hardly runs | No. What is left follows from [the earlier fix](bugs/crowding-keeps-slow-machine.md) | |
| Disk for a plug-in's `state` | No. [Considered](#disk-beyond-what-was-foreseen) | |
| An extension's checkpoints | No. [A fix and a refusal were considered](#disk-beyond-what-was-foreseen) | |

## Workers' logs after a power loss

A sync of each log in each step was measured: 512 appends of 21 bytes, synced by 64 threads, took 0.14 to 0.28 s on a shared disk. A step of the
main job takes about 0.15 s, and etcd syncs to the same disk. Rarer syncs would still lose the last entries. One file that the host syncs would
not be the workers' own evidence. So the logs stay a true beginning of the steps, and a rejoin says where each goes on.

## A returning machine holds up a step

Its new workers are awaited for up to 3 s, which grow with the model. The simulator shows that with workers whose first input takes 2 s.
Not awaiting them would drop honest inputs that the other machines were delivering, which changes the experiment to save time.
Workers that warm up before their host is admitted would avoid both. That was not built: in the main job on 16 machines, the first inputs took only 1 to 18 ms longer than later ones
on three machines of four. The step is late because [an attempt begins](planned-moves.md#what-stands-in-the-way).

## A replay that meets a corrupt copy

It plans again, at most twice, and then counts only on files that it has just read. Reading every copy before the first plan would avoid that.
But every replay would then fetch its parents twice, or keep them all in memory. That was not built.

## Memory that grows with evictions

A run of 16 workers and 52,000 parameters on four hosts had one host paused for 1 s, 48 times in turn. The figures are private memory, in MB.

| Pauses | Step | Hosts | Keepers | Workers | etcd |
| --- | --- | --- | --- | --- | --- |
| 0 | 292 | 217 | 91 | 439 | 137 |
| 4 | 426 | 232 | 91 | 441 | 142 |
| 24 | 814 | 236 | 94 | 443 | 154 |
| 48 | 929 | 240 | 94 | 443 | 169 |

The hosts' shared memory stayed at 9 MB from the twelfth pause on, and they gained two threads. So no large leak goes by the number of evictions alone. This run was too small to show one that goes by
the model's size, as [first seen](faults-from-outside.md), and too short for the [workers' growth](long-run.md). Both are still untraced.

## Disk beyond what was foreseen

Both were only read through, and nothing was built.

- **An extension's checkpoints.** Their intervals are in the manifest, which starts the chain, and in every keeper's label. Refusing such an extension would refuse doubling the main job.
  A refusal only beyond twice the budget would spare that, but also the run that shows the issue, at 1.87 times.
  A fix must give each extension intervals of its own, in the hosts, the keepers' thinning and `verify`.
- **A plug-in's `state`.** The check could weigh it, but a state may grow with every step. The scheduler already weighs a job's steps as it runs, so only jobs that start before that are exposed.
