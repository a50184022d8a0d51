# branch-scored-on-rounded-rows

- **Found by** a model reviewer of the fixes to experiment identity.
- **Showed:** After rows were added to a file that was saved with fewer digits, most of a branch's test rows were ones that its origin had trained on.
- **Cause:** A row is known by a fingerprint of its exact values.
- **Fix:** A branch is refused if its new test rows lie far nearer to the origin's training rows than the origin's own test rows do (training/rounded.py). Fingerprints of coarser values would still differ at every boundary.
- **Cost:** Up to 512 rows are compared with all of the origin's, only if the test set has new rows. A few such rows, under about 3%, pass as chance. Earlier ancestors left only fingerprints.
- **Test:** tests/training/test_precedent.py.
