# full-keeper-with-the-only-write

**Found by:** a model reviewer, as what [full-keeper-blocks-restart](full-keeper-blocks-restart.md) had left.

**How it showed.** After a clean stop one keeper's disk filled, and no other had the last writes. The cluster did not start until there was room.

**Cause.** A keeper that stopped gave back the blocks that etcd had set aside for its log, and could not get them again.

**Fix.** A node's keeper keeps them. Its etcd then starts on a disk without a free byte, and hands its log to the others.
`run` still gives them back: they are most of a small run's folder, and all its keepers share one disk.

**Cost.** Up to 128 MB on each keeper of a stopped cluster.

**Test.** `test_a_full_keeper_that_alone_has_the_last_writes_hands_them_on`, in tests/ledger/test_full_disk.py.
