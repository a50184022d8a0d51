# A resume missed a commit that lay in a database's log

- **Found by** a model tester, with a database in WAL mode that stayed open.
- **Cause.** Only the held file was compared, and the commit had not reached it.
- **Fix.** A new `-wal` file with contents, beside a held file, is a change.
- **Cost.** A log that only repeats the database refuses a resume too, until its program closes it.
- **Test.** `test_a_resume_notices_what_lies_in_a_databases_log` in tests/plugins/test_links_and_walks.py.
