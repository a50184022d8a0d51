# listed-file-is-read-live

- **Found by** a model tester of plug-ins' files.
- **Showed:** A run failed `verify` after a listed file in `/dev/shm` or on `PATH` had changed.
- **Cause:** A readable folder was let pass before the frozen copy was asked.
- **Fix:** The copy is asked first.
- **Test:** `test_a_listed_file_is_frozen_even_in_a_folder_that_can_be_read` in tests/plugins/test_written_files.py.
- **Cost:** One more `lstat` for each call that names a file of the installation.
