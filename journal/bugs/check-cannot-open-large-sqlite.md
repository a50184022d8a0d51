# A check could not open a large or an empty SQLite database

- **Found by** a model tester. The refusal blamed the plug-in.
- **Cause.** Only small databases were [copied for a check](check-cannot-open-sqlite.md), and SQLite opens no link.
- **Fix.** Any other is copied when Python's `sqlite3` connects to it. If other code fails to open a large one, the refusal says to name it in `files`.
- **Cost.** That copy, of up to 2 GiB.
- **Test.** `test_so_it_does_to_read_and_write_in_one_call` and `test_a_large_database_that_only_native_code_opens_is_asked_for_by_name` in tests/plugins/test_links_and_walks.py.
