# branch-swaps-table-columns

- **Found by** a model tester of experiment identity.
- **Showed:** With its columns reversed, a table scored 53% for 93%.
- **Cause:** Columns were known by place.
- **Fix:** They are found by name. See [the design](../branch-reading.md).
- **Cost:** A renamed column is refused.
- **Test:** tests/training/test_precedent.py.
