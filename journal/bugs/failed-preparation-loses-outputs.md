# A job that never started kept no outputs

- **Found by** reading, in the review of the design for [outputs](../job-outputs.md).
- **Showed.** A `load` wrote its log, and `poison` then raised. The job failed, and `fetch` said only that it never started. A job that was cancelled while it waited had its outputs stored, but nobody could fetch them.
- **Cause.** Only a preparation that succeeded took the files out of the plug-ins' copies. And an archive needed a run.
- **Fix.** After a failure the node itself takes the outputs from every copy, so a killed process loses none. A majority of keepers has them before the job fails. If it was cancelled meanwhile, they are added once the preparation ends. The archive of a job without a run holds only `outputs/`, and `fetch --all` takes it too.
- **Cost.** After a failure, the trials' files count too, since they may tell why. They are in `outputs/MACHINE/prepare-*/`. A job without a bundle can now name blobs in `results`.
- **Left.** An attempt that is repeated, as after a crash, keeps only what the last one wrote.
- **Test.** `test_a_job_that_never_starts_keeps_what_was_written_as_it_was_prepared` in tests/service/test_outputs.py.
