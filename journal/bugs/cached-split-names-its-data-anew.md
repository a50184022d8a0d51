# cached-split-names-its-data-anew

- **Found by** a model tester who compared releases.
- **Showed:** Seeds with equal examples were reported as variants, if `load` had just drawn a split and kept it in a file.
- **Cause:** The call that names the data read the check's own split, in its shadow folder, which no run used.
- **Fix:** If that call and the run's differ, the data is named by a call with a new shadow, which sees the folder as the run's call left it.
- **Cost:** None beyond [data-saved-between-loads](data-saved-between-loads.md). A `load` that writes and also draws at random is not refused for a save just after its run's call.
- **Test:** tests/plugins/test_saved_meanwhile.py, and the find's script.
