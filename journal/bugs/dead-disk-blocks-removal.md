# dead-disk-blocks-removal

- **Found by** a model tester of [the new hand-over](../job-outputs.md), which had caused it.
- **Showed:** `machine remove` never returned for a machine whose disk had died under a job with `outputs`.
- **Cause:** A machine that owed outputs was needed for as long as its node reported.
- **Fix:** One that cannot work is needed only until the job has closed, and has named it.
- **Cost:** None.
- **Test:** `test_a_machine_whose_disk_has_died_is_needed_only_until_the_job_closes` in tests/service/test_outbox.py.
- **Left:** Until then the command waits, since a full disk may yet get room. Stopping the node ends that.
