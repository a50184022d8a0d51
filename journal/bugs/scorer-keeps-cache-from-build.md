# scorer-keeps-cache-from-build

- **Found by** a model tester who compared runs with plain PyTorch.
- **Showed:** Every score came from the first weights, because `build` had filled a cache for evaluation.
- **Cause:** The scorer never trains, so nothing dropped that cache. The check compared pasts only at one set of weights.
- **Fix:** The check also scores and trains at other weights, each with and without a training pass before, and refuses a cache that lags.
- **Wrong guess:** That one module serves all scores, so that any cache for evaluation goes stale. The first fix refused those too, and even changed the script's control. A test that passed without the fix showed that each score has a new process. Both changes were undone.
- **Later:** 0.7.0 left vectors of zeros at rest in that trial, because moving them set off the faults that tests plant. [Now all move](../models-state.md).
- **Cost:** Four more forks in a check.
- **Test:** tests/plugins/test_caches_of_weights.py, and the find's script.
