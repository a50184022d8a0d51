# append-empties-unheld-file

- **Found by** a model tester of what researchers use.
- **Showed:** A file that the run did not hold read as empty after it was opened to append.
- **Cause:** Any write removed the stand-in.
- **Fix:** A write that keeps the contents is remembered, and a later read is refused by name.
- **Test:** `test_a_file_that_is_not_held_cannot_be_read_after_adding_to_it` in tests/plugins/test_written_files.py.
