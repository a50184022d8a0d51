# defense-takes-oldest-for-newest

- **Found by** a model tester of what researchers use.
- **Showed:** A defense that picks its newest file got the oldest.
- **Cause:** Every frozen file was dated 0.
- **Fix:** The index has the dates. Those of earlier runs stay 0, so they verify.
- **Test:** `test_a_step_finds_the_dates_of_its_files_and_may_copy_them_with_those` in tests/plugins/test_own_files_are_safe.py.
