# A key of 0.6.0 returned its job after the data had changed

- **Found by** a model tester, with data at an absolute path.
- **Cause.** Only newer receipts have the hash of the examples.
- **Fix.** It is taken from a waiting job's package, or computed from the arrays in its bundle.
- **Cost.** Repeating such a key reads those arrays. It is refused too if this release reads the same file otherwise. Keys of 0.5.0 and before, and those of deleted jobs, are not covered.
- **Test.** `test_a_key_without_parts_covers_far_data_by_its_jobs_files` in tests/service/test_submitted_files.py.
