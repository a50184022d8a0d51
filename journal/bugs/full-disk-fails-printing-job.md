# full-disk-fails-printing-job

- **Found by** a model tester.
- **Showed:** A `print` in a defense failed its job with ENOSPC.
- **Cause:** A log on the node's disk was the process's standard output.
- **Fix:** Processes print into memory, and their parent passes that on (process/output.py).
- **Test:** tests/system/test_output.py.
