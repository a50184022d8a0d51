# A regression with a loss plug-in failed beyond 250 test examples

- **Found by** a model tester, as a traceback before step 1.
- **Cause.** The trial of a joined loss repeated the labels as if they had one axis.
- **Fix.** It joins copies along the first axis.
- **Cost.** None.
- **Test.** tests/training/test_own_losses.py.
