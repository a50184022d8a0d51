# restored-copy-joins-original

- **Found by** a model tester of the operator's tools.
- **Showed:** Under `node`, a backup restored at other ports or addresses never got a quorum. Beside its original the two became one, and a `delete` sent to the copy deleted the original's job.
- **Cause:** etcd's log keeps the members' addresses, and only `up` and `run` changed them.
- **Fix:** A keeper reports when its disk was written at another address than the file has, and no such disk starts as it is. With all keepers present, the highest log drops the others and moves, on ports and keys that nobody knows (`ledger/quorum/alone.py`). It then takes a snapshot, so that no replay dials the old addresses. The others join it. Of five with one moved, the other four start, since they would also do so if it fell silent.
- **Cost:** Such a start takes up to 7 s longer, also for `up` and `run` on taken ports. For some tenths of a second etcd has one voter.
- **Test:** tests/ledger/test_moving.py, `test_a_backup_starts_at_other_addresses_and_never_dials_its_original`, which also passed with five keepers; tests/ledger/test_plan.py, the last.

The move of `up` could not be used as it was: it served clients before it had its new address, so a waiting keeper would have joined by the old one.
