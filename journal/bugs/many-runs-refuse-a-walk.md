# many-runs-refuse-a-walk

- **Found by** a model tester of the snapshot.
- **Showed:** `rglob` in the project was refused for a large run there. Beside a small one it read that run's files.
- **Cause:** Since runs were surveyed, every walk entered them.
- **Fix:** A recursive walk of the standard library skips runs if it began at the spec's or a plug-in's folder, as in 0.6.0. One that begins lower, as in `runs/`, seeks them, and gets them or a refusal. A job's `load` skips none, since a local one does not.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Ruled out:** Showing a run as empty. `rglob("name")` asks each folder for that name without listing it.
