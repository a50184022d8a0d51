# discarded-error-keeps-a-bad-owners-input

- **Found by** a model tester, in the fix of [discarded-model-fails-run](discarded-model-fails-run.md).
- **Showed:** two liars and a `bad_owner` struck in one step. The step had 10 inputs, but 11 and another model if the defense raised on the discarded seal.
- **Cause:** a false slice of the discarded seal barred its owner from the next. A seal that fails has no slices, so that rule cannot hold for both.
- **Open.** [The one fix that was built](../discarded-work.md) let a signed false slice go unpunished, and was taken out.
- **Test:** `test_owners_fare_alike_whether_or_not_the_discarded_seal_had_slices` in tests/cli/test_discarded.py, an expected failure.
