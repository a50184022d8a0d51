# fetch-all-drops-early-divergence

**Found by:** a model tester of the clients.

**How it showed.** A job that diverged in step 1 was never fetched.

**Cause.** Jobs at step 0 were skipped.

**Fix.** One that diverged is fetched.

**Cost.** None.

**Test.** `test_a_job_that_diverges_in_its_first_step_is_fetched_and_known_again`, in tests/service/test_fetch_all.py.
