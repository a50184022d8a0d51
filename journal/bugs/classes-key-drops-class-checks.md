# `classes` turned off the checks of the labels

- **Found by** a model tester of tasks and their numbers: sets with no class in common scored 0%, with no note.
- **Cause.** The checks ran only for labels that were renumbered.
- **Fix.** They run for all labels but a language model's. Data of a single class is refused too. Stored runs keep the flaw `loose_labels`.
- **Cost.** None.
- **Test.** tests/training/test_classes.py.
