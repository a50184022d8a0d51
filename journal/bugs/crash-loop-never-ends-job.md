# crash-loop-never-ends-job

- **Found by** the project's own records, and a model tester of the rules for endings.
- **Showed:** A job whose hosts crashed before any step, or were killed for memory again and again, stalled with the reason and never ended.
- **Cause:** Only a host that had begun a step counted its crashes, and any SIGKILL passed for an outsider's.
- **Fix:** A node turns a job away once its host has crashed four times, over a minute or more, without a commit (`queue/machine/crash_loops.py`). The job gets a spare, and fails when no machine is left. A kill counts only if the kernel's count of kills for memory has risen. Nothing counts while the keepers or the disk are unwell.
- **Cost:** Such a job takes a minute on each set of machines, and waits for one that is down.
- **Test:** tests/service/test_crash_loops.py.
