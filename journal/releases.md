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

## The checks of 0.8.0

| Check | Outcome |
| --- | --- |
| The README's first command in a fresh clone | It finishes, and convicts the 8 attackers |
| A wheel built from the sdist, in a new environment | A run with two plug-ins verifies, a job finishes, and the dashboard's page, scripts and style are served |
| The same from a git URL | Two runs verify. The one with plug-ins has the wheel's model hash |
| A cluster of 0.7.0 with one job running and five waiting, three of them with plug-ins | All finish after the upgrade and verify, but for the case below |
| A simulation and an exported sweep of 0.7.0 | The sweep verifies, gives a report, packs, and resumes with no new cell. The simulation is the case below |

Two of those jobs read an environment variable, which the first try unset at the upgrade. Both went on with the default, so the running one
no longer verified. 0.7.0 stored only the value's hash, and compared it only as it built the bundle. With the variable left on the nodes, both reach
the model of 0.7.0's `simulate` and verify. `verify` of such a simulation asks for the variable, under either release.

`./set-up` spent most of its time compiling C and Python on one core. It now does both on all, and leaves as many `.pyc` files.
Leaving those out was no option: a process that may not write them would compile PyTorch again at each start. The gain was not timed on a quiet computer.

### The scripts of earlier bugs

Of 298 scripts, 202 found the product right and none showed its bug. 6 had no verdict, and **90 were not run** before the release, for lack of time.
They ran on 1166b651 or aed66247, two or three to a set of two to four cores. That was a wrong guess: crowding cost seven verdicts, and those ran again alone on 265b7ac8.

| Scripts | Outcome |
| --- | --- |
| All 17 of the bugs that were open in 0.7.0 | Right |
| crop-pads-with-grey | Right, but only since `data.kind` is missing. With `kind = "images"` it is right too |
| planned-delayed-label | It takes the first line of progress for a cell's end. A copy that waits for that end is right |
| outage-during-prepare-wedges-job | It decodes etcd's values without the checksum that they have had since 0.5.0 |
| etcd-3.5-cannot-move, branch-of-old-run-changes-sums, upgrade-changes-waiting-jobs | They need etcd 3.5 or release 0.3.3, which were not set up |
| upgraded-job-reads-live-file | We cut its run short |
| cut-off-machine-gets-jobs, top-ups-wait-in-turn | Right, once our set-up had `nft` and no stray variable |
| partial-leaders-resign, removing-last-machine-is-a-crash, false-stall-in-results, stopped-run-fails-verify-after-a-kill, copies-resumed-together-stall | They timed out waiting for steps on crowded cores, and are right on four cores of their own |
| removal-with-spare-drops-leaver, replaced-etc-hosts-stalls-job | On crowded cores, a removal took over 200 s and a restarted keeper over 60 s. Both are right on four cores of their own |
| Not run, of the bugs before 0.6.0 | All on wrong steps (23), hangs (23), security (7), other promises (17), and numbers and disks (11) |
| Not run, of those of 0.6.0 | Nine of the ten on other promises |
