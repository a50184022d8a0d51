# libraries-file-does-not-install

- **Found by** a model tester.
- **Showed:** With a library on the import path twice, a sweep's `libraries-*.txt` listed both versions, and pip refused it.
- **Likely cause:** `note_libraries` in simulate/sweep_folder.py lists all that `distributions()` yields, not the first of each name.
- **Fix:** None has been tried.
- **Test:** `test_a_sweep_lists_only_the_version_of_a_library_that_python_imports` in tests/lab/test_known_reader_issues.py, an expected failure.
