# An attack that hung never ran, and the run finished

- **Found by** a model tester of the step and its audits, under the default `late = "drop"`.
- **Cause.** The worker's error answered a request that had been withdrawn, and was dropped. It had to be, since such a request's buffers may
  have been reused. And a run that is shorter than the hang limit ends before there is any error.
- **Fix.** `host/requests/roll_call.py`. The withdrawn requests of a worker with an attack plug-in keep their buffers until it answers a roll call, so
  their errors count. The last step waits for that answer, unless the worker is paused. A hook that holds the GIL, or kills 8 processes in
  a row, ends the run too.
- **Cost.** Each late attacker holds one state and its crafted vectors. The last step waits for hooks that still run.
- **Test.** `tests/cli/test_late_hooks.py` (`test_a_hook_that_fails_after_the_deadline_fails_the_run`), `tests/host/test_roll_call.py`.
- **A late `own`.** A slice's buffers are too large to keep, so at first only its hang counted, and its error was dropped. Now the host notes the withdrawal on the worker's slate
  before it frees them, and the worker looks there once it has its own copy of the slice. So the hook never gets reused bytes, and each of its errors counts
  (`test_a_paused_owner_fails_the_run_by_its_hooks_error_and_never_by_reused_buffers`). Steps also [wait for slow hooks](slow-hook-loses-attack.md).
