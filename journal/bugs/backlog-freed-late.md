# backlog-freed-late

- **Found by** the developer of [slow-scorer-loses-points](slow-scorer-loses-points.md), which caused it.
- **Showed:** A keeper that was down when a job closed kept its unscored steps until its scrub came to that run, which can take days.
- **Cause:** As it started it passed over every closed copy, though only one labelled `ended` has been thinned for the last time.
- **Fix:** It passes over only those.
- **Test:** `test_a_keeper_that_was_down_when_the_last_steps_were_scored_frees_them_as_it_starts`, in tests/ledger/test_backlog.py.
- **Cost:** A keeper opens each paused run as it starts.
