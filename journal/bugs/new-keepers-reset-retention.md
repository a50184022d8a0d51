# new-keepers-reset-retention

- **Found by** a model tester.
- **Showed:** `set-keepers` from three to five put `--keep-days 7` back to 400, with no word.
- **Cause:** A keeper that was never told a value counted as 400 days, and the longest holds.
- **Fix:** The transaction that names the keepers hands the setting over (bff82e04). [change-of-keepers-alters-settings](change-of-keepers-alters-settings.md) has the rest.
- **Test:** `test_no_change_of_keepers_changes_how_long_jobs_are_kept` in tests/service/test_new_keepers.py. It has the setting's rule, and no real nodes.
