# A pause of over 120 s failed a run as a hang

- **Found by** a model tester of the step and its audits, with SIGSTOP on a worker and Ctrl-Z on `simulate`.
- **Cause.** `Thread.join` and `ITIMER_REAL` count wall time.
- **Fix.** `system/stopwatch.py` counts only the time in which its process ran. An attack's guard uses it. A computing process is timed by
  whoever waits for it (`process/vigil.py`), and only while both run.
- **Cost.** A waiting process wakes ten times a second.
- **Test.** `tests/system/test_pauses.py` (`test_a_pause_is_no_hang`).
- **Rejected.** A handler for SIGCONT comes after the pending alarm, and never for a frozen container. A watchdog thread misses a deadlock that holds the GIL.
