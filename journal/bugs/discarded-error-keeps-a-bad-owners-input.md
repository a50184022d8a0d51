# discarded-error-keeps-a-bad-owners-input

- **Found by** a model tester, in the fix of [discarded-model-fails-run](discarded-model-fails-run.md).
- **Showed:** two liars and a `bad_owner` struck in one step. The step had 10 inputs, but 11 and another model if the defense raised on the discarded seal.
- **Cause:** a false slice of the discarded seal barred its owner from the next. A seal that fails has no slices, so that rule cannot hold for both.
- **Fix:** [slices convict only on a seal that the audits let stand](../discarded-work.md). Both runs have 11 inputs, and convict the owner in that step.
- **Cost:** such a step has other bits than under 0.8.0, so stored runs keep the flaw `discarded_slices`. An owner who lies only on a discarded seal goes free. One who also lies in its input or audit is convicted for that, where the reason used to depend on which verdict came first.
- **Test:** `test_owners_fare_alike_whether_or_not_the_discarded_seal_had_slices` in tests/cli/test_discarded.py. Two tests of `verify` now name the flaw, to keep a proof against an abandoned seal.
