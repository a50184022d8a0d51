# editable-package-is-not-frozen

- **Found by** a model tester of plug-ins' files.
- **Showed:** A run failed `verify` after an edit of a package from `pip install -e`.
- **Cause:** Only the folder above the package was kept, and its name was dropped.
- **Fix:** The index has such packages by name, and a finder serves them from the copy.
- **Test:** `test_an_editable_package_whose_folder_has_another_name_is_frozen` in tests/plugins/test_imports.py.
