# A plug-in that used argparse was another experiment in another terminal

- **Found by** a model tester. Two shells differed in `LANGUAGE`.
- **Cause.** What Python's library read unasked was put down to the plug-in.
- **Fix.** It counts as a library's read, except through the few modules that read what their caller names.
- **Cost.** None known.
- **Test.** `test_a_task_that_a_check_sees_read_counts_and_not_what_python_reads_unasked` in tests/plugins/test_alike.py.
