# scorer-keeps-stale-eval-cache

- **Found by** a model tester, with a layer that caches its weights in evaluation mode.
- **Showed:** Every score used the first scored step's cache: 65.5% where the model had 77.2%. `verify` of every step went stale in the same way.
- **Cause:** Scoring left evaluation mode by setting flags, so the model's `train()` never ran. Nor does a scorer ever run a training pass.
- **Fix:** After scoring `train()` is called, and each layer's attributes, lists and dicts are put back. It costs a shallow copy.
- **Test:** `test_what_a_model_caches_as_it_is_scored_does_not_reach_the_next_score`.

Building the model anew for each score would cover any cache, but a `build` that wraps a library's function would then wrap it again each time.
