# dropped-input-is-not-flagged

- **Found by** a model tester.
- **Showed:** An input that a first stage had dropped had no flag before `geometric_median`, and no score before `flame`, `bulyan` or an early `fldetector`.
- **Cause:** The drop was written only into what the rule itself reported.
- **Fix:** After a stage that can drop, a rule that reports anything has flags in every step, and a dropped input an infinite score. The others' scores stay NaN if the rule has none, and there is then no AUC. The flaw is `unreported_drops`.
- **Not chosen:** Flags only in the steps with a drop: the mean rate would leave out each step in which the stage missed everybody.
- **Test:** tests/lab/test_detection.py.
