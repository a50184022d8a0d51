# A job's events lacked `starting`

- **Found by** a model tester, who had paused the scheduler.
- **Showed:** The first state was `running`.
- **Cause:** Only a scorer that saw the job before its first commit logged the start.
- **Fix:** One that comes later logs it, with the time of the election that the ledger remembers.
- **Cost:** None.
- **Test:** `test_a_job_that_commits_before_it_has_a_scorer_has_started_once` in tests/service/test_saved_logs.py.
