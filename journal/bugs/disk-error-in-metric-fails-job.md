# disk-error-in-metric-fails-job

- **Found by** a model tester of [typed failures](../typed-failures.md).
- **Showed:** A metric met a full temporary folder on the scheduler's machine, and its job failed at once.
- **Cause:** Scoring and preparing held every error of a plug-in against the experiment, if the node's own disk worked.
- **Fix:** They now go by the error's blame, as hosts do. `run` and `simulate` try again, as after a kill. A job's scheduler notes on its board that it hinders the job, and the office goes to
  the keeper that hinders the fewest. On the last one the job fails after a minute.
- **Cost:** A code that raises a disk error everywhere moves the office twice, and takes a minute more to fail. If that is its metric, the job has no summary. The board has a new field, `hindering`.
- **Test:** tests/service/test_hindered_keepers.py, and `test_a_plugins_disk_error_is_not_held_against_the_run` in tests/lab/test_score.py.
- **Left:** The check of a submission still refuses it for such an error, which it names. Nothing is queued then.
