# branch-of-old-run-reorders-table

- **Found by** a model tester of the fixes to branches, resumes and reports.
- **Showed:** An unchanged branch had a loss of 0.681 for 0.584.
- **Cause:** One flaw stood for all sorted tables, and no branch kept it.
- **Fix:** The defense and the optimizer each have their own, which a branch keeps with that part. A loss and a worker's step never got sorted tables, like the model.
- **Cost:** None.
- **Test:** tests/plugins/test_identity_across_releases.py.
