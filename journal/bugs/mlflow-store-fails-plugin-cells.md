# mlflow-store-fails-plugin-cells

- **Found by** a model tester.
- **Showed:** With `mlflow.db` beside the spec, some cells of a sweep with a plug-in failed before step 1 with "No such file or directory".
- **Likely cause:** The survey lists SQLite's short-lived journal. `FrozenCopy._put` in spec/frozen/view.py copies every part of a database, and the journal has gone by then.
- **Fix:** None has been tried.
- **Test:** `test_a_busy_database_beside_the_spec_does_not_fail_the_check` in tests/plugins/test_known_failures.py, an expected failure.
