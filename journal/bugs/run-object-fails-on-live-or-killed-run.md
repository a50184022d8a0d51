# run-object-fails-on-live-or-killed-run

- **Found by** a model tester.
- **Showed:** `Run.state_dict()` raised `LookupError` in 13 of 15 calls on a run under way. It and `Run.suspicion` did so on 3 of 4 killed runs.
- **Likely cause:** They take the steps from `steps.jsonl`, and ask `FolderHistory`, which knows only those that a keeper has logged. `verify` has `ListedHistory` for this.
- **Fix:** None has been tried.
- **Test:** `test_a_killed_run_gives_its_suspicions_and_its_last_model` in tests/lab/test_known_reader_issues.py, an expected failure.
