# A report took one metric for two if some seeds were run by 0.6.0

- **Found by** a model tester.
- **Cause.** A new run's empty list of dates went into the metric's hash. [Branches](upgrade-splits-branches-of-plugins.md) had a rule for that, and metrics an older one.
- **Fix.** Both use one.
- **Cost.** None.
- **Test.** `test_an_origin_that_reads_nothing_is_like_one_of_which_no_dates_are_known` in tests/plugins/test_identity_across_releases.py.
