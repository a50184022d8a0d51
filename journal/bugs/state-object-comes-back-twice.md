# state-object-comes-back-twice

- **Found by** a model reviewer of the fixes to experiment identity.
- **Showed:** After a step, a change through one name no longer showed under the other.
- **Cause:** Each place in `state` was stored by value.
- **Fix:** A list, dict, set or array is stored once, and then by its number. Cycles work too.
- **Cost:** A new extension in the stored state. A view of an array is still an array of its own: refusing those would refuse `rows[0]` beside `rows`.
- **Test:** tests/spec/test_exact_values.py.
