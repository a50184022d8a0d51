# trigger-gets-empty-batch

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** With `portion = 0.1`, a trigger that reshapes its examples failed the run midway.
- **Cause:** It was called for a batch of which no example was chosen.
- **Fix:** It no longer is.
- **Cost:** The flaw `empty_trigger`, since such a call may have drawn numbers.
- **Test:** tests/plugins/test_stray_state.py.
