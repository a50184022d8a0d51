# sudo-replace-keeper-hides-cluster-file

- **Found by** a model tester of the operator's tools.
- **Showed:** After `sudo turncoat replace-keeper` under a strict umask, the node could not read its cluster file.
- **Cause:** The file was replaced by a new one of root's. The earlier fix had reached only `keys/`.
- **Fix:** Every rewrite of a cluster file keeps its mode, and its owner if root makes it.
- **Cost:** None.
- **Test:** tests/ledger/test_owner_of_keys.py.
