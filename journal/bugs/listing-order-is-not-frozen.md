# listing-order-is-not-frozen

- **Found by** a model tester of plug-ins' files.
- **Showed:** A sound run failed `verify` with `TMPDIR` on another file system.
- **Cause:** The copy was listed in its disk's order.
- **Fix:** [Every listing is sorted](../one-snapshot.md). Stored runs keep their disk's order.
- **Cost:** A `load` that does not sort gives its examples in a new order (`disk_order`).
- **Test:** `test_a_simulation_and_its_replay_on_another_disk_get_a_scripts_answers` in tests/plugins/test_same_files.py.
