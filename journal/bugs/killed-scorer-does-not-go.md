# A job waited without a bound for a killed scorer that did not go

- **Found by** a developer, by reading.
- **Cause:** A process that waits for a hung disk can outlast SIGKILL. A scorer that was given up was then awaited for good, and one that hung was killed again and again, and never replaced.
- **Fix:** After 10 s the job goes on beside it, with a new scorer or without a summary. A killed process runs no more code of its own. Only the preparation of a scorer is still awaited,
  since it rewrites the logs, and the job's status says so.
- **Cost:** None. If the node's own disk hangs, the new scorer does too, and another keeper takes the office as before.
- **Test:** tests/service/test_stuck_scorers.py. On a real node, a tracer that never reaps the scorer stood in for the disk.
