# A database that was read and written in one call was not held

- **Found by** a model tester. The run trained all its steps, and failed unscored.
- **Cause.** A native read of a check's copy counted only if the file was unchanged when the call ended.
- **Fix.** Opening a copied database or its log always counts.
- **Cost.** None.
- **Test.** `test_so_it_does_to_read_and_write_in_one_call` in tests/plugins/test_links_and_walks.py.
