# auxiliary-loss-is-refused

- **Found by** a model tester of the fixes for plug-ins' state.
- **Showed:** A model that sets a penalty for its loss only while it trains was refused.
- **Cause:** The check of [lazy-tensor-differs-in-scorer](lazy-tensor-differs-in-scorer.md) compared a test loss after a training pass, which no process computes.
- **Fix:** It compares the test logits and the training loss.
- **Cost:** None.
- **Test:** tests/plugins/test_stray_state.py.
