# trial-meets-nodes-own-cache

- **Found by** a model tester of submissions' trials.
- **Showed:** A sound job was refused for other data.
- **Cause:** All of a node's calls of `load` shared the uploaded folder, and so a cache made under another seed.
- **Fix:** Each call has a copy of its own. Removing new files between calls had been tried, and failed.
- **Cost:** The uploaded data is copied for each call.
- **Test:** `test_a_trial_does_not_find_what_the_node_has_cached_under_another_seed` in tests/service/test_authors_task.py.
