# forks-overwrite-shared-log

- **Found by** a model tester.
- **Showed:** A log opened with `w+` lacked lines.
- **Cause:** Each fork had its own position in the one file.
- **Fix:** A file that can be written and stands at its end keeps one position. Appending instead would misplace a write after `seek`.
- **Test:** `test_forks_keep_each_others_lines_in_a_log_that_can_be_read_too` in tests/plugins/test_written_files.py.
- **Left:** Forks that look rows up in such a file share its position, as in 0.6.0.
