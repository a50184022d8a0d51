# absolute-name-is-not-held

- **Found by** a model tester of what researchers use.
- **Showed:** A defense that read a file beside it by its absolute path failed in step 1.
- **Cause:** Every such path was taken for a log.
- **Fix:** It is held if the code that uses it only reads. A wrong guess is a refusal.
- **Cost:** None.
- **Test:** `test_a_file_that_is_read_by_its_absolute_name_is_held_and_a_log_is_not` in tests/plugins/test_same_files.py.
