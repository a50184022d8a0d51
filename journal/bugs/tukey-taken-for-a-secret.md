# tukey-taken-for-a-secret

- **Found by** a model tester of the last fixes to files and identity.
- **Showed:** Runs with other values of `TUKEY_C` were averaged.
- **Cause:** KEY, TOKEN, USER and HOST matched inside words, and such variables do not count.
- **Fix:** They must end a word, and TUKEY and GHOST are excepted. A first version wanted whole words, and a reader saw that it took `OPENAIKEY` for a setting.
- **Left:** A setting named like `SORT_KEY` still does not count.
- **Cost:** None.
- **Test:** The last of tests/plugins/test_alike.py.
