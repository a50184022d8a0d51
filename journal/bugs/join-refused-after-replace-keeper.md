# join-refused-after-replace-keeper

- **Found by** a model tester of the operator's tools.
- **Showed:** No machine could join once a keeper had moved to a removed machine's address.
- **Cause:** A join checked every pair of machines for shared ports, also pairs that it had no part in.
- **Fix:** Only the newcomer is checked. `machine restore` refuses a machine whose ports a keeper now has.
- **Cost:** None.
- **Test:** tests/service/test_roster.py draws orders of joins, refused joins, removals, restores, replaced keepers and shortened files, against a model. It has a real etcd, and no nodes.
