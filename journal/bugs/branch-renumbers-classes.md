# branch-renumbers-classes

- **Found by** a model tester of experiment identity.
- **Showed:** The same weights fell from 86% to 1%.
- **Cause:** Labels were sorted and numbered anew.
- **Fix:** They keep the origin's numbers. See [the design](../branch-reading.md).
- **Cost:** A new label is refused, even one that would sort to the old place.
- **Test:** tests/training/test_precedent.py.
