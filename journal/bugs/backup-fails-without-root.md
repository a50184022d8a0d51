# backup-fails-without-root

- **Found by** a model tester of the operator's tools.
- **Showed:** `tar` of a stopped cluster exited 2 for an ordinary user.
- **Cause:** Stand-ins were kept from plug-ins by a mode without the right to read.
- **Fix:** They can be read, and the thread that sees file calls refuses them, under any name. So nothing has to be tidied, even after a kill. `openat2` and io_uring, which it cannot see, are said not to exist.
- **Test:** `test_a_backup_can_read_a_stand_in_at_any_time_and_a_plug_in_under_no_name` in tests/plugins/test_own_files_are_safe.py.
- **Ruled out:** Tidying at `down` misses a killed node. A job may make no links, and shares the temporary folders.
- **Left:** Without a seccomp listener the mode is still needed.
