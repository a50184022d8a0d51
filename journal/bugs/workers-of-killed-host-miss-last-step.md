# The workers of a host that was killed near the end missed the last steps

- **Found by** a model tester of the step and its audits.
- **Cause.** The launcher stopped a host that was still starting, and a host that saw the end left before it had workers.
- **Fix.** At a finished run's end a host first catches up and starts its workers, for up to 30 s. The launcher waits for hosts that run,
  and wakes paused ones. If a worker has then not logged the last step anywhere, it starts the hosts that a fault keeps down, and waits again.
- **Cost.** Such a run ends a few seconds later.
- **Test.** `test_the_workers_of_a_host_that_is_killed_at_the_end_adopt_the_last_step` in `tests/cli/test_ending.py`.
- **On a shared cluster** each node now does the same for a finished job: it wakes paused hosts and workers, and starts a host that a fault keeps down.
  The job's end does not wait for that. The test is tests/service/test_last_adoptions.py.
- **Left.** The workers of a machine that is itself down have logged a true beginning of the steps, and never run again. To start them elsewhere, hosts would have to tell
  each other at every end whose workers have logged, since one that has left looks like one that died. That was not built.
