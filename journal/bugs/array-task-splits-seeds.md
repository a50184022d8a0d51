# Seeds that ran as tasks of a scheduler's array were not averaged

- **Found by** a model tester. A defense only printed `SLURM_ARRAY_TASK_ID`.
- **Cause.** Every variable that the code names counted.
- **Fix.** A scheduler's variable does not count if its value, through any names made from it, goes only to prints, logs and saved files (bundle/named_variables.py).
- **Cost.** One that passes through the plug-in's own function still counts.
- **Test.** `test_the_task_of_an_array_counts_unless_it_is_only_shown` in tests/plugins/test_alike.py.
- **Ruled out.** Ignoring those names. Arrays often choose their settings by the task's number, and those runs would be averaged.
