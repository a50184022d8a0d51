# run-deletes-lasting-cluster

- **Found by** a model tester of the operator's tools.
- **Showed:** `run` deleted a stopped cluster with all its jobs, in a folder where a `run` had once been killed.
- **Cause:** It trusted the killed run's mark, though `up` had taken the folder since.
- **Fix:** The mark does not count where there is an administrator's token or a node's files. Such a folder is refused as usual.
- **Rejected:** Having `up` remove the mark. That would not save a cluster that an earlier release last started.
- **Cost:** None.
- **Test:** `test_a_run_leaves_a_cluster_alone_that_took_the_folder_of_a_killed_one` in tests/ledger/test_own_keys.py.
