# verify-ignores-table-of-runs

- **Found by** a model tester.
- **Showed:** `verify` passed a `report.html` with false scores under "All runs", a false `table.csv` inside, or two variants' titles swapped.
- **Cause:** It read only the heat tables, and asked only whether each was somewhere among the true ones.
- **Fix:** All of the page but its drawings is compared, in order (e4b7040b). [verify-believes-tables](verify-believes-tables.md) has the rest.
- **Test:** `test_no_number_of_a_page_can_be_changed_and_no_row_left_out` and the case `change_a_saved_table` in tests/cli/test_sweep_folder.py. `test_the_titles_of_two_variants_cannot_be_swapped` in tests/lab/test_forged_results.py.
