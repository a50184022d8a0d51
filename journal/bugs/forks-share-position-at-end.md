# forks-share-position-at-end

- **Found by** a model tester of the last fixes.
- **Showed:** Over half of a model's reads in a table opened with `w+b` began at another row.
- **Cause:** A writable file that stands at its end was taken for a log, whose position forks must share.
- **Fix:** A fork that seeks back in such a file gets a position of its own at that moment.
- **Cost:** A plug-in's seeks pass through the thread that sees file calls.
- **Test:** `test_forks_look_rows_up_in_a_table_that_stands_at_its_end` in tests/plugins/test_written_files.py.
