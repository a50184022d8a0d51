# host-without-stores-stalls-checkpoint

- **Found by** a model tester.
- **Showed:** A host that lost the keepers' stores just before it owed inputs of a momentum checkpoint stalled its job for 14 s. For 8 s the reason named only the keepers.
- **Likely cause:** A report names inputs before they are stored, and the leader only gives the keeper another server, which lacks them too. The stall ends once the node has failed three probes and sets its hosts aside.
- **Fix:** None has been tried.
- **Test:** `test_steps_go_on_within_10_s_without_a_host_that_has_lost_the_keepers_stores` in tests/host/test_known_stalls.py, an expected failure. The simulator has no nodes' probes, so it shows only that the protocol does not go on by itself.
