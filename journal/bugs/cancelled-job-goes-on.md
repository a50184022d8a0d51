# cancelled-job-goes-on

- **Found by** a model tester of the shared cluster.
- **Showed:** 22 steps committed after a cancel had been confirmed, and `events.jsonl` had `finished` and then `stopped`. Under faults it could also go `finished`, `running`, `finished`.
- **Cause:** A job ended in two places, the queue and the ledger, by two writes with the scheduler in between. And every scorer logged an ending, though a job can be scored again.
- **Fix:** The write that settles a job's outcome also ends its run, on the condition that the run has not ended. If it has, that ending holds and the cancel is refused.
  No scorer logs an ending. It is added to the stored copy of the events, which the write that closes the job names.
- **Cost:** One more read of etcd for a cancel. The ledger's ending has a new field, `cancelled`. A run that has ended can no longer be cancelled in the moment before the scheduler notices.
- **Tests:** `test_no_step_commits_once_a_cancel_is_confirmed_though_there_is_no_scheduler` and the next in tests/service/test_table.py, and `test_a_job_that_is_scored_twice_has_one_ending` in tests/service/test_endings.py.

[cancelled-job-says-finished](cancelled-job-says-finished.md) rejected a read of the ledger, since that only narrows the window. As a condition of the write it closes it.
