# stopped-run-gives-back-etcds-room

- **Found by** reading, as nodes were made to keep that room.
- **Showed:** If the disk filled while a `run` was stopped, its keepers could not stay up.
- **Cause:** Every stop gave back the room of etcd's log, since that is most of a small run's folder.
- **Fix:** `run` takes it again as it exits, unless the run has ended. An ended run starts etcd only to be extended, and that is refused without room.
- **Cost:** 64 MB for each keeper of a stopped run. The room is free for a moment in between: only a keeper knows that no other etcd uses its disk, and only `run` that the run has ended.
- **Test:** tests/cli/test_borrowed_room.py. It replaces an expected failure that asked this of a finished run.
