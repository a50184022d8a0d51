# new-keys-leave-the-old-run

- **Found by** a developer, who read every caller for the mistake of [tests-take-a-repeat-for-a-refusal](tests-take-a-repeat-for-a-refusal.md).
- **Showed:** Only in a unit test. After a rotation of the keys, a prepared job that has not started gets a new run. If etcd was slow at that write, the old run, which has no steps, was never deleted.
- **Cause:** `rekey` took the refusal of a repeat for a write that had not happened. The other callers look at the copy afterwards, or try again.
- **Fix:** It deletes the old run if the job now names another.
- **Cost:** None.
- **Test:** `test_new_keys_end_the_old_run_even_if_a_repeat_of_their_write_answers` in tests/service/test_job_errors.py.
