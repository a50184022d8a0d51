# poisons-files-are-dropped

- **Found by** a model tester of what researchers use.
- **Showed:** What `poison` saved by a relative path was gone.
- **Cause:** It is called as the bundle is built, in a folder of the check.
- **Fix:** An attack's output is then copied to `scratch/`.
- **Test:** `test_what_poison_saves_is_kept` in tests/plugins/test_written_files.py.
- **Wrong guess:** The shadow folder first took that call for a check's, and dropped its writes by absolute paths too.
