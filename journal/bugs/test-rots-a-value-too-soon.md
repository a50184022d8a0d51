# test-rots-a-value-too-soon

- **Found by** a developer, once.
- **Showed:** `test_a_rotten_value_of_an_earlier_release_is_never_served` in tests/ledger/test_rot.py got an answer where it expects a refusal.
- **Cause:** The test was wrong. etcd writes its database up to 0.1 s after its log, and the last keeper to stop kills it. So the value with its new checksum was sometimes only in the log when the test spoilt the database, and etcd put it back from there. That repeated in 1 of 50 runs, and the answer was the true value.
- **Fix:** The test waits until the database has the value, and a later one too. So does the test that reads a stopped database.
- **Cost:** 0.2 s.
- **Test:** The same, with the same assertions.
