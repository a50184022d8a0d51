# conviction-time-counts-downtime

- **Found by** a model tester.
- **Showed:** 82 steps that took 7.3 s, with a stop among them, gave `seconds_to_conviction` 51.6.
- **Cause:** It was the difference of two commit times.
- **Fix:** The time before a resumed step is taken off, as in `step_s`. `verify` accepts the old figure in runs of earlier releases. No cost.
- **Test:** `test_the_time_to_a_conviction_leaves_out_the_time_between_resumes`.
