# An array task's number did not count once it was printed, though a config chose by it

- **Found by** a model tester. A report averaged two defenses.
- **Cause.** Whether it is only logged was judged by the code alone.
- **Fix.** It counts if any other file that the plug-in uses has its name.
- **Cost.** None.
- **Test.** `test_a_logged_task_counts_if_a_file_names_it_too` in tests/plugins/test_alike.py.
