# A job's metrics stopped in silence after its scorer's starter died

- **Found by** a model tester of the design and its assumptions.
- **Cause.** Nobody watched that starter, so each new evaluator met EPIPE, which the scorer took for a passing disk error and never showed.
- **Fix.** Without its starter a process starts programs cold. The scorer tries again each second, and says in the status why it cannot score.
  An evaluator that is paused alone for 5 s is replaced, since it would stop the metrics as silently.
- **Cost.** Each later evaluator of that scorer imports PyTorch.
- **Test.** `test_a_fork_whose_own_starter_is_killed_can_still_start_programs` in `tests/system/test_starter.py`, and
  `test_an_evaluator_that_is_killed_or_paused_is_replaced` in `tests/lab/test_scoring_apart.py`.
