# metric-changes-later-scores

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** Behind a metric that pruned the model in place, another measured the pruned model.
- **Cause:** All metrics and the scoring shared one module.
- **Fix:** A metric that takes `model` is called in a fork. A copy would miss what cannot be copied, and a refusal would forbid an ordinary measurement.
- **Cost:** A fork for each such call, and the flaw `shared_by_metrics`.
- **Test:** tests/plugins/test_stray_state.py.
