# An error that named a Latin-1 file crashed the hosts for ever

- **Found by** a model tester of the guards.
- **Cause.** The traceback could not be encoded as the run's reason. And nothing ended a run whose hosts kept crashing.
- **Fix.** `as_reason` escapes and cuts every error that leaves a host, a worker or a clean process. A step on which a host crashes 4 times
  in a row fails the run with the host's last words (`host/health/crash_loop.py`), for jobs too. Kills, errors of the system and crashes that the
  run goes on without do not count. A `run` whose hosts all crash as they start is `stopped` after 60 s, since its install may be mended.
- **Cost.** None in a calm run.
- **Test.** `test_a_plugin_that_crashes_its_host_ends_the_run` in `tests/cli/test_ending.py`, and `tests/host/test_crash_loop.py`.
- **A wrong guess.** The launcher first stopped a run at the third crash, which came before the host's own verdict and named no step.
