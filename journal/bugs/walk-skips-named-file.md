# walk-skips-named-file

- **Found by** a model tester of the last fixes to files and identity.
- **Showed:** A walk of the project missed a file that `files` named, in a run's folder. No release had this.
- **Cause:** Only a run that was named itself was entered.
- **Fix:** So is one with a named file.
- **Cost:** None.
- **Test:** `test_a_walk_enters_a_run_that_has_a_named_file` in tests/plugins/test_links_and_walks.py.
