# power-loss-leaves-zeros-in-logs

**Found by:** the [check with bad disks](../checking-from-outside.md).

**How it showed.** After a power loss, workers' logs and `host.log`, `keeper.log` and `etcd.log` had zeros in them, with later entries behind.

**Cause.** A file's length can reach the disk before its bytes do. Nothing was synced, and the next process appended.

**Fix.** Each log loses such an end before it is added to. `host.log` and `keeper.log` are synced with each write, on a thread that nothing waits for.
A rejoin is synced before the entry that it excuses. Readers skip the zeros in logs of earlier releases. A worker whose write fails now tries again, where its log used to end.

**Not done.** Workers' logs are still not synced with each step: that would be 512 syncs a step beside etcd's. A power loss takes their last entries, for about
as long as the kernel keeps dirty pages, and the log goes on with a rejoin. No result rests on them.

**Cost.** One sync for each worker that restarts.

**Test.** In tests/host/test_backlog.py, and `test_a_log_goes_on_without_the_zeros_of_a_power_loss` in tests/system/test_output.py.
