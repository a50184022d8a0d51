# metric-reloads-cache-for-each-batch

- **Found by** a model tester of the fixes for plug-ins' state.
- **Showed:** A metric with `model` and `by_batch` loaded its teacher for each batch, so two steps took 62 s in place of 12.
- **Cause:** [metric-changes-later-scores](metric-changes-later-scores.md) forked for each call.
- **Fix:** Such a metric gets one fork, with a pass over the test set of its own.
- **Cost:** That pass.
- **Test:** tests/plugins/test_stray_state.py.
