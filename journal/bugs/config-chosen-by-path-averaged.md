# Runs whose variable named another frozen file were averaged

- **Found by** a model tester. Both runs held both files.
- **Cause.** For a report, every absolute path had the empty hash.
- **Fix.** It counts by the files there that the plug-in uses or the spec names. A resume also notices that such a path was set or unset.
- **Cost.** A path that only spells out the plug-in's default makes another experiment, as a number does.
- **Test.** `test_a_path_counts_that_chooses_among_held_files` in tests/plugins/test_alike.py.
