# out-tidies-users-scratch

- **Found by** a model tester of the operator's tools.
- **Showed:** `simulate --out .` deleted empty folders in the user's `scratch/`.
- **Cause:** Tidying took every folder there for a copy.
- **Fix:** Each copy has a record of what was put there, and tidying deletes only that.
- **Test:** `test_tidying_deletes_only_what_was_recorded` in tests/plugins/test_own_files_are_safe.py.
