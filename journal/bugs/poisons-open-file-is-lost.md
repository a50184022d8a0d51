# poisons-open-file-is-lost

- **Found by** a model tester, in the fix for [writes-are-repeated](writes-are-repeated.md).
- **Showed:** `poison` wrote to a log that the attack's first lines had opened with `w`, and the log stayed empty.
- **Cause:** The shadow took every change of those lines but an append or a new folder.
- **Fix:** It takes only changes to what was there before the process began.
- **Test:** `test_poison_writes_to_a_log_that_the_first_lines_have_made` in tests/plugins/test_written_files.py.
- **Wrong guess:** That the steps would empty such a log anyway. That holds only if its name is fixed.
- **Left:** If those lines open an older file with `w`, what `poison` writes to it is still dropped.
