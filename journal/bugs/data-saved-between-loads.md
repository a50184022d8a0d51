# data-saved-between-loads

- **Found by** a model tester of the leads from reading.
- **Showed:** A run trained on new data under the old data's hash, and a report averaged the two.
- **Cause:** A data plug-in is called once with a fixed seed to name its data, and once for the run. Its file was replaced in between.
- **Fix:** If the two differ, the first call is made again. If it now gives the run's examples, they name the data. If it gives a third result twice, the run is refused. A job's files are fixed already.
- **Not taken:** Comparing files' dates. A `load` may read anything, and may rewrite its own cache.
- **Cost:** One more `load` at the start if it draws at random, and two if it draws from its own generator.
- **Test:** tests/plugins/test_saved_meanwhile.py, and the find's script.
