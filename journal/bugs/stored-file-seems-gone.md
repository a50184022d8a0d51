# stored-file-seems-gone

- **Found by** a model tester of the fixes.
- **Showed:** A plug-in that asked whether its file exists went on with a default once the file was gone, and the resumed run had another hash.
- **Cause:** Only `open` knows of the run's copies, and no audit event tells of `stat`.
- **Fix:** Each pin notes which kind of call read it. Such a call fails by name if the file is gone and it has not opened the copy.
- **Test:** `test_a_plug_in_that_asks_whether_its_file_exists_never_goes_on_without_it` in tests/plugins/test_read_files.py.
- **Cost:** a `stat` of each such file after each call. A resume without the file is refused, though the copy could serve. `test_a_plug_in_that_asks_whether_its_file_exists_gets_the_copy` is the expected failure for that.
- **Rejected:** replacing `os.stat`, which libraries compare by identity, and which `glob` does not use.
