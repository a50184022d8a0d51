# check-overwrites-researchers-file

- **Found by** a model tester of plug-ins' files.
- **Showed:** `torch.save` in `build` replaced the researcher's `weights.pt`.
- **Cause:** The check's copy has links to the real files, and only Python's `open` broke them.
- **Fix:** Landlock refuses the change, and [a shadow folder](../shadow-folder.md) takes it.
- **Test:** `test_a_check_changes_nothing` in tests/plugins/test_own_files_are_safe.py.
