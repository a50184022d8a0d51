# second-branch-revives-old-momentum

- **Found by** a model tester of public bug reports.
- **Showed:** In a branch of a branch, an expelled worker returned with its momentum of the first run.
- **Cause:** It was taken for a worker that had never been admitted.
- **Fix:** The expelled are told apart, and return with none.
- **Cost:** None.
- **Test:** tests/lab/test_fresh_parts.py.
