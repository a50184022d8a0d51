# paused-node-calls-job-stalled

- **Found by** a model tester.
- **Showed:** Just after its own pause of 4 s, a node said `stalled` in 5 of 5 answers, of a job whose longest gap was 0.5 s.
- **Likely cause:** `Sighting.after` in queue/table.py dates a new step at the read before. That is the right bound for `running`, but `stalled` needs the latest time.
- **Fix:** None has been tried.
- **Test:** `test_a_node_that_was_paused_does_not_call_a_committing_job_stalled` in tests/service/test_known_queue_issues.py, an expected failure.
