# stalled-job-is-paused

- **Found by** a model tester of the shared cluster.
- **Showed:** A job was paused for a newcomer in the middle of a stall, after 3 s of commits. A resume that stalled while it replayed could be paused with no commit at all.
- **Cause:** All time in any state but `starting` counted as work done.
- **Fix:** It counts from the turn's first commit, and a stalled job gives way only once it is stuck.
- **Rejected:** Taking every stall off that time. A job that stalls briefly in each step would then hardly ever give way.
- **Cost:** A newcomer may wait up to 5 minutes behind a stalled job, as the manual says.
- **Test:** `test_a_job_is_not_paused_while_it_stalls_or_just_after_a_stalled_start` in tests/service/test_scheduler.py.
