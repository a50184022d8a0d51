# `run` failed on a finished run whose folder was read-only

- **Found by** a developer, from a lead by reading.
- **Showed:** It exited with 1 and "Read-only file system", where `simulate` gives the result.
- **Cause:** It wrote `status.json` again, in case a kill had come between that and the summary.
- **Fix:** That is only tried.
- **Cost:** None.
- **Test:** tests/cli/test_surroundings.py, `test_a_finished_run_gives_its_result_from_a_read_only_disk`. It was also tried on a read-only mount.
