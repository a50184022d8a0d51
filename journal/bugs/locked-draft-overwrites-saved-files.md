# locked-draft-overwrites-saved-files

- **Found by** a model tester of the fix for forks-lock-different-files.
- **Showed:** a model locked, wrote and renamed a draft. 78 of its 87 saved files held another's contents.
- **Cause:** each later draft gave way to the first file locked by that name, although that had been renamed.
- **Fix:** only a file that is still empty is shared, and it is never cut. So a lock file that gets contents no longer keeps forks apart.
- **Test:** `test_a_locked_draft_that_was_renamed_keeps_its_contents` in tests/plugins/test_written_files.py.
