# numeric-key-queues-twice

- **Found by** a model tester of the Python interface.
- **Showed:** `submit(key=0)` queued again at each call. `key=7` and `machines=np.int64(2)` raised a `TypeError`.
- **Cause:** 0 was taken for no key, and neither value was converted.
- **Fix:** A key is its text, and `machines` any integer.
- **Cost:** None.
- **Test:** `test_a_key_may_be_a_number_and_machines_numpys` in tests/service/test_client.py.
