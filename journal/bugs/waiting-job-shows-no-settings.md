# waiting-job-shows-no-settings

- **Found by** a model tester of the pages.
- **Showed:** The page of a waiting job had no settings.
- **Cause:** They came only with the view of a run.
- **Fix:** `GET /api/jobs/ID/settings` reads them from the submission.
- **Cost:** None.
- **Test:** tests/service/test_page_texts.py.
