# same-key-other-encoding

**Found by:** a model tester of the operator's tools.

**How it showed.** `"auto"` passed for `"int8"` under a used key.

**Cause.** The hash of 0.5.0 was tried on every receipt.

**Fix.** It is tried only if neither the receipt nor its jobs show a later release.

**Cost.** None.

**Test.** `test_a_job_that_diverges_in_its_first_step_is_fetched_and_known_again`, in tests/service/test_fetch_all.py.
