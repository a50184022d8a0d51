# failing-replay-never-ends

**Found by:** a model reviewer of the journal.

**How it showed.** A replay that lacked memory, disk or a file was tried for ever. The status said so, but the run never ended.

**Cause.** Only failures in the code had a bound.

**Fix.** A replay [does without](../thinning.md) a file that is gone. After four other failures over a minute or more, with no commit between, the host that
waits is turned away. A job then goes to other machines, and fails with the cause once all are. `run` stops. A keeper that is away does not count, since it will return.

**Not done.** To fail the run in the ledger would be final, and it may well go on with more memory.

**Cost.** A shortage of memory on every machine that lasts for minutes now ends a job.

**Test.** `test_a_host_steps_out_once_the_run_has_long_stood_still_for_replays_without_room`, in tests/host/test_failed_replays.py.
