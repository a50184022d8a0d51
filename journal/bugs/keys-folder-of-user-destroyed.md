# keys-folder-of-user-destroyed

- **Found by** a model tester of the operator's tools.
- **Showed:** `up` and `keys` overwrote another service's `keys/node.key`. A repeated `run` deleted a `keys/` that its user had made since.
- **Cause:** Nothing asked whose the folder was.
- **Fix:** Turncoat's has a secret from its first write to its last, or the mark of a rotation. Any other that has files is refused. `run` removes only the files that it wrote.
- **Cost:** A `keys/` that has lost its secret is refused too. It used to get a new one silently.
- **Test:** tests/ledger/test_own_keys.py.
