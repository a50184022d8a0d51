# patch-in-post-init-fails

- **Found by** a model tester of the fixes.
- **Showed:** An attack that sets a helper module's variable in `__post_init__` fails in step 1 as not repeating itself. It ran before
  patches were kept apart.
- **Cause:** A patch made outside the file's top and `build` ends with its call, but the repeat's fresh copy of the attack is made
  within the call that uses it.
- **Fix:** A patch holds in the attack's own process, and the repeat is made in another: see [own-modes.md](../own-modes.md).
- **Test:** `test_each_table_of_an_attack_may_set_up_a_library_as_it_is_made` in tests/plugins/test_patches.py.
