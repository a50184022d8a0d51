# job-cannot-limit-itself

- **Found by** a model tester of the pool and the sandbox.
- **Showed:** A job whose model called `psutil.Process().rlimit` was refused. `fchmod` of its own memfd failed too.
- **Cause:** A filter of calls cannot tell whose a pid is, so it allowed only 0. The node changed labels only by a file's folder, and a memfd has none.
- **Fix:** The preloaded `prlimit` asks the node, which sets the limit if the process descends from the sandbox's first. A memfd counts as the sender's own.
- **Cost:** A round trip to the node. A static program can still name only pid 0, and a process that has left the family cannot be named.
- **Test:** The cases `own limits` and `own memory` in tests/system/test_outward_calls.py.
- **What failed:** A first version used psutil's `parents`, and once refused a job's own process. That did not repeat in 42,000 calls, so its cause is not proven. `parents` ends early if the clock is set meanwhile, so the node now follows the pids alone.
