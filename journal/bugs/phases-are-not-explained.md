# phases-are-not-explained

- **Found by** a model tester of the pages.
- **Showed:** A late worker showed as "extension" and "audit", with no description, and the manual had other names.
- **Cause:** The pages showed the keys of the stored files.
- **Fix:** Pages and reports use the manual's names, and say what happens in each phase.
- **Rejected:** Renaming the stored keys, which programs read.
- **Cost:** None.
- **Test:** tests/service/test_page_texts.py.
