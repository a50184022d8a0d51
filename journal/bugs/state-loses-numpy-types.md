# state-loses-numpy-types

- **Found by** a model tester of what researchers use.
- **Showed:** `~state[worker]` was -2 from step 2 on, and the defense favoured the attackers.
- **Cause:** NumPy's numbers were stored as Python's.
- **Fix:** `spec/exact_values.py` keeps each known type and refuses any other. Stored runs keep their bytes, by the flaws `loose_defense_state` and `loose_attack_state`.
- **Cost:** A walk of the state in Python for each call. Tuples and sets no longer come back as lists.
- **Test:** tests/spec/test_exact_values.py.
