# sweep-rolls-back-own-log

- **Found by** a model tester.
- **Showed:** Eight jobs each added an entry to one `notes.json`, under a lock, and two entries were left. With `np.loadtxt` at the top, later jobs failed.
- **Cause:** Each job's first read gets the pinned copy, and a pin is released only in the job that writes the file.
- **Fix, in part:** A file that is only named is pinned when the job is prepared, so the job sees what was written until then.
- **Test:** That of job-pins-what-native-code-never-read.
- **Left at the time:** Jobs that are prepared before another one writes lose its entries: five of the eight were left. Notes that are read at the top are
  still those of `submit`, or fail the job if `np.loadtxt` reads them. Until a plug-in writes a file, nothing tells it from a config that was edited,
  and giving the file itself would let a job's machines read different configs. tests/test_known_issues.py shows it.
- **Fixed since:** [A run holds one snapshot of its plug-ins' files](../one-snapshot.md), and [compares them as parts](../experiment-identity.md).
