# users-lock-file-deleted

- **Found by** a model tester of the operator's tools.
- **Showed:** `simulate` and `up` deleted a user's `.lock`.
- **Cause:** The lock's file was removed whoever had made it.
- **Fix:** Only an empty file is removed, as Turncoat's own always is.
- **Rejected:** Another name, since a command of an earlier release on another computer would then not be kept out.
- **Cost:** None.
- **Test:** `test_a_users_file_with_the_locks_name_stays` in tests/system/test_system.py.
