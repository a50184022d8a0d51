# One extreme test example made a sound run `diverged`

- **Found by** a model tester, as a lead. Reproduced with a fill value of 10^36 and LayerNorm.
- **Cause.** Any last test loss that was not finite counted as an overflow of the model.
- **Fix.** After such a loss the scorer tries 30 training batches, and notes in `overflows` whether a third of them overflow too. That is the rule by which a
  run ends in mid-course. `verify` accepts the older ending.
- **Cost.** None. The loss stays `null`, which reports count as infinite.
- **Test.** `tests/lab/test_true_endings.py`.
- **Rejected.** Asking whether the run had trained on after such a loss, our first fix, which fails if only the last step is scored. The share of test examples
  that overflow: under batch statistics one spoils its whole batch.
