# extension-skips-checkpoint

**Found by:** a model tester of the steps.

**How it showed.** A simulation that ended on a multiple of `inputs_every`, and was then extended, never stored that mark. Nor did `run` with `inputs_every` under 100.

**Cause.** A last step stores no inputs, and only hosts that spread their writes owed them later.

**Fix.** Hosts know the run's earlier ends. A mark that was one is stored with the step after it, where a replay's plan now looks too.

**Cost.** `simulate` holds a copy of those parents for one step. Runs that 0.6.0 has extended keep their gap, which only lengthens replays.

**Test.** `test_an_extension_stores_the_mark_that_was_the_last_step` in tests/lab/test_going_on.py, and tests/cli/test_going_on.py.
