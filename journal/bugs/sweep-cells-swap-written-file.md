# sweep-cells-swap-written-file

- **Found by** a model tester of plug-ins' files.
- **Showed:** Up to 6 of 8 cells had another cell's file.
- **Cause:** Cells load side by side in the researcher's folder, and froze whatever lay there later.
- **Fix:** A `load` during which files change is called again under a lock on the folder. What it wrote is set aside before the lock ends.
- **Test:** `test_each_model_gets_what_its_own_runs_load_wrote` in tests/plugins/test_written_files.py.
- **Cost:** One more call of such a `load`, and they take turns. Others run side by side as before.
- **Left:** Nothing that is known. Since `load` is tried in the shadow, a write anywhere makes it take turns. NFS cannot lock a folder, so a file in the user's state folder is locked too, which was tried only with a stand-in for NFS. Nodes must share that folder.
