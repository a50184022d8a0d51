# scorer-sets-pace-of-short-job

- **Found by** a model tester.
- **Showed:** 150 steps that need 40 s took 138 s under default evaluation, with three stalls for the scorer. At 60M parameters an evaluation took about 35 s.
- **Likely cause:** The scorer has one thread. `default_period` weighs examples as if it had the job's cores, and `FEWEST_POINTS` overrides even that.
- **Fix:** None has been tried.
- **Test:** `test_the_default_evaluations_of_a_short_job_are_a_small_share_of_its_work` in tests/lab/test_known_estimates.py, an expected failure. It counts examples and times nothing, so it shows only the part of `FEWEST_POINTS`.
