# check-fails-mkdir-p

- **Found by** a model tester of the shadow folder.
- **Showed:** `mkdir -p` failed in the check.
- **Cause:** It enters a folder that it finds by `chdir`, which seccomp cannot send elsewhere.
- **Fix:** `mkdir -p` is told that it has made the folder, and then enters by a descriptor. So does `os.chdir`.
- **Test:** `test_a_model_finds_its_new_folder` in tests/plugins/test_shadow_folder.py.
- **Left at the time:** Any other native `chdir` into a new folder fails.
- **Fixed since:** Except for static programs, [check-refuses-tar-and-cp](check-refuses-tar-and-cp.md).
