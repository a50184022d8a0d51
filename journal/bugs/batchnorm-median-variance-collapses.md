# A rare feature's running variance fell to zero

- **Found by** a model tester. A clean run with one-hot columns scored 54% in place of 89%.
- **Cause.** Most batches lack the feature, so the median of their variances is 0.
- **Fix.** The mean of the reports, without wild ones ([design and limits](../running-statistics.md)). Earlier runs have the flaw `median_statistics`.
- **Cost.** At first [one poisoned worker could spoil them](one-attacker-spoils-statistics.md).
- **Test.** tests/training/test_statistics.py, `test_a_feature_that_one_worker_meets_counts_as_in_pytorch_and_wild_reports_do_not`.
