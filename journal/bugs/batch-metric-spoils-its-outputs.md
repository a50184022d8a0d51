# A metric with `by_batch` got the outputs of a model that it had changed

- **Found by** a model tester. After `model.train()` in a metric, its own accuracy was 75.8% and the run's 82.7%.
- **Cause.** Since [metric-reloads-cache-for-each-batch](metric-reloads-cache-for-each-batch.md), its calls and the passes between them shared one module.
- **Fix.** The run's own pass hashes each batch's outputs. The metric's calls share a fork only while its pass gives the same. From there on each call has its own fork.
- **Cost.** Two hashes of the outputs, and one more fork. A metric that changes the model takes a third pass, and loses its caches between batches.
- **Test.** `test_what_it_does_to_the_model_reaches_no_later_batch` in tests/plugins/test_stray_state.py.
- **Not taken.** Streaming true outputs to one fork. A metric that reads what the last pass left in the model would get the first batch's for good.
