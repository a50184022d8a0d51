# stored-run-with-patch-fails-verify

- **Found by** a model tester of the operator's tools.
- **Showed:** a run of 0.5.0 whose defense wraps `np.median` in its call failed `verify`. Extending it turned the finished run into a failed one.
- **Cause:** 0.5.0 undid a call's patches, and 0.6.0 let them pile up. Apart from that, `extend` deleted the summary before anything had been tried.
- **Fix:** spec/old_patches.py undoes them for the bundles that have 0.5.0's mark, `plugins/own_patches`. An extension now sets the summary aside. If it fails or
  is refused before it commits a step, the run is put back as it was, and can be extended again.
- **Cost:** none for new runs.
- **Tests:** tests/plugins/test_patched_by_0_5_0.py, whose archive and extended hash come from 0.5.0 itself, and tests/cli/test_failed_extension.py.
- **Guessed wrong:** that this needs a flaw. A flaw reaches all earlier editions, and only 0.5.0 had this rule: 0.4.0 and 0.6.0 both keep patches.
- **Left at the time:** an extension that has committed steps cannot be undone without losing them. It is a failed run, with the earlier summary beside its own.
- **Fixed since:** [failed-extension-unfinishes-run](failed-extension-unfinishes-run.md).
