# old-sweep-fails-verify

- **Found by** a model tester.
- **Showed:** `verify` failed an untouched sweep of 0.7.0 that compared two losses, or had an attack that never struck.
- **Cause:** The check allowed an earlier release fewer columns and marks, and knew nothing of the rules that had changed.
- **Fix:** Tables are made again by the rules of each release that could read the runs (e4b7040b). [verify-believes-tables](verify-believes-tables.md) has the rest.
- **Test:** `test_they_pass_as_written_and_fail_with_another_number` in tests/releases/test_tables.py, on both kinds of sweep as 0.7.0 wrote them.
