# replayed-parents-expire

- **Found by** reading the metrics of the check with bad disks, after [the elections](crowded-cores-feed-elections.md) had stopped.
- **Showed:** after a power loss of all, 63 workers of a healthy machine were left out of 26 steps, and 31 of them of all 46 that followed.
- **Cause:** hosts kept a quick replay's result for 5 s. It is fetched only once all parents that went with it are back, and a liar's takes the full replay. So the early ones were gone, and were replayed again. That was read from the code and a few lines of the logs. With the fix, all were back after two steps.
- **Fix:** a result that is still its worker's parent is kept for up to 10 minutes.
- **Cost:** one more input in memory for that long, for each replayed worker who sends nothing.
- **Test:** `test_a_result_outlasts_a_slower_replay_beside_it_but_not_its_workers_next_input` in tests/host/test_quick_replay.py.
