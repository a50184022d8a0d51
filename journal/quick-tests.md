# Quick tests

**Problem.** The suite of 0.5.0 took 22 minutes on 32 cores, because every test reserved four.

## What the tests cost

One run of its 4,289 tests with 24 workers, with the processor time of each test's descendants read from /proc:

| Tests | Number | Sum of their times | Cores that one uses |
| --- | --- | --- | --- |
| Start etcd themselves | 282 | 6,000 s | 1.4 on average |
| All others | 4,007 | 4,800 s | 0.8 on average |

Some 130 of the others use a cluster that their module shares, or are cases of a test that starts one, and are marked
too. The largest single cost is a new process that imports PyTorch: 1 to 2.5 s, at every `run`, `simulate` and `verify`.
The stored releases that start no cluster take a quarter of the second row that way.

## Options

All on 32 cores. Other work ran beside the last two rows: about 15 cores of it when the last began.

| Schedule | All tests | Without most cluster tests |
| --- | --- | --- |
| Four cores a test | 22 min | |
| 24 workers, any test on any | 9:48 | |
| **Two cores for a cluster test, one for any other**, on 32 workers | 11:01, as `--quick` and then the rest | 3:17 |

No test failed in either. With 24 workers the number of clusters at once is left to chance, and the rule does not carry
to a small computer. Booking never runs more than one cluster for two cores, and on 2 cores it runs one test at a time, as before.

`--quick` used 3,600 s of processor time. With four workers on four cores, its tests without a cluster add up to
3,070 s. From that it should take 2.5 minutes on 32 idle cores, and all tests 9. Neither has been timed there.

tests/scheduling.py books cores with locks on a file, which end with a worker that dies and need nothing of xdist's
insides. `-n auto` leaves one core free, on which CI runs mypy. Cluster tests go first and the slow folders next, so
that short tests fill the end: alone, the cluster tests ended with a minute in which seven or fewer ran. A file of recorded
times would order them better, and go stale. Tests that share a module's fixture stay on one worker, which keeps its
cores between them.

Marks cannot go stale. An unmarked test finds an `etcd` on its PATH that runs the real one and leaves a trace, and fails
if it has left one. That sees through any depth of processes, as a patch in the test's own would not.

## Fixed costs

| Change | Gain, in processor time |
| --- | --- |
| Compile the package once, where `PYTHONDONTWRITEBYTECODE` is set | 0.1 to 0.3 s a process |
| Idle threads of OpenBLAS sleep at once, and those of OpenMP too | 1 s for a process that imports NumPy on 32 cores |

## Not done

- Forking the tests' clean processes from a starter that has imported PyTorch would save some 900 imports. But a starter
  keeps the folder and environment that it began with, and the tests would no longer take the path that a notebook takes.
- Importing PyTorch with the garbage collector off takes 1.35 s instead of 1.75. Only the starter does so.
- Confining a test to the cores that it has booked would change the timing of the fault tests.

## Wrong guesses

- That cluster tests need four cores. They mostly wait.
- That a plug-in named with `-p` is asked before xdist how many workers to start. It is asked after, which is why the
  figures above are for 32 workers and not 31.
