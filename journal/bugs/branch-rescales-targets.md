# branch-rescales-targets

- **Found by** a model tester of what researchers use.
- **Showed:** The same weights went from an rmse of 1.8 to 23.5.
- **Cause:** A branch standardised its own targets.
- **Fix:** It takes the origin's mean and deviation. See [the design](../branch-reading.md).
- **Cost:** None.
- **Test:** tests/training/test_precedent.py.
