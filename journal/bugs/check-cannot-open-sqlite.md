# A plug-in could not open an SQLite database beside it

- **Found by** a model tester. The check refused it: "unable to open database file".
- **Cause.** A check's copy has links to the researcher's files. Native code sees a link, but `readlink` denies that it is one, and SQLite opens no link.
- **Fix.** A check copies a file that has SQLite's header, and its logs.
- **Cost.** Each check copies such files, read or not. One of over 64 MiB must be named in `files`.
- **Test.** `test_sqlite_opens_a_database_beside_the_code` in tests/plugins/test_links_and_walks.py.
- **Left.** Native `lstat` still shows the other links. The check's own code relies on seeing them.
