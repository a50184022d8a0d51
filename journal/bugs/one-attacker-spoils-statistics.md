# One poisoned worker spoilt BatchNorm's statistics

- **Found by** a model tester of the fix for [batchnorm-median-variance-collapses](batchnorm-median-variance-collapses.md). A variance was 836 times too large, and a defense that held scored 29% in place of 75%.
- **Cause.** One reach had to admit every clean run's odd reports, and so admitted poisoned ones.
- **Fix.** A run without attackers has the plain mean. One with attackers leaves out each channel's far reports ([design and limits](../running-statistics.md)).
  That also holds if most of a draw is poisoned. The script now gives 1.0 times and 74%.
- **Cost.** Beside attackers who pass the model, an odd honest client may be left out of a channel.
- **Guessed wrong.** That the defense's `f` could say when to doubt. It is a third by default, also in clean runs.
- **Test.** `test_poisoned_batches_of_any_size_leave_each_channel_near_its_honest_values` and its neighbours in tests/training/test_statistics.py.
