# A layer that few workers passed kept its initial statistics

- **Found by** a model tester, with one BatchNorm for each of two domains.
- **Cause.** Whoever did not pass a layer reported a change of 0, and those zeros were the median.
- **Fix.** The manifest lists the layers as `norms`, and a report that leaves a whole layer unchanged is no part of its mean. The flaw is `median_statistics`.
- **Cost.** One more key in the manifest and in the task's description.
- **Test.** tests/training/test_statistics.py, `test_a_layer_moves_by_the_mean_of_the_few_who_pass_it_but_not_without_bound`.
