# sudo-replace-keeper-locks-out-node

- **Found by** a model tester of the operator's tools.
- **Showed:** After `sudo turncoat replace-keeper`, the nodes' user could not read `node.key`, so the new keeper never joined.
- **Cause:** A file is replaced by a new one, which belongs to whoever writes it.
- **Fix:** What root writes in another user's `keys/` is given to that user before it gets its name. That covers `keys` and `--rotate` too.
- **Cost:** None.
- **Test:** tests/ledger/test_owner_of_keys.py.
