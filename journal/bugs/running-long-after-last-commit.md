# running-long-after-last-commit

- **Found by** a model tester.
- **Showed:** A job with steps of 0.9 s, estimated at over 3, was still `running` 7.6 s after its last commit, while its machine and the scheduler were paused.
- **Likely cause:** `Sighting.is_stalled` in queue/table.py allows three times the job's estimate, also once it has timed the steps.
- **Fix:** None has been tried.
- **Test:** `test_a_job_whose_steps_are_quicker_than_estimated_is_stalled_5_s_after_its_last_commit` in tests/service/test_known_queue_issues.py, an expected failure.
