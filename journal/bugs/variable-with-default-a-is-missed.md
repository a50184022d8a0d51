# A variable did not count if its default was "a"

- **Found by** a model tester. A report averaged two variants.
- **Cause.** Its name was sought among the texts that may name files, which leave out each line that seems to write one.
- **Fix.** It is sought among all texts that the plug-in can reach.
- **Cost.** A variable that names a log by a relative path now counts in a step too, as it did at the top of a file.
- **Test.** `test_a_variable_counts_however_it_is_read` in tests/plugins/test_alike.py.
