# shards-break-mlflow-database

- **Found by** a model tester.
- **Showed:** Of four shards that started together with no `mlflow.db` yet, two to four lost their trackers, in 6 of 6 tries. Once the database stayed half migrated, and nothing could open it.
- **Likely cause:** tracking/trackers.py opens the client with no lock and no second try, so each shard migrates the new database.
- **Fix:** None has been tried.
- **Test:** `test_shards_that_open_a_new_mlflow_database_together_keep_their_trackers` in tests/lab/test_known_reader_issues.py, an expected failure. It is not strict, since the shards race.
