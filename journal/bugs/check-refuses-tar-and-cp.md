# check-refuses-tar-and-cp

- **Found by** a model tester of the last fixes.
- **Showed:** A `load` that ran `tar`, `cp`, `cd` or `git clone` on a new folder was refused.
- **Cause:** Linux lets no thread hand over an `O_PATH` descriptor, or change a caller's folder.
- **Fix:** The caller gets an ordinary descriptor. A preloaded `chdir` enters by a descriptor, and from there a path that the shadow lacks means the real one.
- **Test:** `test_a_loads_programs_fill_a_new_folder` in tests/plugins/test_shadow_folder.py.
- **Wrong guess:** That this was enough for Git. It compares a hard link with its source, so it is told that they lie on two disks.
- **Left:** A static program, or one that is started without `LD_PRELOAD`, cannot enter a new folder.
