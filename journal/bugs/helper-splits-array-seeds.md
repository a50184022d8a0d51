# A logged task number split seeds if any name was computed

- **Found by** a model tester. A defense had a helper for its settings, and printed the task.
- **Cause.** Once a name was computed, every text in capitals counted, also those found to be only logged.
- **Fix.** The flow is followed from each text that names the variable, also through loops and collections.
- **Cost.** A name that is passed to the plug-in's own function still counts.
- **Test.** `test_which_names_in_the_code_count` in tests/plugins/test_alike.py.
