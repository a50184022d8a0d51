# refused-job-waits-for-dead-machine

- **Found by** a model tester of machines that join and leave.
- **Showed:** A job whose plug-in had failed on every living machine stayed stalled for as long as another machine was off.
- **Cause:** It failed only on a refusal from every member. One that is down, has a dead disk or is too small never gives any.
- **Fix:** If a job has failed on all of its working machines, and no working machine could hold it even when idle, it fails after another minute.
- **Left waiting on purpose:** A job that the machines refuse before they work on it, as for another arithmetic. It is sound, and the machine that suits it may only be rebooting.
  It says why, gives way to other jobs, and fails once that machine is removed. A host's exit code tells the two kinds apart.
- **Cost:** A job that would have run on a machine that is away for over a minute now fails.
- **Test:** `test_a_job_that_failed_on_all_machines_that_can_take_it_ends_after_a_minute` in tests/service/test_job_errors.py.
