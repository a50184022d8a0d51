# branch-takes-reordered-model

- **Found by** a model tester of the fixes to branches, resumes and reports.
- **Showed:** The weights went into another network: 46% for 55%.
- **Cause:** A branch compared settings by `==`, with a list of its own.
- **Fix:** It asks `differences`, as a resume does. So types count too, and the defense's `f` and `root_size`.
- **Cost:** A defense with another `f` now begins with no state.
- **Test:** tests/plugins/test_identity.py.
