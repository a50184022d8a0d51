# job-data-plugin-reads-zeros

- **Found by** a model tester of plug-ins' files.
- **Showed:** All of a job's training values were 0.
- **Cause:** Root could read a stand-in, and a data plug-in's native calls were not watched.
- **Fix:** They are watched, so the read is refused and `submit` sends the file.
- **Test:** `test_a_native_read_of_a_file_that_did_not_travel_is_refused` in tests/service/test_authors_task.py.
