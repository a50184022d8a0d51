# branch-holds-out-trained-rows

- **Found by** a model tester of public bug reports.
- **Showed:** With 30 more rows, a branch scored 94% on random labels.
- **Cause:** The held-out tenth followed from the number of rows.
- **Fix:** Known rows keep their side, and a given test set of trained rows is refused. See [the design](../branch-reading.md).
- **Cost:** A branch hashes its origin's examples and its own.
- **Test:** tests/training/test_precedent.py.
