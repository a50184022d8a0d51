# verify-of-two-steps-replays-the-run

- **Found by** a model tester.
- **Showed:** `verify --steps 1-2` replayed 32 steps. With too little memory it was given up after 200 s, where 12 to 18 s were usual.
- **Cause:** Every conviction is proved whatever is named, and a replay by groups began again from step 1 for each thinned step.
- **Fix:** There is one linear replay for all sizes (57aaf5c7). [verify-by-groups-is-quadratic](verify-by-groups-is-quadratic.md) has the rest.
- **Test:** `test_batches_give_the_same_bits_distances_and_proofs_from_as_many_gradients[thinned]` in tests/lab/test_by_groups.py, whose run has convictions.
- **Left:** The replay still reaches the last conviction, as the manual now says.
