# `DirEntry.inode()` differed from `stat()`

- **Found by** a model tester.
- **Cause.** It gave that of a check's link.
- **Fix.** It asks the entry's status.
- **Cost.** A `stat` for each call.
- **Test.** `test_an_entry_has_the_inode_of_its_status` in tests/plugins/test_links_and_walks.py.
