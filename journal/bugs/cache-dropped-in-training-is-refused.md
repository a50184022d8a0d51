# cache-dropped-in-training-is-refused

- **Found by** a model tester who compared commits.
- **Showed:** A sound cache for evaluation was refused.
- **Cause:** Our first fix of [scorer-keeps-cache-from-build](scorer-keeps-cache-from-build.md) tried a past that no scorer has. It was never released.
- **Fix:** The check tries only the pasts of a worker and of the scorer.
- **Cost:** None.
- **Test:** tests/plugins/test_caches_of_weights.py, and the find's script.
