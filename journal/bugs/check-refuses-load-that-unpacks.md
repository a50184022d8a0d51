# check-refuses-load-that-unpacks

- **Found by** a model tester of the shadow folder.
- **Showed:** A `load` that unpacked or deleted files, and then listed them, was refused.
- **Cause:** Listings ignored the shadow, removals were forgotten, and a renamed folder was empty.
- **Fix:** A data plug-in's listings are merged (system/c/listings.h), and its removals marked. Renaming a real folder costs a copy of it.
- **Test:** `test_a_load_lists_its_own_changes` in tests/plugins/test_shadow_folder.py.
