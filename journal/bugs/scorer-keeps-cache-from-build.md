# scorer-keeps-cache-from-build

- **Found by** a model tester who compared runs with plain PyTorch.
- **Showed:** Every score came from the first weights, because `build` had filled a cache for evaluation.
- **Cause:** The scorer never trains, so nothing dropped that cache. The check compared pasts only at one set of weights.
- **Fix:** The check also scores and trains at other weights, each with and without a training pass before, and refuses a cache that lags.
- **Wrong guess:** That one module serves all scores, so that any cache for evaluation goes stale. The first fix refused those too, and even changed the script's control. A test that passed without the fix showed that each score has a new process. Both changes were undone.
- **Left:** Vectors of zeros do not move in that trial, so a cache of only those, or behind a gate that starts at 0, passes. Moving them too set off the faults that tests plant for
  after step 1, which they tell by a bias, and those tests were left as they are.
- **Cost:** Four more forks in a check.
- **Test:** tests/plugins/test_caches_of_weights.py, and the find's script.
