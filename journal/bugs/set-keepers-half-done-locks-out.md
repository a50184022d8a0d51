# set-keepers-half-done-locks-out

- **Found by** a model tester.
- **Showed:** `set-keepers` could not write the file. After the next restart, no node would start with either the old file or an edited one.
- **Cause:** The command changed etcd first, and nodes refused a file that differed from it.
- **Fix:** The file is written first, and nodes go by etcd (bff82e04). [change-of-keepers-loses-cluster](change-of-keepers-loses-cluster.md) has the rest.
- **Test:** `test_a_file_that_cannot_be_written_changes_nothing` and `test_a_command_that_was_cut_short_can_be_repeated_or_left` in tests/service/test_keeper_phases.py.
