# trial-misses-unpacked-files

- **Found by** a model tester of the shadow folder.
- **Showed:** A sound job was refused, since its author's trial had half the data.
- **Cause:** The listing of `data.path` lacked what was in the shadow.
- **Fix:** That of check-refuses-load-that-unpacks.
- **Test:** `test_a_load_lists_its_own_changes` in tests/plugins/test_shadow_folder.py.
- **Left:** A `load` that changes and lists another folder of the project by an absolute path can still fail in the trial.
