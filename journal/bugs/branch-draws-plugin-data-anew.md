# branch-draws-plugin-data-anew

- **Found by** a model tester of what researchers use.
- **Showed:** An unseeded `load` gave a branch a test set that was half trained on.
- **Cause:** Nothing compared the two runs' examples.
- **Fix:** If they differ, `load` is called again and must repeat itself. Trained test rows are refused in any case. See [the design](../branch-reading.md).
- **Cost:** One more call where the examples differ.
- **Test:** tests/training/test_precedent.py.
