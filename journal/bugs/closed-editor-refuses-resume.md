# Closing an editor stopped a resume

- **Found by** a model tester.
- **Cause.** Every entry of a listed folder counted, also a swap file.
- **Fix.** What editors and file managers leave does not count if the plug-in picks files of other kinds: by a pattern, a suffix, or what it has read there.
- **Cost.** It still counts for one that takes any entry, since that result does change.
- **Test.** `test_an_editors_files_count_only_for_a_plug_in_that_takes_any` in tests/plugins/test_alike.py.
- **Ruled out.** Hiding them from listings. Some code skips the first name because it is `.DS_Store`.
