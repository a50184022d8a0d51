# signal-makes-file-look-absent

- **Found by** a trial of sorted listings under a timer.
- **Showed:** With a signal handler, a plug-in's `os.path.exists` now and then denied a file.
- **Cause:** A call that waits for the watching thread can be interrupted, which no ordinary `stat` is.
- **Fix:** Python repeats such a look. [Native code does not](../one-snapshot.md#signals).
- **Cost:** One more Python call for each look.
- **Test:** `test_signals_change_no_answer` in tests/plugins/test_same_files.py.
