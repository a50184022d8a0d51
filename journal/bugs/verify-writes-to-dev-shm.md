# verify-writes-to-dev-shm

- **Found by** a model tester of what researchers use.
- **Showed:** `verify` replaced a history under `/dev/shm`.
- **Cause:** What may be read freely was not watched at all.
- **Fix:** Landlock refuses the change, and [a shadow folder](../shadow-folder.md) takes it.
- **Test:** `test_verifying_changes_nothing` in tests/plugins/test_own_files_are_safe.py.
