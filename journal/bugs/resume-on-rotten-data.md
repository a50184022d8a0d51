# resume-on-rotten-data

- **Found by** a reading of how a host restarts, for [large-training-set-rots](large-training-set-rots.md).
- **Showed:** `run` and `simulate` resumed on a changed `bundle/arrays/train_x.npy`, and finished. Under `run`, a host that restarted took the rot over too.
- **Cause:** Only a job's bundle was held against its manifest. A resume compared the data with its source, but only with a file that was still there.
- **Fix:** A resume hashes the arrays and refuses, naming the file. So does each start of a host, which waits until the file is back.
  Frozen weights count as arrays, and a branch checks those that it copies. A run that is over is not hashed, so a sweep's finished cells cost nothing.
- **Test:** tests/cli/test_rotten_arrays.py.
- **Cost:** One more reading of the arrays for a resume, and for each start of a host.
- **Left at the time:** A scorer, and a `simulate` that is under way, map their arrays. Holding them would multiply a sweep's memory, and a check that ends the
  process would fail a simulation. The expected failure is in tests/host/test_rotting_bundle.py.
- **Fixed since:** A task's files are read once, and against their hashes (2a30e461). That test passes.
