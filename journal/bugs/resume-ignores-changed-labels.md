# resume-ignores-changed-labels

- **Found by** a model tester of experiment identity.
- **Showed:** With `classes`, a run resumed after every label had been lowered by one.
- **Cause:** Labels were compared by rank, for the sake of runs up to 0.3.3.
- **Fix:** Only those runs are compared so.
- **Cost:** None.
- **Test:** tests/training/test_precedent.py.
