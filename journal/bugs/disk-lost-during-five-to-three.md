# disk-lost-during-five-to-three

- **Found by** a model tester.
- **Showed:** One keeper lost its disk while five became three, and the cluster never started again.
- **Cause:** The two former keepers deleted `etcd/` while they were still voters, which left two disks of five.
- **Fix:** A member leaves etcd before its folder goes (bff82e04). [change-of-keepers-loses-cluster](change-of-keepers-loses-cluster.md) has the rest.
- **Test:** `test_the_change_ends_with_every_step_and_every_write` in tests/service/test_keeper_phases.py, with `wipe` in each phase of `to three`, on a model of etcd. `test_no_job_and_no_step_is_lost` in test_keeper_faults.py wipes a real node once.
