# optional-file-averaged

- **Found by** a model tester of the clients.
- **Showed:** A run whose model found no `config.json` was averaged with one that had it, and no longer verified.
- **Cause:** Only files that exist were pinned.
- **Fix:** A failed `open` at the top or in `build` pins the file as absent, unless that call goes on to make it.
- **Test:** `test_an_optional_file_stays_missing_for_the_run_that_lacked_it` in tests/plugins/test_read_files.py.
- **Left at the time:** A plug-in that asks `os.path.exists`, which no audit event shows, or that first looks in a step. See tests/test_known_issues.py.
- **Fixed since:** [A run holds one snapshot of its plug-ins' files](../one-snapshot.md), and [compares them as parts](../experiment-identity.md).
