# dtype-sweep-has-no-difference

- **Found by** a model tester of public bug reports.
- **Showed:** A sweep over `compute.dtype` had no paired difference.
- **Cause:** The instructions that the dtype fills in counted as a second key.
- **Fix:** A report leaves them out if every run has its dtype's.
- **Cost:** None.
- **Test:** tests/plugins/test_identity.py.
