# check-writes-through-resolved-path

- **Found by** a model tester of what researchers use.
- **Showed:** A write to `Path(name).resolve()` replaced the researcher's file.
- **Cause:** Resolving a check's link leads out of the copy.
- **Fix:** Landlock refuses the change, and [a shadow folder](../shadow-folder.md) takes it.
- **Test:** `test_a_check_changes_nothing` in tests/plugins/test_own_files_are_safe.py.
