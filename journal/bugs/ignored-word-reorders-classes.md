# An ignored word made integer labels sort as text

- **Found by** a model tester of what researchers use: the label 10 became class 2.
- **Cause.** One word made all labels words, even the ignored one.
- **Fix.** Labels that count and are all integers are integers, in tables and in arrays of text. Stored runs keep the flaw `loose_labels`.
- **Cost.** None.
- **Test.** tests/training/test_classes.py.
