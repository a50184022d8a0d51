# refused-join-adds-machine

- **Found by** a model tester of the operator's tools.
- **Showed:** A `node --join` that was refused for its folder had added the machine.
- **Cause:** The folder's owner was checked after the join.
- **Fix:** A new number is written only after the folder has passed that check, has been made and locked, and the file has the right keepers.
- **Cost:** None.
- **Test:** tests/service/test_roster.py draws orders of joins, refused joins, removals, restores, replaced keepers and shortened files, against a model. It has a real etcd, and no nodes.
