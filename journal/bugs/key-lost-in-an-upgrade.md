# A submission's key was refused after the upgrade from 0.5.0

- **Found by** a real upgrade. `submit --key`, which the Slurm example repeats in order to resume, answered "was used for another submission"
  for a model that imports a helper module.
- **Cause.** A submission's identity now covers the helpers' hashes. 0.5.0 sent no helpers, so its receipts cannot.
- **Fix.** A receipt that does not match is also compared with the identity that 0.5.0 would have given.
- **Test.** `tests/plugins/test_pinned_by_0_5_0.py`.
