# rotating-a-copy-asks-the-original

- **Found by** a model tester of the operator's tools.
- **Showed:** `keys --rotate` for a stopped copy was refused, because its original's keepers answered. `replace-keeper` had the same mistake.
- **Cause:** Both went by the ports alone.
- **Fix:** They first look at the copy's own disks, as `keepers` does.
- **Cost:** None.
- **Test:** `test_a_stopped_copy_gets_new_keys_while_its_original_answers` in tests/ledger/test_own_keys.py.
