# A run's last momentum checkpoint was partial after a crash or a stop

- **Found by** a model tester of the operator's tools.
- **Showed:** A job whose nodes restarted 9 steps before its end stored 1 input of 8.
- **Cause:** Inputs that a host still owed were replayed in the background, and the last step did not wait. Nobody replayed those of a host that stayed away. The replay also gave up after five rounds, even if each had brought some.
- **Fix:** A host reports on the last step only when it has them, or after 120 s, which grow with the model. The last member stands in for machines that are away. Only rounds that bring nothing count as tries.
- **Cost:** After such a fault the last step waits for a replay. Its status says so.
- **Test:** `test_a_run_that_ends_just_after_a_crash_stores_its_last_mark_whole` in tests/cli/test_thinning.py.
