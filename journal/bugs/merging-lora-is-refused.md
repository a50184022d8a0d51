# merging-lora-is-refused

- **Found by** a model tester who compared commits.
- **Showed:** A layer that merges its LoRA product in `eval()` was refused.
- **Cause:** Our first fix of [scorer-keeps-cache-from-build](scorer-keeps-cache-from-build.md) called `train()` before each evaluation. It was never released.
- **Fix:** That call was not needed, and is gone.
- **Left:** The test for this showed an older refusal. After an evaluation the check restores each layer's mode without `train()`, so a model that trains nothing else has no gradient there. Calling `train()` gave the refusal above. It has an expected failure.
- **Cost:** None.
- **Test:** tests/plugins/test_caches_of_weights.py, and the find's script.
