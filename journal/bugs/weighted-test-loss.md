# With class weights the test loss was 8% low

- **Found by** a model tester of public bug reports.
- **Cause.** Batches were weighed by their rows, while the loss had divided by the sum of its weights.
- **Fix.** A loss plug-in gets all logits in one call, which is right for any formula. Stored runs keep the flaw `loss_by_batches`.
- **Left.** A loss that reads what the last pass left in the model, such as features or an auxiliary term, would then get that of one batch. It is found by
  a trial before the run, and scored by batches with a note. So is a test set of over 2²⁷ logits.
- **Test.** tests/training/test_losses.py.
