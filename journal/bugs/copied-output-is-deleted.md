# copied-output-is-deleted

- **Found by** a model tester of what researchers use.
- **Showed:** A file made by `shutil.copy2` was emptied by an append, and deleted at the end.
- **Cause:** A date of 0 marked Turncoat's own files, and a copy keeps the date.
- **Fix:** A view knows what it has put where. Each copy has a record of what was put there, and tidying deletes only that.
- **Test:** `test_a_step_finds_the_dates_of_its_files_and_may_copy_them_with_those` in tests/plugins/test_own_files_are_safe.py.
