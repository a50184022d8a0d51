# key-forgotten-while-jobs-remain

- **Found by** a model tester.
- **Showed:** once a sweep's first job was deleted and its receipt was old, the same key and body queued every cell again.
- **Cause:** `forget_receipts` looked only at the first job, and a receipt had the date of the one node that took it.
- **Fix:** a receipt stays while any of its jobs does, or if they are newer than the scheduler's copy. It is dated by `latest_time`, as a closed job is.
- **Cost:** one more read of etcd for each submission.
- **Test:** tests/service/test_table.py, `test_a_key_is_remembered_until_the_last_of_its_jobs_has_gone` and `test_a_key_that_a_slow_clock_took_is_kept_from_the_clusters_date`.
