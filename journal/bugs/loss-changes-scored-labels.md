# loss-changes-scored-labels

- **Found by** a model tester, with a hinge loss that turns label 0 into -1 in place.
- **Showed:** Accuracy and the backdoor's rate were wrong, and `verify` agreed.
- **Cause:** The right answers were counted after the loss had been called on the same labels.
- **Fix:** They are counted first. No cost.
- **Test:** `test_a_loss_that_changes_its_labels_does_not_change_the_accuracy`.
