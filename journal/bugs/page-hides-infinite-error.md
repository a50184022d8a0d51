# page-hides-infinite-error

- **Found by** a model tester of the pages.
- **Showed:** A diverged regression had an rmse of "–" on its page, and of "∞" in its report.
- **Cause:** The page had a rule of its own, only for the loss.
- **Fix:** It takes the report's measures.
- **Cost:** None.
- **Test:** tests/service/test_page_texts.py.
