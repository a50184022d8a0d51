# job-ends-nodes-watcher

- **Found by** a model tester of the pool and the sandbox.
- **Showed:** An unreadable `faults.jsonl` of one job ended the node's watcher, so a later job's paused host was never woken.
- **Cause:** Reading it caught only a missing file.
- **Fix:** A log that cannot be read has no strikes.
- **Cost:** None.
- **Test:** `test_a_node_outlives_what_a_job_puts_in_the_place_of_its_hosts_files` in tests/system/test_outward_calls.py.
