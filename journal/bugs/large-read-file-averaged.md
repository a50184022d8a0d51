# large-read-file-averaged

- **Found by** model testers, with read-files-split-worst-case.
- **Showed:** Runs from different checkpoints of over 64 MiB were averaged as seeds. Attacks that read different files became variants, which the worst case left out.
- **Cause:** Reports hashed the names of the copies, of all plug-ins together.
- **Fix:** They compare the pins, table by table, and only among tables that are otherwise alike.
- **Test:** `test_other_contents_make_another_experiment` and `test_the_files_of_attacks_tell_only_the_attacks_apart` in tests/plugins/test_read_files.py.
- **Later:** a run of 0.5.0 that read only some of another's files still counted as its like. Now it does so only if it has not finished, or if one of the runs wrote those files, as it would a cache (tests/plugins/test_pinned_by_0_5_0.py).
