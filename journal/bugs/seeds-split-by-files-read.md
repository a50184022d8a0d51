# seeds-split-by-files-read

- **Found by** a model tester who read the change to pinned files.
- **Showed:** Three seeds of an attack with a file for each attacker became three rows of one seed. So did a cache that `craft` makes. 0.4.0 gave one row.
- **Cause:** Runs were kept apart whenever each had read something that the other had not.
- **Fix:** Of files that steps read, only those whose name both runs came to are compared. No cost.
- **Test:** tests/plugins/test_files_by_seed.py.

**Open:** branches off such seeds are still kept apart. A branch stores one hash of its origin, which cannot be compared name by name, and to leave the steps' files out of it would average branches of different experiments.
