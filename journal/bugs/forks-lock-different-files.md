# forks-lock-different-files

- **Found by** a model tester.
- **Showed:** Two workers held one lock, and counts were lost.
- **Cause:** Each fork has its own file for what it opens with `w`.
- **Fix:** An audit hook swaps an empty file that is about to be locked for the first locked by that name. A first try left out the file of the process that forks.
- **Test:** `test_forks_lock_one_file` in tests/plugins/test_written_files.py.
- **Left at the time:** Locks of native code or programs on such a file, and data rewritten with `w` under a lock, stay apart.
- **Fixed since:** For locks, [native-locks-keep-no-forks-apart](native-locks-keep-no-forks-apart.md).
