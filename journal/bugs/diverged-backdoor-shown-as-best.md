# diverged-backdoor-shown-as-best

**Found by:** a model tester of tasks and their numbers.

**How it showed.** A diverged model's backdoor rate of 0% was bold.

**Cause.** Every whole cell competed.

**Fix.** A cell with a diverged run is never bold. Nor is the backdoor rate of a wrecked model (report/wrecks.py). A margin of three standard errors was tried first, and called 39.5% on four classes wrecked.

**Cost.** None.

**Test.** `test_a_model_that_diverged_or_was_wrecked_is_not_the_best_against_a_backdoor`, in tests/service/test_true_reports.py.
