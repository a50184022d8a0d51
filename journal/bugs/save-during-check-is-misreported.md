# save-during-check-is-misreported

- **Found by** a model tester of the leads from reading.
- **Showed:** A save during the check gave a bare `PermissionError`, or "does not repeat itself".
- **Cause:** Landlock allows a file by its inode, and the check reads files where they lie.
- **Fix:** A check that fails names any module or read file that has changed since it began, in place of its own error. What a failed `load` wrote does not count.
- **Cost:** None.
- **Test:** tests/plugins/test_saved_meanwhile.py, and the find's script.
