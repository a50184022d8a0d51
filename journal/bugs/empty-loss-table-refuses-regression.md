# A regression with an empty `[loss]` was refused

- **Found by** the test of drawn pairs of features.
- **Cause.** The default `mse` applied only if the table was absent.
- **Fix.** It applies to an empty one too.
- **Cost.** None.
- **Test.** The regressions without a loss plug-in in tests/training/test_feature_pairs.py.
