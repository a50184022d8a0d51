# A node said `running` during a stall, after a pause or a slow read

- **Found by** the check of the promises under faults.
- **Showed:** A node that had been paused showed a stall 17 s late. Another said `running` 7 s after the last step, as hung disks came back. Neither was seen again, so this cause comes from reading and a fake clock.
- **Cause:** A new step was dated to the end of the read before it. If that read had spanned the pause, an old commit passed for a new one.
- **Fix:** It is dated to the beginning of that read.
- **Cost:** Two reads of etcd in a row that each take over 1.5 s show as a stall.
- **Test:** `test_a_node_that_was_paused_within_a_read_takes_no_old_commit_for_a_new_one` in tests/service/test_outlook.py.
