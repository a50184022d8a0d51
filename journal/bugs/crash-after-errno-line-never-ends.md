# crash-after-errno-line-never-ends

- **Found by** a model tester of the operator's tools.
- **Showed:** A defense that printed a `FileNotFoundError` and exited crashed its host for ever, and its job stayed `stalled`.
- **Cause:** Three places took any last words with `[Errno ` for an error that may pass.
- **Fix:** `host/health/passing_errors.py` decides for all three, by the number: no room, a bad disk, no network or a lost peer. `tempfile` reports a full disk as a missing file, so its sentence counts too. A denied permission counts only with the exit code of the host's own crashes, since a plug-in meets one in its sandbox.
- **Cost:** A `run` whose hosts cannot start for a missing file or a denied permission is now `stopped` after a minute, and can be resumed. A plug-in that exits after an error of the listed kinds, such as a refused connection, still stalls its job while that lasts.
- **Test:** tests/host/test_crash_loop.py and tests/service/test_crash_loops.py.
