# outputs-keep-a-disk-full

- **Found by** a model tester of [the new hand-over](../job-outputs.md).
- **Showed:** A machine whose disk a job's outputs had filled stayed full after the cancel, and handed nothing over.
- **Cause:** The pack is written on the same disk, and nothing was removed before that had worked.
- **Fix:** What is beyond the limit goes first, after the stay has noted the cut. So do forks' versions of files: without that, the first try freed nothing.
- **Cost:** None, since those files never arrive.
- **Test:** `test_outputs_that_have_filled_the_disk_arrive` in tests/service/test_outbox.py.
- **Left:** If that frees less than the pack takes, the outputs wait for room. Sending a pack without storing it here would mend that, and has not been tried.
