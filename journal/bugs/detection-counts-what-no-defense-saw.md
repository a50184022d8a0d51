# detection-counts-what-no-defense-saw

- **Found by** a model tester.
- **Showed:** "Attackers never flagged" was 4 when audits had removed all four at their first strike. Workers of `flood` or `bad_owner`, who send true inputs, lowered the true positive rate.
- **Cause:** Both took every strike for a false input that reached the defense.
- **Fix:** A step's `struck_unmet` has those whose strike was no admitted false or poisoned input. They are no positives, and start no delay. With no other strike `never_flagged` is `null`. The flaw is `all_strikes_met`.
  The note on too many attackers also gave a bound to rules that have none (`promised_bounds`).
- **Cost:** metrics.jsonl has a new field in such steps.
- **Test:** tests/lab/test_detection.py.
