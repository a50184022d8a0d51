# waiting-stage-on-inputs-fails

- **Found by** a model tester, through an upgrade.
- **Showed:** A waiting job of 0.7.0 with `def stage(inputs)` failed at step 0.
- **Cause:** The refusal for new runs is repeated as a job is prepared, and asked for no flaw. The flaw did not touch first stages either.
- **Fix:** It does both now. No bit changes.
- **Cost:** None.
- **Test:** `test_its_stage_may_name_its_rows_inputs` in tests/spec/test_jobs_of_0_7_0.py.
