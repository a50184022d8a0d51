# removing-last-machine-is-a-crash

- **Found by** a model tester of machines that join and leave, and recovery.
- **Showed:** Removing a job's last machine handed nothing over.
- **Cause:** Nodes compared one list of machines and leavers, which that removal did not change.
- **Fix:** Nodes compare the pair that the scheduler writes, and hosts link only if theirs are equal. It has no serial number: hosts with equal pairs agree on everything, so a number would only add restarts.
- **Cost:** A host of 0.6.0 does not link to a newer one while a machine is leaving.
- **Test:** tests/service/test_come_and_go.py, `test_hosts_restart_when_a_jobs_last_machine_begins_to_leave`.
