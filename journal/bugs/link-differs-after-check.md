# link-differs-after-check

- **Found by** a model tester of the clients.
- **Showed:** A model that resolved `latest.npy` missed its settings, and ended at 3% in place of 100%.
- **Cause:** The index had no links.
- **Fix:** [It has where each led](../one-snapshot.md).
- **Cost:** Each `readlink` is watched.
- **Test:** `test_a_simulation_and_its_replay_on_another_disk_get_a_scripts_answers` in tests/plugins/test_same_files.py.
