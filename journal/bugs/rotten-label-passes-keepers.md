# rotten-label-passes-keepers

- **Found by** a model tester of the operator's tools.
- **Showed:** `turncoat keepers` exited 0 over a flipped bit in the label of an open run, and left it so. Nothing was lost.
- **Cause:** A label was read only when its run was opened.
- **Fix:** The scrub reads it with a run's first step, and writes it anew from memory. No cost.
- **Test:** `test_a_label_that_rots_under_a_live_keeper_is_written_anew`.
