# verify-ignores-best-of-fetched-sweep

- **Found by** a model tester.
- **Showed:** In the folder of `fetch --all`, `verify` passed a report with a false *best* mark and a false interval.
- **Cause:** A folder without `libraries-*.txt` was taken for one of 0.7.0, which had neither. `fetch --all` never writes that file.
- **Fix:** The runs' editions decide which releases may have written the tables (e4b7040b). [verify-believes-tables](verify-believes-tables.md) has the rest.
- **Test:** The case `mark_a_cell_without_the_libraries` of `test_verify_names_what_does_not_follow` in tests/cli/test_sweep_folder.py. It deletes that file from a local sweep, and fetches none.
