# full-keeper-blocks-restart

**Found by:** a model tester of the core.

**How it showed.** After a clean stop one keeper's disk filled, and the cluster never started.

**Cause.** The plan started exactly a majority, and never left out a full disk, on which etcd could not get its log space back.

**Fix.** A keeper whose etcd has ended on a full disk is left out, if another's log reaches its commit index. Of two voters, the other goes on alone.

**Cost.** If only the full disk has a committed write, the cluster waits for that keeper, since starting without it would lose the write. A stopped node has
since kept the room of its log, so that keeper starts all the same: tests/service/test_around_a_node.py starts three on no free byte, and deletes a job. It still waits if etcd must just then
begin a new segment or grow its database, which no test shows.

**Test.** `test_a_keeper_whose_etcd_has_no_room_is_left_out_unless_only_it_has_a_committed_write`, in tests/ledger/test_recovery.py.
