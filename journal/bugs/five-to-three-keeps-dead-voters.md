# five-to-three-keeps-dead-voters

- **Found by** a model tester.
- **Showed:** After five to three and a restart, etcd still had five voters while `keepers` said ready. One keeper down then stopped the cluster, and one lost disk lost it.
- **Cause:** Only a keeper that had started before the change removed former members, and `keepers` never looked at the members.
- **Fix:** Any keeper's node removes members that are no keepers', and `keepers` compares them (bff82e04). [change-of-keepers-loses-cluster](change-of-keepers-loses-cluster.md) has the rest.
- **Test:** `test_the_change_ends_with_every_step_and_every_write` in tests/service/test_keeper_phases.py, with `kill all` in each phase, requires that only the keepers are members at the end. `test_dead_voters_that_an_earlier_release_has_left_are_taken_out` in test_keeper_faults.py has real nodes.
