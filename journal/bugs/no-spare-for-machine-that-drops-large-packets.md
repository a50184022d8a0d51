# no-spare-for-machine-that-drops-large-packets

- **Found by** a model tester of the shared cluster.
- **Showed:** A job whose only machine lost its large packets stalled for good beside four idle machines.
- **Cause:** Spares came only for machines whose small probes failed, or that the job's other hosts found slow.
- **Fix:** [The probes are large](scheduler-that-drops-large-packets-stops-queue.md). Besides, a leader says when it has a step ready that etcd or most keepers do not take. If that lasts 15 s
  while a majority of keepers works, its machine counts as lost to the job, and is chosen last for ten minutes (`queue/scheduling/blocked_leaders.py`).
- **Rejected:** A spare after any long stall. Attackers and scripted faults stall jobs on purpose, and a move would change what is measured.
- **Cost:** One read of etcd every 2 s for each stalled job. A status has a new field, `cannot_commit`, and the board `shunned`.
- **Test:** `test_a_machine_that_cannot_commit_loses_its_job_though_its_probes_pass` in tests/service/test_job_errors.py.

That alone did not cure it. The spare came, but the old node could not read the move, and its host's small heartbeats kept the lead. A move now
[bars the old machine in the ledger](../one-fact-for-queue-and-ledger.md): `test_a_host_that_its_node_fails_to_stop_cannot_lead_a_job_that_has_left_it` in tests/service/test_table.py.
