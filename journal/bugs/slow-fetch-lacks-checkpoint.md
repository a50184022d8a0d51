# slow-fetch-lacks-checkpoint

**Found by:** a model tester of the operator's tools.

**How it showed.** A running job was fetched slowly. The copy verified, but had no snapshot, so only a replay gave its model back.

**Cause.** Any thinned file raised the copy's floor, also within its last step's checkpoint. The fix of the other readers had wrongly taken that for harmless.

**Fix.** The checkpoint is sent first. If it is thinned meanwhile, the copy ends at the run's newest snapshot, whose files are all read before any is sent.
To begin again at the new head would not do: a slow reader would be overtaken each time.

**Cost.** The node then holds a snapshot and an aggregate in memory together.

**Test.** `test_a_fetch_that_thinning_overtakes_goes_on_to_a_later_checkpoint`, in tests/ledger/test_floors.py.
