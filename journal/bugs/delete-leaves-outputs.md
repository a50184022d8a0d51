# delete-leaves-outputs

- **Found by** a model tester. The check of a whole pool had met the logs, and its rule had been eased for them.
- **Showed:** 44 MB of a deleted job's outputs stayed for a day, beside its hosts' logs.
- **Cause:** Outputs were set aside with the logs, which went only by their age.
- **Fix:** A machine deletes its outputs once the keepers have them, and a deleted job's logs at its next tidying. The check's rule and the manual are as they were before.
- **Cost:** A deleted job's logs can no longer be consulted.
- **Test:** tests/service/test_outputs.py, and `test_a_deleted_jobs_logs_go_at_once_and_those_of_a_job_that_is_not_known_yet_stay` in test_endings.py.
- **Left:** Packs go like all files that no job names, after 10 minutes. A machine that is off tidies when it next runs.
