# Holding a new version to what a release stored

Runs are evidence for papers, so a later version must open and verify them. Every other test writes and reads with the
same code, and would pass if both sides changed together.

| Option | Why not |
| --- | --- |
| Check out and build the release in the test | Needs the git history and a compiler, and minutes in each run |
| Store only the model hashes | Guards the arithmetic, but no format |
| Store small runs and a queue that the release's own code made (chosen) | Half a megabyte for each release |

`tests/releases/make.py` stores 14 simulations that cover every rule, a finished and a stopped cluster run, and a queue
with a finished, a cancelled, a running and a waiting job. From 0.2.0 on it has more waiting jobs than get a
bundle ahead, since a changed default would reach the last of them. The keepers' etcd folders are in it. They are small because a
keeper that stops gives back the space of etcd's log. The stopped run and the queue's jobs must end with the model hash
that the release's `simulate` reached. Submitting again under the old key must give the old id, which fails if a new
default changes the bytes of a submission.

From 0.3.3 on the stopped run and the queue's jobs have an attack plug-in, which sends true inputs before the stop and lies
after it. Every archive's clusters name the same ports, so their tests once ran one at a time, and each release added a
minute. Now all but the newest are told to move to free ports first.

The archive was meant to verify on any processor, as all but one run have native gradients. Asking what CI's processor
would say showed that it did not: see the first row of [assumptions](assumptions.md).

From 0.8.0 on it also has a sweep with its exported tables, a search, and a run whose 1,025 workers share slices. Among the
simulations are a defense on `inputs` with a state and suspects, one that needs `env` and `outputs`, and FedAvg by epochs.
The variable is set only while the archive is made, so `verify` and the resumed job must take it from the run. That archive
comes from a Zen 5. It was checked with the kernels held to AVX2, and with MKL told that the processor is Intel's.

## Input that nobody had tried

Worker frames, records and labels were fuzzed already. Fuzzing every other file that is read found five ways to a
traceback: a number of over 4,300 digits in TOML, deep brackets in `--set`, an `.npz` with an unknown compression, a torn
`.npy` header, and deep nesting in `metrics.jsonl`. etcd's log, the manifest, the log of commits, lab files and
submissions held.

Specs, a cluster file, a table and a text were also written again in 166 ways that people save them. None was misread.
Columns in another order, and other spaces or quotes in a text, are other data and give other bits. Three refusals did not
name their cause: a no-break space in TOML, and a table that is empty or has only its header.

Reading the reports' code found a wrong answer that no variant would: runs were told apart by their data's path, so runs
from before and after an edit of the file were averaged as seeds.
