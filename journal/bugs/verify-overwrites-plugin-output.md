# verify-overwrites-plugin-output

- **Found by** a model tester of plug-ins' files.
- **Showed:** `verify --steps 2` cut a saved history from 20 steps to 2.
- **Cause:** A replay diverted only the opening of a file that exists, and no rename.
- **Fix:** Landlock refuses the change, and [a shadow folder](../shadow-folder.md) takes it.
- **Test:** `test_verifying_changes_nothing` in tests/plugins/test_own_files_are_safe.py.
