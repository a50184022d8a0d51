# printed-errno-excuses-crash

- **Found by** a model reviewer, from reading.
- **Showed:** A host that ended after something had printed `[Errno 111]` was restarted for ever. A plug-in that raised `ValueError("[Errno 28]")` turned its machine away, and one that said "out of memory" on a device waited ten minutes.
- **Cause:** Errors crossed between processes as text, and were sorted by searching it.
- **Fix:** [Typed failures](../typed-failures.md). `run` and jobs now also share one rule for crash loops.
- **Cost:** A job's machine is given up after five crashes instead of four. Hosts have two new exit codes, 94 and 95. An error that Python meets while it imports a host's code now counts as a crash.
- **Test:** tests/system/test_failures.py, and tests/host/test_crash_loop.py, `test_crashes_on_one_step_end_the_run_whatever_was_printed`.
