# best-accuracy-metric-is-not-refused

- **Found by** a model tester of the fixes for plug-ins' state.
- **Showed:** A metric of the best accuracy so far passed the check on about every second test set.
- **Cause:** The earlier calls' outputs were random too, and often scored no better.
- **Fix:** Two more have outputs that are all right, and all wrong.
- **Cost:** Four more calls in the check.
- **Test:** tests/plugins/test_stray_state.py.
