# Stalls and gaps that remain

None of these changes a result. Each says what was measured, and what was only considered.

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
  A fix must give each extension intervals of its own, in the hosts, the keepers' thinning and `verify`.
- **A plug-in's `state`.** The check could weigh it, but a state may grow with every step. The scheduler already weighs a job's steps as it runs, so only jobs that start before that are exposed.
