# state-outgrows-booked-disk

- **Found by** comparing the estimate of disk with what a run stores.
- **Showed:** A plug-in's `state` is stored with each step. A job's booking grows once that has shown, but other jobs may have started by then.
- **Cause:** Its size follows from real inputs and may grow in any step. No check calls `defend` or `learn` at full size.
- **Fix:** None yet. Estimating with its limit of 256 MiB was tried: examples/first.toml with 100,000 parameters would then ask for 124 GB in place of 0.8, so sound runs would be refused.
- **Test:** `test_a_run_takes_no_more_disk_than_was_foreseen` in tests/test_known_issues.py is an expected failure.
