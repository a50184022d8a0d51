# rot-in-etcd-log-taken-for-torn

**Found by:** a model tester who read the code against etcd's.

**How it showed.** After one flipped bit in mid-log the disk counted as usable, its log was cut below its database, and etcd took no write.

**Cause.** Every wrong record was taken for the torn end of the log.

**Fix.** Such a disk counts as empty, and nothing cuts its log. See [etcd-log-rot](../etcd-log-rot.md).

**Test.** tests/ledger/test_log_rot.py.
