# plugins-words-void-convictions

- **Found by** a model tester of the leads from reading.
- **Showed:** A defense's own error with the words "does not repeat itself" voided true convictions.
- **Cause:** The whole reason was searched for them, with the plug-in's traceback.
- **Fix:** Of a traceback, only the lines of Turncoat's own errors count. Stored runs have only the words, so a typed field would not have replaced this search.
- **Cost:** None.
- **Test:** tests/lab/test_innocence.py, and the find's script.
