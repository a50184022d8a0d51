# state-changes-type

- **Found by** a model tester of the clients.
- **Showed:** A `Counter` came back as a dict, and a sound defense scored 44% for 91%.
- **Cause:** MessagePack takes a subclass for its base.
- **Fix:** `spec/exact_values.py` keeps each known type and refuses any other. Stored runs keep their bytes, by the flaws `loose_defense_state` and `loose_attack_state`.
- **Cost:** A walk of the state in Python for each call. Tuples and sets no longer come back as lists.
- **Test:** tests/spec/test_exact_values.py.
