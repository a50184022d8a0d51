# breakdown-leaves-out-other-attackers

- **Found by** a model tester.
- **Showed:** Beside a second attack table of two workers, a search gave a breakdown at 2 of 12 attackers where 4 attacked. Its last point had no honest worker.
- **Cause:** The control left out all tables, but only the searched one was counted.
- **Fix:** Every count and share is that of all tables (12dc746c). [search-reports-share-it-did-not-run](search-reports-share-it-did-not-run.md) has the rest.
- **Test:** `test_a_breakdown_counts_the_attackers_of_all_tables` in tests/lab/test_search.py, which reads the attackers back from the runs.
