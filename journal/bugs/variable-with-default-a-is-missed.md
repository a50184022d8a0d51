# A variable did not count if its default was "a"

- **Found by** a model tester. A report averaged two variants.
- **Cause.** Its name was sought among the texts that may name files, which leave out each line that seems to write one.
- **Fix.** It is sought among all texts that the plug-in can reach.
- **Cost.** It [parted seeds by their logs' names](name-of-a-log-parts-seeds.md) at first.
- **Test.** `test_a_variable_counts_however_it_is_read` in tests/plugins/test_alike.py.
