# `run` said "finished" of 20 steps of 200

- **Found by** a model tester of the guards. With the launcher behind its hosts and its keeper paused, `run` exited 0 with step 20's hash.
- **Cause.** `Follower.finish` dropped `Unavailable`, and the scorer took the ledger's `finished` for however few lines it had.
- **Fix.** A run that is over waits for its keepers. If they stay away it is `stopped`, which the same command mends, and a job's scorer
  writes no summary. [One rule](../true-endings.md) decides.
- **Cost.** Up to 120 tries at the end, while keepers are away. Ctrl-C twice ends the wait.
- **Test.** `tests/lab/test_true_endings.py` (`test_a_run_that_could_not_be_read_is_not_finished_until_it_can`), the cases of `record`.
- **Not `failed`,** because a failed run whose few lines are all measured counts as over, and would never be read again.
