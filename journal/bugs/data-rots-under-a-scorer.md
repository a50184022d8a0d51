# `simulate` and the scorer used their data without its hash

- **Showed:** Rot in a run's arrays while it ran gave wrong steps or scores.
- **Cause:** Only hosts held their training data in memory. All else mapped the files, which had been checked only as the run started.
- **Fix:** Every task reads each file once, when it first needs it, and holds those very bytes against the manifest. Later rot changes nothing. Earlier rot fails
  a run with the file's name, and ends a job's scorer, whose next start mends the file. A training set that is too large to hold is checked block by block,
  as on hosts, and so are a branch's parents.
- **Cost:** `simulate` holds the training set, and a scorer the test set. A host's workers are not given the manifest, so their fork server relies on the
  check that was made just before it started.
- **Test:** tests/host/test_rotting_bundle.py.
