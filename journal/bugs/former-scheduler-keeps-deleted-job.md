# former-scheduler-keeps-deleted-job

- **Found by** a model tester.
- **Showed:** A scheduler that `set-keepers` had taken away went on scoring, and still had a job's data and results 80 s after `delete`.
- **Cause:** Only a keeper ran the round that stops scorers, and a folder that is being scored is not removed.
- **Fix:** A node that is no keeper scores nothing (bff82e04). [parts-keep-former-keepers](parts-keep-former-keepers.md) has the rest.
- **Test:** The end of `test_a_job_goes_on_through_five_keepers_to_three_others` in tests/service/test_keeper_change.py. It meets the bug if keeper 0 or 1 was the scheduler, which it does not force.
