# newest-by-ctime-is-last-by-name

- **Found by** a model tester of the snapshot.
- **Showed:** The newest file by `getctime` was another than on the disk. A second tester found it as newest-by-ctime-is-wrong.
- **Cause:** No call sets a time of change, so it was that of the copying.
- **Fix:** The index has it, and Python's `stat` calls answer from there. They also give a link its target's inode, for `samefile`.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Cost:** One more Python call for each `stat`, and an object for each entry of `os.scandir`.
- **Left:** Native code gets the copy's time of change.
