# sandbox-pins-deleted-files

- **Found by** a model tester.
- **Showed:** Jobs that had stalled on a full disk stayed so after a large file beside the cluster was deleted.
- **Cause:** Each entry of a folder that leads to something hidden has a rule of Landlock, which holds its inode. Without the rule a job could not read its data there.
- **Fix:** The node watches those files on its own file system. Once the deleted ones hold a quarter as much as is free, it restarts the hosts and scorers whose rules hold them.
- **Ruled out:** emptying the deleted file, which another program may still be reading.
- **Cost:** Such a deletion restarts that machine's hosts once. The node keeps a descriptor for each file, and so watches only the 256 that were largest at each start.
- **Test:** tests/service/test_around_a_node.py. Without the fix its job is still stalled after two minutes.
