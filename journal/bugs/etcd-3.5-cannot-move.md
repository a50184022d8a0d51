# etcd-3.5-cannot-move

- **Found by** a model tester of the operator's tools.
- **Showed:** Under etcd 3.5.16 a restored copy could not move to free ports, and then started on none.
- **Cause:** The move read the new address back from etcd's database. That release never overwrites a member there (`unsafeSaveMemberToBackend`), and like all before 3.6 goes by its snapshot and log.
  The cluster file and the member had been changed by then.
- **Fix:** A member's address is read from where the installed etcd reads it. The move is done on a copy of the member's files, which replaces them once it has the new address. The cluster file is written last.
  A cluster that 0.6.0 left half moved simply moves again.
- **Cost:** A move needs room for one more copy of `etcd/`.
- **Test:** `test_a_move_is_whole_or_changes_nothing_even_if_the_database_keeps_the_old_address` in tests/ledger/test_moving.py. It imitates that database, so it holds under any etcd before 3.6.
