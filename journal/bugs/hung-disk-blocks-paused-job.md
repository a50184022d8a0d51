# hung-disk-blocks-paused-job

- **Found by** a model tester of the shared cluster.
- **Showed:** While one disk hung, a paused job did not resume, and the job that had paused it did not start.
- **Cause:** A paused job holds its room until all its hosts have ended, and a host cannot end while its disk hangs.
- **Fix:** Hosts on a machine that cannot host count as little as those on one that is down.
- **Cost:** None.
- **Test:** `test_a_paused_job_does_not_wait_for_a_host_that_cannot_end` in tests/service/test_job_errors.py.
