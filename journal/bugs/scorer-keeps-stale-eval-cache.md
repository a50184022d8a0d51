# scorer-keeps-stale-eval-cache

- **Found by** a model tester, with a layer that caches its weights in evaluation mode.
- **Showed:** Every score used the first scored step's cache: 65.5% where the model had 77.2%. `verify` of every step went stale in the same way.
- **Cause:** Scoring left evaluation mode by setting flags, so the model's `train()` never ran. Nor does a scorer ever run a training pass.
- **Fix:** The scorer builds a model plug-in once, and makes each score in a fork of that process. Building it anew for each let one passing error in `build` fail a run.
- **Test:** `test_what_a_model_caches_as_it_is_scored_does_not_reach_the_next_score`.

The first fix put each layer's attributes back after a score. A tester broke it twice: a cache in a helper object stayed (nested-eval-cache-stays-stale), and a hook that is
registered in the first call was registered again at each score, for a loss of 160 in place of 1.33 (scoring-repeats-lazy-set-up). The second built anew only if a probe with
slightly moved weights showed a cache. The next tester broke that too: it missed a cached mask (cache-probe-misses-mask), and made a small scale negative
(cache-probe-fails-valid-model). Both tries guessed, in order to spare a build.
