# With class weights the test loss was 8% low

- **Found by** a model tester of public bug reports.
- **Cause.** Batches were weighed by their rows, while the loss had divided by the sum of its weights.
- **Fix.** A loss plug-in gets all logits in one call, which is right for any formula. Stored runs keep the flaw `loss_by_batches`.
- **By batches.** A loss that reads what the last pass left in the model, such as features or an auxiliary term, would then get that of one batch. It is found by
  a trial before the run, and scored by batches with a note. So is a test set of over 2²⁷ logits. Up to 0.8.0 those batches still counted by their rows.
  Now the gradient of one row with fixed logits and label tells each batch's divisor. That takes two more calls of the loss a batch. Stored runs keep the flaw `batches_by_labels`.
  One pass over the whole test set would need all its activations, and a refusal would turn away sound losses.
- **Left.** A loss that is no ratio of sums, and cannot be joined, has no value for the whole set.
- **Test.** tests/training/test_losses.py.
