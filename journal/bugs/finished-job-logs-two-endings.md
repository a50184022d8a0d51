# finished-job-logs-two-endings

- **Found by** a model tester of the shared cluster.
- **Showed:** `finished`, `running`, `finished` in the events of a job whose scheduler was lost just before it closed.
- **Cause, fix and test:** those of [cancelled-job-goes-on](cancelled-job-goes-on.md).

Its script timed the kill by the ending in the scorer's events, where none is written now. It goes by the scorer's `status.json`, which the same call wrote just after.
