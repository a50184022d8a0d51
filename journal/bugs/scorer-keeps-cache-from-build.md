# scorer-keeps-cache-from-build

- **Found by** a model tester who compared runs with plain PyTorch.
- **Showed:** Every score came from the first weights, because `build` had filled a cache for evaluation.
- **Cause:** The scorer never trains, so nothing dropped that cache. Even without the pass in `build`, each score after the first was stale. The check compared pasts only at one set of weights.
- **Fix:** Each evaluation begins with `train()` and then `eval()`, as in a plain loop, which serves caches that a change of mode drops. The check also scores other weights after three pasts, and refuses a cache that still lags, such as this one.
- **Not taken:** A fork for each evaluation would serve this model, but not on a device, and would compile a compiled model each time.
- **Cost:** The flaw `stale_caches`, and three more forks in a check.
- **Test:** tests/plugins/test_caches_of_weights.py, and the find's script. Its control had a cache too, and is now refused, so it has none any more.
