# replay-from-mark-needs-all-inputs

- **Found by** reckoning, in the design of [parents](../parents.md). Not seen on a real cluster.
- **Showed:** in a plan. Once a parent's copies are both gone and the aggregates since the mark are thinned, its replay recomputes every worker's inputs on one machine. With 512 workers and 60M parameters that takes
  up to 61 GB. Where no machine had that, the worker stayed out.
- **Cause:** a thinned aggregate comes back only from all its inputs, and each of those from its parent. So no plan can do with fewer.
- **Fix:** If a plan's inputs would take over three quarters of the free memory, the replay begins again with them in a mapped file without a name in its host's folder.
  The file is allocated first, since a full disk would otherwise kill with SIGBUS, which counts against the code. Without room for it the replay goes to the next machine, and the status [says why](lasting-error-not-shown.md).
- **Cost:** Disk for three inputs of each worker while it runs, a second start, and the disk's speed. That was not measured at 60M.
- **Test:** `test_a_replay_that_does_not_fit_in_memory_gives_the_same_parents_from_the_disk` in tests/cli/test_parents.py, where the free memory is made to read as none.
  The next test does so from the mark, with aggregates thinned and every copy gone. They replace an expected failure which asked for a plan without the other workers' inputs, and so could never have passed.
