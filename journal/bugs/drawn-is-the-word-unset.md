# drawn-is-the-word-unset

**Found by:** a model tester of tasks and their numbers.

**How it showed.** Every row of steps.csv ended in `UNSET`.

**Cause.** `step_rows` passed on msgspec's marker for a field that a line lacks.

**Fix.** Any such field is empty.

**Cost.** None.

**Test.** `test_nobody_is_listed_as_drawn_if_all_take_part`, in tests/service/test_true_reports.py.
