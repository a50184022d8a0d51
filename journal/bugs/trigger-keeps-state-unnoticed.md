# trigger-keeps-state-unnoticed

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** A pattern that the first call drew gave a backdoor rate of 0% in place of 100%, which verified.
- **Cause:** That of [random-trigger-scored-with-another](random-trigger-scored-with-another.md).
- **Fix:** The same. The refusal names the variable.
- **Cost:** None.
- **Test:** tests/plugins/test_stray_state.py.
