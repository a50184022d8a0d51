# One constant target made `r2` null

- **Found by** a model tester.
- **Cause.** Its variance of 0 was a divisor.
- **Fix.** `r2` is the mean over the targets that vary, and is refused if none does. Stored runs keep their null under the flaw `constant_targets`.
- **Cost.** None.
- **Test.** tests/training/test_own_losses.py.
