# joiner-gets-removed-number

- **Found by** a model tester of the operator's tools.
- **Showed:** A new machine got a removed one's number, and exited as removed.
- **Cause:** Only the cluster file held that place, and its table was deleted.
- **Fix:** A removal also writes the machines up to that one into the roster. If 0.6.0 removed it, the join is refused and says to put the table back.
- **Cost:** None. The roster keeps its format.
- **Test:** tests/service/test_roster.py draws orders of joins, refused joins, removals, restores, replaced keepers and shortened files, against a model. It has a real etcd, and no nodes.
