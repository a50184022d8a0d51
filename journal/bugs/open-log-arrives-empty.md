# open-log-arrives-empty

- **Found by** a model tester, in plain use.
- **Showed:** A log that a plug-in opened once in `outputs` had 0 bytes, in a job, `run` and `simulate`.
- **Cause:** A plug-in's process is killed or ends with `os._exit`, so Python never flushes its files.
- **Fix:** If the spec has `outputs`, each file that Python's `open` has opened for writing is flushed after every call.
- **Cost:** One write for each call that has added to such a file.
- **Test:** `test_a_log_that_stays_open_has_every_step` in tests/service/test_outputs.py.
- **Left:** Nothing is flushed without `outputs`. Nor are [compressors and wrappers made by hand](compressed-log-arrives-empty.md).
