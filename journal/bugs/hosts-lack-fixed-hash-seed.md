# hosts-lack-fixed-hash-seed

- **Found by** a model tester of the step and its audits.
- **Showed:** a set of words in a `state` failed a run on two machines, and gave unverifiable steps on one.
- **Cause:** each host had a hash seed of its own.
- **Fix:** `process/child.py` starts every host with `worker_environment()`, as a node's starter already did. See
  [own-modes.md](../own-modes.md).
- **Cost:** none.
- **Test:** tests/plugins/test_one_set_of_bits.py (`test_each_way_of_running_gives_the_simulations_model`), whose defense and attack keep sets.
