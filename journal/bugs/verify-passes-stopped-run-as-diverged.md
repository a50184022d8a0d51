# verify-passes-stopped-run-as-diverged

- **Found by** a model tester.
- **Showed:** An interrupted run whose summary was changed to `diverged` passed `verify`, so its barely trained model counted in a table.
- **Cause:** An ending before the last step was taken as claimed.
- **Fix:** A divergence is recomputed from the next step's inputs (05e7db9d). [verify-believes-endings](verify-believes-endings.md) has the rest.
- **Test:** `test_an_interrupted_run_has_not_diverged` in tests/lab/test_forged_results.py.
