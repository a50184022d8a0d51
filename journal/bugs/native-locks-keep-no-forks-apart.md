# native-locks-keep-no-forks-apart

- **Found by** the author of the fix for [forks-lock-different-files](forks-lock-different-files.md).
- **Showed:** Two workers held one lock, if native code took it or the file had contents.
- **Cause:** That fix swapped one file for another, from Python, and could do so only while both were empty.
- **Fix:** No file is swapped. The thread that sees file calls holds a lock back while another file of that name has one (system/c/locks.h).
- **Cost:** A waiting lock is tried each millisecond.
- **Test:** `test_forks_lock_one_file` in tests/plugins/test_written_files.py. It compared inodes, and now checks that no two forks are inside at once.
