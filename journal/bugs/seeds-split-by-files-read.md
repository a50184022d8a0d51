# seeds-split-by-files-read

- **Found by** a model tester who read the change to pinned files.
- **Showed:** Three seeds of an attack with a file for each attacker became three rows of one seed. So did a cache that `craft` makes. 0.4.0 gave one row.
- **Cause:** Runs are kept apart whenever each has read something that the other has not.
- **Fix:** **Tried and undone.** Of files that steps read, only those whose name both runs came to were compared. The next tester then had two runs averaged in silence that had each read the newest of `factor-*.txt` (other-file-in-step-averaged), and files of one name in a folder for each worker still split seeds (seeds-split-by-namesake-files). Nothing tells whether the seed chose a file. A split is seen and a wrong mean is not, so the split stays.
- **Test:** tests/plugins/test_files_by_seed.py, as expected failures.
