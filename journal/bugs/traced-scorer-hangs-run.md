# traced-scorer-hangs-run

- **Found by** a model tester of [typed failures](../typed-failures.md).
- **Showed:** A scorer that a debugger held kept `simulate` from ending.
- **Cause:** Paused helpers were now woken and no longer replaced, and no signal wakes that one.
- **Fix:** The scorer's process is replaced again if it stays paused.
- **Cost:** None.
- **Test:** The last of tests/lab/test_scoring_apart.py.
