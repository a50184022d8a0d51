# check-changes-mapped-file

- **Found by** a model tester of what researchers use.
- **Showed:** A dry run halved pretrained weights through `np.memmap`.
- **Cause:** Opening for both reading and writing did not count as a write.
- **Fix:** Landlock refuses the change, and [a shadow folder](../shadow-folder.md) takes it.
- **Test:** `test_a_check_changes_nothing` in tests/plugins/test_own_files_are_safe.py.
