# replaced-file-keeps-restarting-hosts

- **Found by** a model tester, in the fix of [sandbox-pins-deleted-files](sandbox-pins-deleted-files.md).
- **Showed:** With about 1 GB free, another program replaced a file of 300 MB beside a node's folder every 3 s. A job's host restarted at each save.
- **Cause:** Each new sandbox held the newest file, and nothing limited how often its process was restarted. A job that starts slowly might never commit.
- **Fix:** The first restart comes at once. The machine's next processes are spared for a minute, and twice as long after each further restart, up to an hour. An hour without need ends that.
- **Cost:** A second deletion may keep its room for that long.
- **Test:** tests/system/test_pinned_files.py.
