# linked-folder-of-links-is-empty

- **Found by** a model tester of the snapshot.
- **Showed:** In a resolved folder, entries that were links themselves were absent.
- **Cause:** A file was known by its own place and by its last target, but by no place between.
- **Fix:** `Frozen.ways_to` gives what resolving any folder above makes of a place. Files, folders and links are known by all of those.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Cost:** More entries in the index.
