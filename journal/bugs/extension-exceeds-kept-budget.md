# extension-exceeds-kept-budget

- **Found by** a model tester of the leads from reading.
- **Showed:** A trial of 10 steps, extended to 4,001, kept 1.87 MB of permanent checkpoints against `kept_mb = 1`.
- **Cause:** The intervals are fitted to the first `steps` and stored in the manifest, which starts the chain and cannot change.
- **Open.** No fix was built. Intervals that change at a step would have to be known to hosts, keepers, thinning and `verify`, which is a change of format.
  Fitting every short run to 20,000 steps would mend only trials in which no checkpoint falls.
- **Test:** the find's script, as an expected failure.
