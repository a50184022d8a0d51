# Two values of an environment variable passed for one experiment

- **Found by** a model tester. A report averaged them, and an extension mixed them so that the run no longer verified.
- **Cause.** Only a submission noted the variables that a plug-in names.
- **Fix.** A bundle's index has their hashes, and they are an aspect of each `Part`. Secrets, absolute paths and what a scheduler or Turncoat sets are left out. Storing the values would let `verify` use them, but runs are shared and a value may be private.
- **Cost.** A variable that only steers logging refuses a resume too. Runs of 0.6.0 have no hashes. Computed names are missed, and `verify` needs the run's values.
- **Test.** `test_a_variable_that_a_plug_in_names_counts` in tests/plugins/test_alike.py.
