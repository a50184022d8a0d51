# An attack read `audit.key` from MLflow's store

- **Found by** a model tester, whose attack printed the key from the `mlflow.db` beside its spec.
- **Cause.** The whole stored spec was flattened for trackers. The same line stood in the report, whose `report.html` a plug-in can read, and in the dashboard. A sweep over keys also put them in its cells' names, and so in every summary.
- **Fix.** `settings_of` is the one way from a spec to a page or tracker, and drops the key. A name has four bytes of the key's hash, which tell no more than the cell's folder did.
- **Cost.** Cells with `audit.key` under `[sweep]` get new folders. What earlier releases wrote still has the key, which only a new key mends.
- **Test.** tests/service/test_unkeyed_settings.py.
