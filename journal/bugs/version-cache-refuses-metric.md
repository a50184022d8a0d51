# version-cache-refuses-metric

- **Found by** a model tester who compared releases.
- **Showed:** A metric was refused for keeping state, because the model that it called had a cache by `_version`.
- **Cause:** The metric's check swapped the weights and raised no version.
- **Fix:** It raises them at both swaps.
- **Left, by reading:** A cache that only `train()` drops still looks like a metric's state in the model.
- **Cost:** None.
- **Test:** tests/plugins/test_caches_of_weights.py, and the find's script.
