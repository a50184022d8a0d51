# A plain stack's input left out the worker's own step

**Found** by reading a merge, before any release. `run` sent an MLP's gradient without `worker.clip`, `worker.noise` or `worker.file`, and `simulate` applied them.

**Cause.** Hashing while encoding is a second way into the encoder, and had its own copy of the condition for a single plain pass.

**Fix.** Both ways ask one property.

**Test.** `test_a_worker_and_an_auditor_sign_the_input_that_a_simulation_computes` in tests/training/test_worker_step.py.
