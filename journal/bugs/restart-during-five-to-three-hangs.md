# restart-during-five-to-three-hangs

- **Found by** a model tester.
- **Showed:** One node was restarted while five keepers became three. The cluster stopped, and stayed so once it was back.
- **Cause:** The former keepers had stopped while they were voters. Two that stayed kept the list of five, and waited for them.
- **Fix:** The change's progress lies in etcd, and no part of it waits for a file (bff82e04). [change-of-keepers-loses-cluster](change-of-keepers-loses-cluster.md) has the rest.
- **Test:** `test_the_change_ends_with_every_step_and_every_write` in tests/service/test_keeper_phases.py, with `restart` and `kill` in each phase of `to three`, on a model of etcd.
