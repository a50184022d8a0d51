# unreadable-copy-stalls-job

**Found by:** a model tester of machines that join and leave, and recovery.

**How it showed.** One copy of a parent gave EIO. Every replay planned with it and failed, and the job stalled for good.

**Cause.** Only a copy with wrong bytes was removed.

**Fix.** One that cannot be read is removed too, or no longer listed if it cannot be. A folder that cannot be listed counts as empty.
Whatever else keeps a copy from a replay, it [plans again](../thinning.md) with only what it can read.

**Cost.** A passing error costs that copy, and so a longer replay.

**Test.** `test_a_copy_that_cannot_be_read_is_listed_no_more_until_it_is_made_again`, in tests/host/test_copies.py.
