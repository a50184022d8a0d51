# machine-that-cannot-commit-keeps-office

- **Found by** reading the scheduler after [an earlier fix](no-spare-for-machine-that-drops-large-packets.md). Only tests of the scheduler have shown it.
- **Showed:** A machine that could not commit, though its probes passed, lost that one job. It stayed the scheduler, got new jobs whenever the others were busy, and was forgiven by the next scheduler.
- **Cause:** The finding only changed the order in which machines were tried, and lived in one scheduler's memory.
- **Fix:** It counts in the choice of the scheduler, and a successor takes it over from the board. A job gets such a machine only if the cluster has too few others for its width.
- **Rejected:** moving its other jobs at once. Each goes on without it, or loses it by the same rule if it leads there.
- **Cost:** A machine that has healed stands idle for up to ten minutes, and each change of scheduler begins them anew.
- **Test:** the last two of tests/service/test_scheduler.py, and test_bookings.py.
