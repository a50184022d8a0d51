# What makes a table checkable?

A reviewer could verify one run, but nothing tied a `.tex` file to its 27 runs, and the best mean was bold even at 80.7 ± 0.2 against 80.6 ± 0.4.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does ± mean? | Still the standard deviation. The interval follows in brackets | Making ± the interval. Every caption written for an earlier export would turn wrong in silence |
| Which test? | A paired t-test against each rival. A claim that needs all its tests to pass needs no correction for their number | Wilcoxon's and permutation tests, which cannot reach 5% with under six seeds. A test against the runner-up alone, which a noisier third may beat on most seeds |
| Where does t come from? | mpmath, which PyTorch installs anyway, and which gives the same bits on any processor | SciPy: over 100 MB for one quantile |
| How are exports compared? | Made again by the rules of each release that could read the runs, and compared in full | By what the stored ones have, which [passed false tables](bugs/verify-believes-tables.md). By bytes, which fails every sweep of another release, and `runs.csv` wherever the folder is moved. By recorded hashes, which whoever edits a table can write too |
| Which runs are verified? | All in the folder | Only the listed cells, as first written. `report DIR` also counts earlier sweeps' runs, so a table could have rested on unchecked ones |
| How is the spec stored? | As TOML with each key in its place | `tomli_w`'s own order. It moves tables last, which changes the order of the axes, and with it each cell's name and folder |

## Trackers

A tracker's client may block, ask for a login or crash, so it gets a process that only reads the logs, or asks a node for a job's. A thread could not be ended, and a queue from the run would have to drop steps or grow.
The logs are the queue: a tracker that failed catches up from them later. A run's id there is the hash of its name and its first commit's time, which a resume and a second `follow` share, and a repeat does not.
Offline W&B cannot say which steps it has, so a resumed run sends all again under the same id. Nothing was tried against a W&B or MLflow server.

## Shards

NFS passes on only locks of files, and the folder's lock removes its file as it lets go, which shared holders cannot do. So each shard holds a lock of its own, and takes the folder's only to edit `planned.json`.
This was tried with processes on one computer, and not under Slurm or on NFS.
