# paused-old-node-gets-jobs

- **Found by** a model tester.
- **Showed:** A node of 0.7.0 that was paused for 4 s during a rolling upgrade was then given a job. That stayed at step 0, and got no spare in 2 minutes.
- **Likely cause:** The board's format stops only an old node's reading. It goes on reporting that it can host, and the scheduler never looks at `Health.release`.
- **Fix:** None has been tried.
- **Test:** `test_a_machine_that_missed_the_upgrade_gets_no_job` in tests/service/test_known_queue_issues.py, an expected failure.
