# metric-loses-state-unnoticed

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** A metric of the drift from the first weights was 0 at every step, and verified.
- **Cause:** Each evaluation is a new fork, and the check only repeated one call with the same arguments.
- **Fix:** As in [lazy-tensor-differs-in-scorer](lazy-tensor-differs-in-scorer.md). The earlier call has other outputs and weights, once smaller and once larger, so that a best value so far shows too.
- **Cost:** Five more calls in the check.
- **Test:** tests/plugins/test_stray_state.py.
