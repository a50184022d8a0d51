# `run` said "finished" with no accuracy and no convictions

- **Found by** a model tester of the keepers and their disks, who killed a keeper during the last scoring. It showed in 1 of 3 runs.
- **Cause.** `Scorer.finish` gave up at the first `Unavailable` and kept the state.
- **Fix.** The last scoring waits for the keepers. Failing that the run has `failed`, until the same command scores it. `verify` refuses a
  summary that says `finished` of unscored steps. See [true endings](../true-endings.md).
- **Cost.** None in a calm run.
- **Test.** `tests/lab/test_true_endings.py` (`test_the_last_scoring_waits_for_keepers_who_are_away`), the cases of `lab`. Its keepers are away until `finish` has asked 30 times, so it always hits the window.
