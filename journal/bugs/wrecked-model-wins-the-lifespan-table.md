# wrecked-model-wins-the-lifespan-table

- **Found by** a model tester.
- **Showed:** `rlr` at 28% accuracy, against 94%, had the best backdoor lifespan, in bold and with no mark.
- **Cause:** Wrecked runs were counted only for the backdoor's rate.
- **Fix:** They are marked wherever the figure does not show them, and are no rivals (e4b7040b). [tables-mislead](tables-mislead.md) has the rest.
- **Test:** `test_a_wrecked_model_wins_no_table` in tests/service/test_best_cells.py.
