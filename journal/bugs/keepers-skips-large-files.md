# keepers-skips-large-files

- **Found by** a model tester of the fixes.
- **Showed:** `turncoat keepers` exited 0 over two rotten copies of a 396 MB training set, and the disk swap that followed lost it.
- **Cause:** A call hashed again only what fitted its 3 s, so never a file of 300 MB, and any earlier hashing counted.
- **Fix:** A thread hashes all of them, and only that hashing counts (queue/files/rehashing.py).
- **Test:** `test_a_keeper_is_ready_only_after_a_hashing_that_outlasts_the_call_has_ended` in tests/service/test_upkeep.py.
- **Cost:** With gigabytes of jobs' files, `keepers` exits 1 until they are all read. For the stored steps, see
  [keepers-hashes-few-steps](keepers-hashes-few-steps.md).
