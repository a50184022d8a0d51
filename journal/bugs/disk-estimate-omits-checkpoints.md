# disk-estimate-omits-checkpoints

**Found by:** a model tester of storage and recovery.

**How it showed.** A job with `inputs_every = 1` was accepted, and filled all three keepers at step 268 of 380.

**Cause.** A mark's snapshot is never thinned, and `disk_of` counted only those at multiples of `keep_every`. The default spacing of marks
left them out too, so a run could exceed `kept_mb`.

**Fix.** Both count them. The estimate also counts whole blocks for each input and snapshot, the parents' digests in a snapshot, and the last step's inputs.

**Cost.** A new run of a large model on few workers may get fewer marks.

**Test.** The last two of tests/lab/test_disk.py.
