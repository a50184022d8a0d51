# live-run-fails-verify-by-thinning

**Found by:** a model tester of storage and recovery.

**How it showed.** `verify` of a run under way, and a branch from it, failed with "its snapshot was thinned".

**Cause.** `Replayer.reach` planned once, with files that were gone when the replay came to them.

**Fix.** It rewinds its engine, and plans what is left with only the files that are never thinned. `Run.state_dict` and `Run.inputs` share that.
The check of the files had a race of the same kind, with a closed copy that is thinned once the scorer is done. It now reads such a copy again.
For `fetch`, see [slow-fetch-lacks-checkpoint](slow-fetch-lacks-checkpoint.md).

**Cost.** At worst one more replay.

**Test.** tests/lab/test_live_readers.py, and `test_a_closed_copy_may_be_thinned_while_it_is_checked` in tests/ledger/test_floors.py.
