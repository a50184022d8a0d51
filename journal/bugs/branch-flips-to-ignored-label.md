# branch-flips-to-ignored-label

- **Found by** a model tester of the fixes to wrong numbers.
- **Showed:** Half of an attacker's labels were the ignored one.
- **Cause:** Only labels that keep their ids were thought to leave the ignored one a class. A branch keeps its origin's classes.
- **Fix:** `ignored_class` looks the label up among those.
- **Cost:** None.
- **Test:** tests/plugins/test_identity.py.
