# table-setting-is-sorted

- **Found by** a model tester of experiment identity.
- **Showed:** An optimizer got its phases in alphabetical order, and scored 38% for 82%.
- **Cause:** The manifest was written with all keys sorted.
- **Fix:** Tables that name a plug-in keep their order. Jobs that were queued earlier have the flaw `sorted_tables`, which no branch inherits.
- **Cost:** None.
- **Test:** tests/spec/test_exact_values.py.
