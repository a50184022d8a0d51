# fetch-all-reports-foreign-run

**Found by:** a model tester of the clients.

**How it showed.** Another cluster's run was reported for a job that failed in step 1.

**Cause.** Only the folders of ended jobs with a step were looked at.

**Fix.** Every folder is, by the run's id, which a job now tells.

**Cost.** None.

**Test.** `test_a_job_that_diverges_in_its_first_step_is_fetched_and_known_again`, in tests/service/test_fetch_all.py.
