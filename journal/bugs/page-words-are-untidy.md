# page-words-are-untidy

- **Found by** a model tester of the pages.
- **Showed:** "about 0.0 s left" while scoring, "on machines 0", and a line broken before a unit.
- **Cause:** Neither case had words of its own, and the space could break.
- **Fix:** Words for both, and a space that does not break.
- **Cost:** None.
- **Test:** tests/service/test_page_texts.py.
