# link-into-project-is-read-live

- **Found by** a model tester of the snapshot.
- **Showed:** A run did not verify once a link to the project had gone.
- **Cause:** Only links at or above surveyed places were frozen.
- **Fix:** So are those at or above whatever a check sees a plug-in find.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Left:** A far link that only a step resolves is read from the live disk.
