# waits-without-end

- **Found by** a model reviewer, from reading. None was seen in a real run.
- **Cause:** Each layer left the bound to another.

| Had no end | Now | Test, under tests/ |
| --- | --- | --- |
| A request whose device process is killed again and again | After 8 kills and the hang limit, its machine is turned away | device/test_served.py |
| A call that only waits for a disk, or for the thread that answers file calls | Likewise after 10 minutes | system/test_hangs.py |
| The wait for a killed process that a disk holds | It is left behind after 10 s. A simulation then stops, so that no two processes write its store | system/test_hangs.py |
| An attacker that swaps | It is late like a [starved one](starved-attacker-stalls-run.md) | host/test_at_work.py |
| A returning host, while others keep awaiting its workers | It joins after 10 s, and its workers miss some steps | host/test_homecoming.py |

- **Cost:** A disk that hangs under a plug-in on every machine for 10 minutes now stops a run, and fails a job.
- **Not shown:** No test has a disk that really hangs. They use a parent of `vfork`, which Linux shows in the same state.
- **Left as it is:** An attacker with just over 3% of a core is awaited. Any threshold has a process just above it, and a higher one would weaken attacks on a busy computer.
