# branch-rescales-model

- **Found by** a model tester of experiment identity.
- **Showed:** The same weights fell from 86% to 43% on the same test rows.
- **Cause:** A branch standardised by its own training set.
- **Fix:** It takes the origin's scale. See [the design](../branch-reading.md).
- **Cost:** A branch cannot change `normalize`.
- **Test:** tests/training/test_precedent.py.
