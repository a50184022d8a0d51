# rotation-strands-queued-job

- **Found by** a model tester of the operator's tools.
- **Showed:** A job that was only queued during a rotation never committed a step, once `keys/retired/` had been deleted as the manual says.
- **Cause:** The next jobs are prepared ahead, which fixes their workers' keys.
- **Fix:** A job notes under which secret that was. If it has never started and the secret is another, it first gets a manifest with a new run and new keys.
- **Rejected:** Preparing it again. Its package is no longer kept by then.
- **Cost:** A new field of a job, `keyed_under`. Its audit key stays the one that it was given.
- **Test:** `test_a_job_that_was_only_prepared_starts_under_the_new_secret_after_a_rotation` in tests/service/test_job_errors.py.
