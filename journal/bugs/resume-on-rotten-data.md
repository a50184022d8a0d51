# resume-on-rotten-data

- **Found by** a reading of how a host restarts, for [large-training-set-rots](large-training-set-rots.md).
- **Showed:** `run` and `simulate` resumed on a changed `bundle/arrays/train_x.npy`, and finished. Under `run`, a host that restarted took the rot over too.
- **Cause:** Only a job's bundle was held against its manifest. A resume compared the data with its source, but only with a file that was still there.
- **Fix:** A resume hashes the arrays and refuses, naming the file. So does each start of a host, which waits until the file is back.
- **Test:** tests/cli/test_rotten_arrays.py.
- **Cost:** One more reading of the arrays for a resume, and for each start of a host. A `simulate` that is under way still maps its arrays.
