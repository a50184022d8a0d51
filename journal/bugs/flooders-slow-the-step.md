# flooders-slow-the-step

- **Found by** timing a block of false accusers who flood.
- **Showed:** Steps took three times as long until the last flooder was expelled.
- **Cause:** A host read a flooder slowly, and the step awaited its answer behind the junk. The last flooders of a machine own all its slices.
- **Fix:** Some junk for each request is read at once, and a worker who sends more is not awaited ([switchboard](../switchboard.md#floods)).
- **Cost:** With over 256 frames an answer and `late = "drop"`, a flooder's inputs are mostly left out.
- **Test:** tests/host/test_frames.py, `test_a_flood_is_named_and_then_not_read_and_holds_up_no_other_line`; tests/protocol/test_backoff.py, `test_nothing_waits_for_a_worker_who_floods`.
