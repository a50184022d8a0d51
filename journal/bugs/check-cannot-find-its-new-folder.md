# check-cannot-find-its-new-folder

- **Found by** a model tester of the shadow folder.
- **Showed:** A second `makedirs(exist_ok=True)` failed in the check.
- **Cause:** The view asked the real disk for the folder, and so sent `stat` into the copy.
- **Fix:** The view sees the shadow's folders.
- **Test:** `test_a_model_finds_its_new_folder` in tests/plugins/test_shadow_folder.py.
