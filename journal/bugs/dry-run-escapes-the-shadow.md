# dry-run-escapes-the-shadow

- **Found by** a model tester of the shadow folder.
- **Showed:** A dry run deleted an archive and overwrote a file.
- **Cause:** A `load` that failed in the shadow before its first change was called again with no barrier.
- **Fix:** No check calls `load` in the real folder.
- **Test:** `test_a_load_that_fails_in_a_check_is_not_let_out` in tests/plugins/test_shadow_folder.py.
- **Left at the time:** A `load` whose program enters a new folder, as `git clone` does, is refused until that has been done by hand.
- **Fixed since:** Except for static programs, [check-refuses-tar-and-cp](check-refuses-tar-and-cp.md).
