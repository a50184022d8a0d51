# The date of a subfolder that nothing looked at split an experiment

- **Found by** a model tester.
- **Cause.** All entries below a listed folder were ranked by date.
- **Fix.** A folder is not ranked if the plug-in picks files beside it, and neither names, matches, enters nor asks for it.
- **Cost.** After `rglob` or `walk`, which enter it, its date still counts.
- **Test.** `test_an_editors_files_count_only_for_a_plug_in_that_takes_any` and the next in tests/plugins/test_alike.py.
