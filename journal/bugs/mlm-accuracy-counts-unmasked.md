# A perfect masked language model scored 15%

- **Found by** a model tester of public bug reports.
- **Cause.** No label could be ignored. −100 was refused, and a spare class that the loss ignored counted as wrong.
- **Fix.** `data.ignore_label`. Its rows are taken out before any loss or score, so every loss honours it. Examples with no other label are left out as
  the data is read, so no batch is without one. A loss that gives some label no gradient is refused.
- **Rejected.** A loss of 0 for an empty batch, which would lower the training loss. Adopting the label that a loss ignores: a masked `mean()` would
  then divide by other rows, and train at another rate unasked. Looking for the word `ignore_index`, which misses masks and weights of 0.
- **Test.** tests/training/test_losses.py.
