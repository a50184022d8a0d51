# hang-holding-gil-never-ends

- **Found by** a model tester of the operator's tools.
- **Showed:** A defense or `craft` that hung in one native call with the GIL, such as a runaway regular expression, left its job `stalled: no host leads the run`. Nothing is lost.
- **Cause:** `Jobs.on_tick` times these calls on the host's own loop, which needs the GIL.
- **Tried,** each on a bare process with a limit of 2 s:
  - `faulthandler.dump_traceback_later` needs no GIL, but counts wall time. It ended a process with 0.3 s of work that was paused for 3 s.
  - `Vigil` ended the regular expression. It also ended a process with 0.3 s of work that a busy neighbor starved. A host's present limit skips the time in which its loop did not run, so this would let overload fail a run.
- **Not tried:** Counting processor time alone would miss a deadlock. A safe watch needs that and a test for starving, memory shared between the supervisor and a sandboxed host, and a way to name the plug-in in the run's end.
- **Test:** tests/test_known_issues.py, `test_a_defense_that_holds_the_gil_beyond_the_limit_fails_the_run`, an expected failure.
- **Fixed since:** [Plug-ins have processes of their own](../plugin-processes.md), which their host times. The test passes, in tests/plugins/test_processes.py.
