# metric-with-one-hook-is-refused

- **Found by** a model tester of the fix for [metric-loses-state-unnoticed](metric-loses-state-unnoticed.md).
- **Showed:** A metric that registers a forward hook once was refused for keeping state.
- **Cause:** The check's earlier call got a copy of the model, and the hook went to that.
- **Fix:** It gets the same module with other values, which are then put back.
- **Cost:** None.
- **Test:** tests/plugins/test_stray_state.py.
