# numpy-steps-crash-verify

- **Found by** a model tester of the Python interface.
- **Showed:** `Run.verify` with NumPy's integers raised an `AttributeError`.
- **Cause:** Whatever went to a clean process and was no plain value was taken for a path.
- **Fix:** NumPy's and PyTorch's numbers cross that border as plain ones, whichever call gives them.
- **Cost:** None.
- **Test:** `test_steps_may_be_numpys_integers` in tests/lab/test_verify.py.
