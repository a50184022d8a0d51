# lifespan-zero-for-a-backdoor-that-peaks-late

- **Found by** a model tester.
- **Showed:** A boosted backdoor had rates of 81% and 68% in the two evaluations after `to_step`, and a lifespan of 0 in place of 20.
- **Cause:** The count began with the rate of `to_step` itself, before momentum had delivered the strike.
- **Fix:** It begins with the first evaluation after that step (3de8c0dd). [lifespan-counts-from-another-attack](lifespan-counts-from-another-attack.md) has the rest.
- **Test:** `test_it_counts_the_living_steps_after_the_last_strike` in tests/lab/test_lifespan.py, in its first case.
- **Left:** A rate that is still under 50% in that evaluation gives 0, with a note.
