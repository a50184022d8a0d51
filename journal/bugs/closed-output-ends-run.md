# A run ended without a summary when its progress could not be written

- **Found by** a developer, from a lead by reading.
- **Showed:** `turncoat run ... 2>&1 | head` ended with code 1 at its next line of progress, and so did `simulate` with its log on a full disk. Both could be resumed.
- **Cause:** The error of the write left the command.
- **Fix:** Every command drops what standard error does not take. A result that cannot be written to standard output is still an error.
- **Cost:** Closing the pipe no longer stops a run.
- **Test:** tests/cli/test_surroundings.py, `test_a_run_finishes_although_its_progress_cannot_be_shown`.
