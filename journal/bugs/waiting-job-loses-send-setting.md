# waiting-job-loses-send-setting

- **Found by** a model tester, through an upgrade.
- **Showed:** A job of 0.7.0 whose `send` had a setting `proximal` finished with its default. A stored run whose attack had its own `always_drawn` failed `verify`.
- **Cause:** Release 0.8.0 took these names for itself, whatever release had taken the job.
- **Fix:** The four keys stay a plug-in's settings in a job of that edition, whose function is `send` even beside a `train`. `always_drawn` moves nobody in a run of 0.7.0.
  A new run is also refused if `send` seeks such a key among `**settings`, or if `load` names `ignore_label`, `augment_keeps_targets` or `labels_equal_tokens` and the spec sets it.
- **Cost:** None.
- **Test:** tests/spec/test_jobs_of_0_7_0.py.

All names that 0.8.0 took, from a comparison of both releases' tables, attack classes and offered parameters:

| Names | For a job or run of 0.7.0 |
| --- | --- |
| `local_epochs`, `local_optimizer`, `local_momentum`, `proximal`, `train`, `always_drawn`, a stage's `inputs` | Mended now |
| Data's `kind`, `augment_keeps_targets` and `labels_equal_tokens`; a defense's `inputs` | Kept by their flaws already |
| A defense's `model`, `sizes`, `examples`, `report` and `root_loss` | Given only to a parameter without a default or a setting, which 0.7.0 refused |
| `env`, `secrets`, `outputs`, `f = "attackers"` | 0.7.0 refused them |
| The array `test_group` | A waiting job gains scores by client, or fails if its length is wrong. No model changes |
| New built-in names, such as `flame` | A table with a `file` never means the built-in |
