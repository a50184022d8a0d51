# cancel-after-rotation-leaves-store

- **Found by** a model tester of the operator's tools.
- **Showed:** A job that was cancelled as it got new keys left 8 kB on every keeper after its deletion.
- **Cause:** The new run is opened before the job names it.
- **Fix:** Deleting such a job deletes that run too, whose name follows from the secret.
- **Left:** A scheduler that is killed just after the job has named the new run leaves the old, empty one.
- **Cost:** None.
- **Test:** `test_deleting_a_job_that_ended_as_it_got_new_keys_deletes_both_runs` in tests/service/test_job_errors.py.
