# node-wipes-folder-with-keeper

- **Found by** a model tester of the operator's tools.
- **Showed:** `node` deleted a user's `etcd/`, because the folder also had a `keeper/` or a `machine.json`.
- **Cause:** Those names alone passed for a node's marks.
- **Fix:** The marker must read as a node writes it, or the folder must have `keeper/identity`.
- **Cost:** None.
- **Test:** `test_a_namesake_of_its_marks_does_not_make_a_folder_a_nodes` in tests/service/test_folders.py.
