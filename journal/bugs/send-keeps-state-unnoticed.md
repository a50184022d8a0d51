# send-keeps-state-unnoticed

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** A `send` with its anchors in a global dict finished a simulation, which then failed `verify`.
- **Cause:** Both calls for an input are made in one process, and the check's all had one model.
- **Fix:** As in [lazy-tensor-differs-in-scorer](lazy-tensor-differs-in-scorer.md), after two steps of two workers with other models.
- **Cost:** Six more inputs in the check. State that begins after step 3 is still found only by `verify`. Comparing every call with a new copy would load the file for each input of a step with a cache.
- **Test:** tests/plugins/test_stray_state.py.
