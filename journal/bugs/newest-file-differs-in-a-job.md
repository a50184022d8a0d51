# newest-file-differs-in-a-job

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job started from the oldest checkpoint.
- **Cause:** Every frozen file was dated 0.
- **Fix:** The index has the dates.
- **Test:** `test_a_step_finds_the_dates_of_its_files_and_may_copy_them_with_those` in tests/plugins/test_own_files_are_safe.py.
